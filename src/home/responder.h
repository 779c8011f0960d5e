// Sends the replies and rejections of all the homes on one server.
//
// Besides its result, a reply carries what the caller should know for its next operations: whether
// to send less at once (client/windows.h), and corrections to stale routes.
#pragma once

#include "home/counters.h"
#include "home/leadership.h"
#include "home/upkeep/outage_tracker.h"
#include "walk/walker.h"

namespace roamtree::home {

class Responder {
 public:
  Responder(walk::Walker& walker, OutageTracker& outages, const flow::Signal& signal,
            Counters& counters)
      : walker_(walker), outages_(outages), signal_(signal), counters_(counters) {}

  // Begins a reply from the home of `owned`, to be filled in before another is begun.
  pb::Reply& answer(const Leadership& leadership, const pb::Continuation& continuation,
                    const group::OwnedBranch& owned);
  // The same for a continuation that is not about one branch.
  pb::Reply& answer(const Leadership& leadership, const pb::Continuation& continuation);
  // The next answer is appended to `replies`, and not sent. Null takes that back.
  void divert_next_answer(std::string* replies) { diverted_to_ = replies; }
  // Tells the caller that this attempt has had no effect, and never will.
  void reject(const pb::Continuation& continuation, pb::Reply::Status status) {
    counters_.rejected++;
    walker_.refuse(continuation, status);
  }
  // Tells the caller that its write was logged, and may or may not take effect.
  void report_in_doubt(const pb::Continuation& write) {
    walker_.refuse(write, pb::Reply::IN_DOUBT);
  }

  Counters& counters() { return counters_; }
  uint64_t rejections() const { return counters_.rejected; }

 private:
  walk::Walker& walker_;
  OutageTracker& outages_;
  const flow::Signal& signal_;
  Counters& counters_;
  std::string* diverted_to_ = nullptr;
};

}  // namespace roamtree::home

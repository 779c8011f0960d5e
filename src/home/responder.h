// Sends the replies and rejections of all the homes on one server.
//
// Besides its result, a reply carries what the caller should know for its next operations: whether
// this server is congested, whether to come through relays, and corrections to stale routes.
#pragma once

#include "balance/load.h"
#include "home/counters.h"
#include "home/leadership.h"
#include "home/outage_tracker.h"
#include "walk/walker.h"

namespace roamtree::home {

class Responder {
 public:
  Responder(walk::Walker& walker, OutageTracker& outages, const balance::Load& load,
            Counters& counters)
      : walker_(walker), outages_(outages), load_(load), counters_(counters) {}

  // Begins a reply from the home of `owned`, to be filled in before another is begun.
  pb::Reply& answer(const Leadership& leadership, const pb::Continuation& continuation,
                    const group::OwnedBranch& owned);
  // The same for a continuation that is not about one branch.
  pb::Reply& answer(const Leadership& leadership, const pb::Continuation& continuation);
  // Tells the caller that this attempt has had no effect, and never will.
  void reject(const pb::Continuation& continuation, pb::Reply::Status status) {
    counters_.rejected++;
    walker_.refuse(continuation, status);
  }
  // Tells the caller that its write was logged, and may or may not take effect.
  void report_in_doubt(const pb::Continuation& write) {
    walker_.refuse(write, pb::Reply::IN_DOUBT);
  }

  uint64_t rejections() const { return counters_.rejected; }
  // While this is set, replies ask their callers to send less at once.
  void set_congested(bool congested) { congested_ = congested; }

 private:
  walk::Walker& walker_;
  OutageTracker& outages_;
  const balance::Load& load_;
  Counters& counters_;
  bool congested_ = false;
};

}  // namespace roamtree::home

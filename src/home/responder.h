// Sends the replies and rejections of all the homes on one server.
//
// Besides its result, a reply carries what the caller should know for its next operations: whether
// to send less at once (client/windows.h), and corrections to stale routes.
#pragma once

#include "home/counters.h"
#include "home/leadership.h"
#include "home/upkeep/outage_tracker.h"
#include "net/answer_section.h"
#include "walk/walker.h"

namespace roamtree::home {

class Responder {
 public:
  Responder(walk::Walker& walker, OutageTracker& outages, net::Transport& transport,
            Counters& counters)
      : walker_(walker), outages_(outages), transport_(transport), counters_(counters) {}

  // Begins a reply from the home of `owned`, to be filled in before another is begun.
  pb::Reply& answer(const Leadership& leadership, const pb::Continuation& continuation,
                    const group::OwnedBranch& owned);
  // The same for a continuation that is not about one branch.
  pb::Reply& answer(const Leadership& leadership, const pb::Continuation& continuation);
  // The next answer is appended to `replies`, and not sent. Null takes that back.
  void divert_next_answer(std::string* replies) { diverted_to_ = replies; }

  // For flat answers to the section's calls.
  net::AnswerHeader header_for(const Leadership& leadership, const net::CallSection& section) const;
  // Where to add one that needs no further confirmation. `send_flat_answers` must follow the last.
  net::AnswerWriter& answer_flat(const Leadership& leadership, const net::CallSection& section,
                                 flow::Urgency urgency);
  void send_flat_answers();
  // Call this for each flat call that gets a result.
  void note_served(const net::CallSection& section, const net::FlatCall& call) {
    outages_.note_served({section.header.group, call.position(), call.is_write()});
  }

  // Tells the caller that this attempt has had no effect, and never will.
  void reject(const pb::Continuation& continuation, pb::Reply::Status status) {
    counters_.rejected++;
    walker_.refuse(continuation, status);
  }
  // Tells the caller that its write was logged, and may or may not take effect.
  void report_in_doubt(const pb::Continuation& write) {
    walker_.refuse(write, pb::Reply::IN_DOUBT);
  }

  net::Tracer& tracer() { return transport_.tracer(); }
  flow::Meter& meter() { return transport_.meter(); }
  Counters& counters() { return counters_; }
  uint64_t rejections() const { return counters_.rejected; }

 private:
  walk::Walker& walker_;
  OutageTracker& outages_;
  net::Transport& transport_;
  Counters& counters_;
  std::string* diverted_to_ = nullptr;

  // The flat answers that have yet to be sent, and how. The open section is for `flat_header_`.
  std::string flat_fields_;
  PeerId flat_recipient_ = kNobody;
  flow::Urgency flat_urgency_{};
  net::AnswerHeader flat_header_;
  std::optional<net::AnswerWriter> flat_answers_;
};

}  // namespace roamtree::home

// All that a home does about writes of several steps, and about the pins that they leave. Every
// write passes through here on its way to the Writer. coordinator.h tells the protocol.
#pragma once

#include <array>
#include <vector>

#include "home/atomic/coordinator.h"

namespace roamtree::home {

class AtomicWrites {
 public:
  AtomicWrites(Leadership& leadership, Writer& writer, HoldEnds& hold_ends, MarkGate& mark_gate,
               Responder& responder, WaitQueue& waiting, walk::Walker& walker, const Clock& clock,
               Random& random)
      : leadership_(leadership),
        writer_(writer),
        hold_ends_(hold_ends),
        responder_(responder),
        random_(random),
        requests_(walker, responder.meter(), clock, random),
        gate_(leadership),
        resolver_(leadership, requests_),
        coordinator_({leadership, writer, gate_, hold_ends, mark_gate, resolver_, requests_,
                      responder, waiting, walker, clock, random}) {}

  // As Writer::write.
  bool write(pb::Continuation& continuation, const group::OwnedBranch& owned, Instant now);
  Progress write(group::LoggedWrite& write, const tree::Node* leaf, const ArrivedCalls& from,
                 std::string_view call, Instant now);
  void tell_outcome(const pb::Continuation& query, const group::OwnedBranch& owned) {
    coordinator_.tell_outcome(query, owned);
  }
  bool is_near_an_end() const {
    return coordinator_.is_near_an_end() || hold_ends_.must_confirm_all_calls();
  }
  Instant turn(Instant now);
  void step_down(std::vector<pb::Continuation>& waiting) { coordinator_.step_down(waiting); }

 private:
  bool begin_or_log(pb::Continuation& continuation, const group::OwnedBranch& owned, Instant now);
  bool prepare(pb::Continuation& continuation, const group::OwnedBranch& owned, Instant now);
  bool is_bound_to_fail(std::string_view steps);
  replica::LogIndex& last_write_to(std::string_view key);
  bool resolve(pb::Continuation& continuation, const group::OwnedBranch& owned, Instant now);

  const Leadership& leadership_;
  Writer& writer_;
  HoldEnds& hold_ends_;
  Responder& responder_;
  Random& random_;

  Requests requests_;
  PinGate gate_;
  Resolver resolver_;
  Coordinator coordinator_;
  // By a hash of the key: the latest entry with a write that began there, and needed no attempt.
  std::array<replica::LogIndex, 256> last_writes_{};
  Instant next_revocation_{};
  // Reused for each write.
  pb::Prepare prepare_;
  pb::Resolution resolution_;
};

}  // namespace roamtree::home

// Confirming reads (the paper's ReadIndex): when a leader asks its followers whether it still
// leads.
//
// A lease cannot tell it that, since a paused machine's clock may stand still. So a read takes a
// *ticket* when it arrives: a stamp later than any that the leader has sent. The read is confirmed
// once a quorum has echoed a stamp at least that late (raft/progress.h). Each of those members was
// still in the leader's term after the read arrived, so no later leader had been elected by then,
// and every write that had been acknowledged is one that this leader applies before it serves.
//
// Safety rests on the order of stamps alone, and any append will do. The rest is about cost. A
// turn that has taken tickets ends with a *round* of appends that ask for a reply at once, whether
// or not earlier rounds have ended. It goes to a quorum, in the packet that carries the turn's
// entries and the rounds of other groups. One round at a time is timed. When that takes twice as
// long as usual, the spares are asked too for a while, as in raft/hedge.h, and
// then for as long as they are that far ahead.
#pragma once

#include "raft/state.h"

namespace roamtree::raft {

class ReadIndex {
 public:
  enum class Ask { kNobody, kQuorum, kAllVoters };

  explicit ReadIndex(const State& state) : state_(state) {}

  // `stamp` is the last that the leader has used.
  ReadTicket take_ticket(Instant stamp) { return wanted_ = stamp + 1ns; }
  // Whom to ask with the appends that will carry `stamp`. A quorum has echoed `confirmed`.
  Ask poll(Instant stamp, ReadTicket confirmed);
  Instant deadline() const;
  // A round that takes longer is late.
  Duration timeout() const;

 private:
  struct Round {
    Instant stamp;
    Instant began;
    Ask asked;
  };

  const State& state_;
  ReadTicket wanted_ = ReadTicket::min();
  Round latest_{Instant::min(), {}, Ask::kNobody};
  std::optional<Round> timed_;
  Duration usual_{};
  Instant ask_all_until_{};
};

}  // namespace roamtree::raft

// Hedged replication: tells a leader when the followers that it chose for a quorum are taking too
// long.
//
// A commit needs only a quorum, so the other voters are *spares*, whose entries wait and go in
// batches (journal/cold-servers.md). The Hedge times the commit of one entry after another. When an
// entry takes twice as long as usual, some disk, link or server is slow or gone, and for a while
// every voter is sent its entries at once. Only latency depends on this, never safety.
#pragma once

#include <optional>

#include "raft/state.h"

namespace roamtree::raft {

class Hedge {
 public:
  explicit Hedge(const State& state) : state_(state) {}

  // Call it in each poll, once the commit index is up to date.
  void update();
  bool is_on() const { return state_.now < on_until_; }
  Instant deadline() const;

 private:
  struct Timed {
    Index index;
    Instant since;
    // Whether this entry's time should go into the average. False once it has been counted, or if
    // the entry was sent to the spares late.
    bool is_sample = true;
  };

  Duration timeout() const;

  const State& state_;
  std::optional<Timed> timed_;
  Duration usual_{};
  Instant on_until_{};
};

}  // namespace roamtree::raft

// Tells a leader when the followers that it chose for a quorum are taking too long.
//
// A commit needs only a quorum, so the other voters are spares: their entries wait, and go in
// batches (journal/cold-servers.md). This times one entry after another. When one takes twice as
// long as usual, some disk, link or server is slow or gone, and for a while nobody is spared.
// Only latency depends on it.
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
    // Not once it has been counted, nor if it was sent to the spares late.
    bool is_sample = true;
  };

  Duration timeout() const;

  const State& state_;
  std::optional<Timed> timed_;
  Duration usual_{};
  Instant on_until_{};
};

}  // namespace roamtree::raft

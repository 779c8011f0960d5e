// Slows the groups that dirty nodes faster than checkpoints can store them, so that they need not
// stop at the bound and wait for a whole checkpoint (journal/cold-keys.md).
//
// Pacing begins in the last quarter of the bound on dirty nodes. The groups may then fill the room
// that is left at a rate that would use it up in the time of one checkpoint. That rate falls with
// the room, which so never runs out, and it settles at the rate of the checkpoints themselves.
//
// Pacing goes on for as long as it slows anybody, however much room there is. Otherwise the writes
// that had waited would take at once all the room that a checkpoint has freed.
#pragma once

#include <span>

#include "replica/context.h"
#include "replica/replica.h"

namespace roamtree::replica {

class DirtyPacer {
 public:
  explicit DirtyPacer(const Context& context) : context_(context) {}

  // Gives each group its allowance until the next call, which must come within milliseconds while
  // `is_on`. `checkpointing_since` is when the oldest running checkpoint began, or kNever.
  void run(std::span<Replica* const> replicas, Instant checkpointing_since, Instant now);
  bool is_on() const { return is_on_; }
  // Whether any group has lately had to wait for its allowance.
  bool is_slowing() const { return is_on_ && last_run_ < slows_until_; }

 private:
  const Context& context_;
  bool is_on_ = false;
  Instant last_run_{};
  Instant slows_until_{};
};

}  // namespace roamtree::replica

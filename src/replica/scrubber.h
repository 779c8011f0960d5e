// Reads a server's node stores over and over, so that damage is found while the other replicas are
// still sound. One step of one store runs at a time, and steps are spaced to keep a bounded rate.
// But somebody waits for a store's first pass (base/soundness.h), and for one that `verify` has
// asked for. Those go first, and at full speed.
//
// The shared log is read only for `verify` (log_scrubber.h). All that is needed of it is also in
// memory, so records that have stayed in place for a whole pass are written again instead, which
// repairs any damage to them.
//
// It also has each store give the room of deleted data back to the file system.
#pragma once

#include <map>
#include <span>

#include "replica/replica.h"

namespace roamtree::replica {

class Scrubber {
 public:
  explicit Scrubber(Context& context) : context_(context) {}

  // Call it every turn, after the replicas' `flush`. Returns when it next has something to do.
  Instant run(std::span<Replica* const> replicas, Instant now);
  // Call this before the group's replica is destroyed.
  void forget(GroupId group);

  uint64_t bytes_read() const { return bytes_read_; }
  uint64_t bytes_read_at_full_speed() const { return bytes_read_at_full_speed_; }
  // The time since the last complete pass over the group's store began, or since the store was
  // opened.
  Duration age_of(GroupId group, Instant now) const;

 private:
  struct Progress {
    Instant checked_at;
    Instant next_pass_at;
    // kNever between passes.
    Instant pass_began_at = kNever;
    store::LogPosition log_pin{};
    // Set while the store cannot be read.
    std::optional<Instant> retry_at;
  };

  void begin_step(Replica& replica, Instant now);
  void end_step(Replica& replica, const store::ScrubStep& step, Instant now);

  Context& context_;
  std::map<GroupId, Progress> progress_;
  // The replica whose step is running, and the outcome until the next turn takes it.
  Replica* current_ = nullptr;
  std::optional<store::ScrubStep> outcome_;
  Instant next_step_at_{};
  Instant step_began_at_{};
  Instant release_at_{};
  uint64_t bytes_read_ = 0;
  uint64_t bytes_read_at_full_speed_ = 0;
};

}  // namespace roamtree::replica

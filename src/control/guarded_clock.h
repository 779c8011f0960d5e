// A server's clocks, with a wall clock that ignores brief jumps.
//
// A hold that a wrong time has ended cannot be brought back, and a mistaken step of the system's
// clock is usually mended within moments. So when the system's wall clock leaves the course of the
// monotonic one, in either direction, this one carries on by the monotonic clock. It follows the
// jump only once that has lasted for `timeout`, or witnesses show it to be a correction, or the
// operator says so. Steps of up to a second are followed at once, and so is the time at the start.
//
// See group/group_time.h for what depends on the wall clock. For one thread only.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "base/clock.h"

namespace roamtree::control {

class GuardedClock final : public Clock {
 public:
  // What a server knows of the time apart from its own clock.
  struct Witnesses {
    // The wall clocks of the other servers that it hears.
    std::vector<WallTime> servers;
    // The times that its groups have logged, of those that have logged any.
    std::vector<WallTime> groups;
  };

  // With no timeout, this is the system's clock.
  GuardedClock(const Clock& system, Duration timeout);

  Instant now() const override { return system_.now(); }
  WallTime wall() const override;

  // How far ahead of this clock the system's is, or behind if negative. Zero unless it has jumped.
  std::chrono::milliseconds ignored_jump() const;
  void follow_jump();
  // Follows it if it leads to the other servers' time, or away from a time that is behind every
  // group's. Machines that start with a wrong clock need that. Cheap enough to call in every turn.
  void follow_jump_if_correction(absl::FunctionRef<Witnesses()> ask);

 private:
  // Of both of the system's clocks, at one moment.
  struct Reading {
    Instant at;
    WallTime wall;
  };

  Reading read_both() const;
  // What the wall clock would say then, had it not jumped.
  WallTime expected_at(Instant time) const;
  void believe(const Reading& reading) const;

  const Clock& system_;
  const Duration timeout_;
  // The latest that this clock followed.
  mutable Reading believed_;
  // When the jump that is being ignored was first seen.
  mutable std::optional<Instant> jumped_at_;
  Instant compare_at_{};
};

}  // namespace roamtree::control

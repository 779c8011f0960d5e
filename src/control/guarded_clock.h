// A server's clocks, with a wall clock that ignores brief jumps.
//
// A row that has expired because the time was wrong cannot be brought back, and a mistaken step of
// the system's clock is usually corrected within moments. So when the system's wall clock jumps
// against the monotonic clock, in either direction, the guarded clock carries on by the monotonic
// clock. It follows the jump only once the jump has lasted for `timeout`, or other sources of time
// show it to be a correction, or the operator says so. Steps of up to a second are followed at
// once, and so is the time at start-up.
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
  struct TimeSources {
    // The wall clocks of the other servers that it hears.
    std::vector<WallTime> servers;
    // The latest time logged by each of its groups that has logged one.
    std::vector<WallTime> groups;
  };

  // With a timeout of zero, nothing is guarded and this is the system's clock.
  GuardedClock(const Clock& system, Duration timeout);

  Instant now() const override { return system_.now(); }
  WallTime wall() const override;

  // How far the system's wall clock is ahead of this one, or behind if negative. Zero unless a jump
  // is being ignored.
  std::chrono::milliseconds ignored_jump() const;
  void follow_jump();
  // Follows an ignored jump if it leads to the other servers' time, or away from a time that is
  // behind every group's. A machine that starts with a wrong clock needs this. Cheap enough to call
  // in every turn.
  void follow_jump_if_correction(absl::FunctionRef<TimeSources()> ask);

 private:
  // A reading of both of the system's clocks at one moment.
  struct Reading {
    Instant at;
    WallTime wall;
  };

  Reading read_both() const;
  // What the wall clock would say at `time`, had it not jumped.
  WallTime expected_at(Instant time) const;
  void follow(const Reading& reading) const;

  const Clock& system_;
  const Duration timeout_;
  // The latest reading that this clock followed.
  mutable Reading followed_;
  // When the jump that is being ignored was first seen.
  mutable std::optional<Instant> jumped_at_;
  Instant compare_at_{};
};

}  // namespace roamtree::control

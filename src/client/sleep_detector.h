// Notices that a client has not run for a while.
//
// A virtual machine can be copied while it is stopped, and no call tells a process that it is one
// of the copies. They would share a peer ID, and so get each other's replies and recalls. But each
// copy finds that time has passed, so a client draws a new identity after any long sleep. That
// costs nothing, since by then its leases have ended and its attempts are overdue.
#pragma once

#include <chrono>

#include "base/clock.h"

namespace roamtree::client {

class SleepDetector {
 public:
  // Whether this turn is far later than expected, by either clock. A machine that is resumed may
  // have only its wall clock set.
  bool has_slept(Instant now, WallTime wall) const {
    const auto step = (wall - wall_) - std::chrono::floor<WallTime::duration>(now - turn_at_);
    return expected_at_ != kNever && (now - expected_at_ > kLong || std::chrono::abs(step) > kLong);
  }

  // `expected_at` is when the next turn is due, or `now` if nothing is awaited.
  void note_turn(Instant now, WallTime wall, Instant expected_at) {
    turn_at_ = now;
    wall_ = wall;
    expected_at_ = expected_at;
  }

 private:
  // Longer than a lease and than an attempt's usual timeout.
  static constexpr std::chrono::seconds kLong{1};

  Instant turn_at_{};
  WallTime wall_{};
  Instant expected_at_ = kNever;
};

}  // namespace roamtree::client

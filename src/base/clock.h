// Time, as all logic sees it. The simulator supplies its own clocks.
#pragma once

#include <chrono>
#include <optional>

namespace roamtree {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic time. It never goes back, keeps counting while the process is paused, and means nothing
// in another process.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Comparable between machines, and possibly wrong by any amount.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline constexpr Instant kNever = Instant::max();

// How far a server's wall clock has been compared with others (control/guarded_clock.h).
enum class ClockStanding {
  // It has agreed with other servers' clocks, so a server that starts may take its word.
  kConfirmed,
  // It counts towards a group's time, but no other server has agreed with it.
  kUnconfirmed,
  // Its server has just started, and it counts for nothing yet.
  kStarting,
};

// The reasons to doubt a wall clock.
struct ClockDoubts {
  ClockStanding standing = ClockStanding::kConfirmed;
  // How far the system's wall clock is ahead of it, or behind if negative. It may leap by this.
  std::chrono::milliseconds ignored_jump{};
  // What it said when it saw or followed a jump, if that was in the last few seconds.
  std::optional<WallTime> recent_jump_at;
};

class Clock {
 public:
  virtual ~Clock() = default;
  // Read afresh at every call: leases depend on it.
  virtual Instant now() const = 0;
  virtual WallTime wall() const = 0;
  virtual ClockDoubts doubts() const { return {}; }
};

constexpr uint64_t to_unix_ms(WallTime time) { return time.time_since_epoch().count(); }
constexpr WallTime from_unix_ms(uint64_t ms) { return WallTime{std::chrono::milliseconds{ms}}; }

}  // namespace roamtree

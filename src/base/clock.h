// Time, as all logic sees it. The simulator supplies its own clocks.
#pragma once

#include <chrono>

namespace roamtree {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic time. It never goes back, keeps counting while the process is paused, and means nothing
// in another process.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Comparable between machines, and possibly wrong by any amount.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline constexpr Instant kNever = Instant::max();

class Clock {
 public:
  virtual ~Clock() = default;
  // Read afresh at every call: leases depend on it.
  virtual Instant now() const = 0;
  virtual WallTime wall() const = 0;
};

constexpr uint64_t to_unix_ms(WallTime time) { return time.time_since_epoch().count(); }
constexpr WallTime from_unix_ms(uint64_t ms) { return WallTime{std::chrono::milliseconds{ms}}; }

}  // namespace roamtree

// Time, as all logic sees it. The simulator supplies its own clocks.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

namespace roamtree {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic time. It never goes back, keeps counting while the process is paused, and means nothing
// in another process.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Comparable between machines, and possibly wrong by any amount.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline constexpr Instant kNever = Instant::max();

constexpr uint64_t to_unix_ms(WallTime time) { return time.time_since_epoch().count(); }
constexpr WallTime from_unix_ms(uint64_t ms) { return WallTime{std::chrono::milliseconds{ms}}; }

// A reading of a server's steady clock, which never jumps (group/group_time.h).
struct SteadyTime {
  // Readings can be compared only if they have one ID. It is zero for release 0.4.0.
  uint64_t id = 0;
  int64_t ms = 0;
  // How far the machine's wall clock is ahead of it, or behind if negative.
  int64_t wall_lead_ms = 0;
  bool is_synchronised = false;
};

class Clock {
 public:
  virtual ~Clock() = default;
  // Read afresh at every call: leases depend on it.
  virtual Instant now() const = 0;
  virtual WallTime wall() const = 0;
  // The wall clock less the monotonic one, as exactly as it can be read. Only a step changes it.
  virtual Duration wall_less_monotonic() const {
    const Instant monotonic = now();
    return wall().time_since_epoch() - monotonic.time_since_epoch();
  }
  // Whether the kernel says that a time daemon is keeping the wall clock right.
  virtual bool is_synchronised() const { return false; }
  // Only a server has a steady clock of its own (control/steady_clock.h).
  virtual SteadyTime steady() const { return {.ms = wall().time_since_epoch().count()}; }
};

}  // namespace roamtree

// Time, as all logic sees it. The simulator supplies its own clocks.
#pragma once

#include <chrono>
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

// How far a server's wall clock has been compared with others (control/guarded_clock.h).
enum class ClockStanding {
  // It has agreed with other servers' clocks, so a server that starts may take its word.
  kConfirmed,
  // It counts towards a group's time, but no other server has agreed with it.
  kUnconfirmed,
  // Its server has just started, and it counts for nothing yet.
  kStarting,
};

// A wall clock went from one time to a later one, though no time passed.
struct Leap {
  WallTime from;
  WallTime to;
  // The clock was not measured across a reboot, and is only presumed to have leapt as another did.
  bool is_presumed = false;

  bool operator==(const Leap&) const = default;
};

// A clock tells of at most this many leaps.
inline constexpr size_t kMostLeaps = 4;

// The reasons to doubt a wall clock.
struct ClockDoubts {
  ClockStanding standing = ClockStanding::kConfirmed;
  // Those that some group may not have allowed for yet.
  std::vector<Leap> leaps;
  // How far the system's wall clock is ahead of it, or behind if negative. It may leap by this.
  std::chrono::milliseconds ignored_jump{};
  // The most time that it has lost by being taken from other clocks. It regains that unnoticed if
  // the jump ends, so a hold that it dates is given as much more.
  std::chrono::milliseconds most_lag{};
  // False for a server whose program is too old to tell of any of these.
  bool are_told = true;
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

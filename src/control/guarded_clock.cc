#include "control/guarded_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probes.h"

namespace roamtree::control {
namespace {

using std::chrono::milliseconds;

// The largest step that is followed at once. It covers a leap second, and the steps that a time
// daemon makes in its ordinary work.
constexpr milliseconds kLargestStep = 1s;
// The two clocks may drift apart by one part in this many, which covers the lease's margin.
constexpr int kDriftDivisor = 8;
// The wall clock is read far more often than it needs to be checked.
constexpr milliseconds kCheckInterval = 100ms;
// If reading both clocks took longer than this, the process was paused in between.
constexpr Duration kLongestReading = 10ms;

int64_t in_seconds(auto length) { return std::chrono::round<std::chrono::seconds>(length).count(); }

// This server's own clock is the one in question, so it only breaks a tie.
WallTime median_of(std::vector<WallTime> others, WallTime own) {
  if (others.size() % 2 == 0) others.push_back(own);
  std::ranges::sort(others);
  return others[others.size() / 2];
}

// One group may have logged a wrong time, so only a clock that is behind them all counts as slow.
bool catches_up_with(const std::vector<WallTime>& groups, WallTime from, WallTime to) {
  if (groups.empty()) return false;
  const WallTime earliest = std::ranges::min(groups);
  return from + kLargestStep < earliest && earliest < to + kLargestStep;
}

}  // namespace

GuardedClock::GuardedClock(const Clock& system, Duration timeout)
    : system_(system), timeout_(timeout), followed_(read_both()) {}

WallTime GuardedClock::wall() const {
  const WallTime wall = system_.wall();
  const bool is_checked = wall >= followed_.wall && wall < followed_.wall + kCheckInterval;
  if (timeout_ == 0s || (is_checked && !jumped_at_)) return wall;

  const Reading reading = read_both();
  const auto elapsed = std::chrono::round<milliseconds>(reading.at - followed_.at);
  const WallTime expected = expected_at(reading.at);
  if (std::chrono::abs(reading.wall - expected) > kLargestStep + elapsed / kDriftDivisor) {
    if (!jumped_at_) {
      RT_REACHED("time: a server ignored a jump of its clock");
      spdlog::warn("The wall clock has jumped by {:+} s. It is ignored unless it lasts {} s.",
                   in_seconds(reading.wall - expected), in_seconds(timeout_));
      jumped_at_ = reading.at;
    }
    if (reading.at - *jumped_at_ < timeout_) return expected;
  }
  follow(reading);
  return reading.wall;
}

milliseconds GuardedClock::ignored_jump() const {
  const WallTime guarded = wall();
  return jumped_at_ ? system_.wall() - guarded : 0ms;
}

void GuardedClock::follow_jump() { follow(read_both()); }

void GuardedClock::follow_jump_if_correction(absl::FunctionRef<TimeSources()> ask) {
  if (!jumped_at_ || now() < compare_at_) return;
  compare_at_ = now() + kCheckInterval;
  const TimeSources sources = ask();
  const Reading reading = read_both();
  const WallTime former = expected_at(reading.at);
  if (std::chrono::abs(reading.wall - median_of(sources.servers, former)) < kLargestStep ||
      catches_up_with(sources.groups, former, reading.wall)) {
    follow(reading);
  }
}

GuardedClock::Reading GuardedClock::read_both() const {
  while (true) {
    const Reading reading{.at = system_.now(), .wall = system_.wall()};
    if (system_.now() - reading.at < kLongestReading) return reading;
  }
}

WallTime GuardedClock::expected_at(Instant time) const {
  return followed_.wall + std::chrono::round<milliseconds>(time - followed_.at);
}

void GuardedClock::follow(const Reading& reading) const {
  if (jumped_at_) {
    spdlog::warn("The wall clock is followed again, at {:+} s from its former course.",
                 in_seconds(reading.wall - expected_at(reading.at)));
  }
  followed_ = reading;
  jumped_at_.reset();
}

}  // namespace roamtree::control

#include "sim/world/machine_clock.h"

namespace roamtree::sim {
namespace {

// So that no two readings are equal, as on a real machine.
constexpr Duration kReadingCost = 30ns;

}  // namespace

MachineClock::MachineClock(const Scheduler& scheduler, uint64_t seed)
    : scheduler_(scheduler), random_(seed), reading_then_(random_.between(10s, 1000h)) {}

Instant MachineClock::now() const {
  spend(kReadingCost);
  const Instant reading = reading_at(busy_until_);
  // After the reading, which is thus stale by the time that the caller acts on it.
  if (stall_chance_ > 0 && random_.chance(stall_chance_)) {
    spend(random_.between(0s, longest_stall_));
  }
  return reading;
}

WallTime MachineClock::wall() const {
  const Duration elapsed = busy_until().time_since_epoch() + wall_error_;
  return kBeginning + std::chrono::floor<std::chrono::milliseconds>(elapsed);
}

Duration MachineClock::wall_less_monotonic() const {
  return kBeginning.time_since_epoch() + wall_error_ + (busy_until() - reading_at(busy_until()));
}

bool MachineClock::is_synchronised() const {
  return daemon_ == Daemon::kWhileRight ? wall_error_ == 0s : daemon_ == Daemon::kAlways;
}

void MachineClock::set_rate(double rate) {
  reading_then_ = reading_at(busy_until());
  rate_set_at_ = busy_until();
  rate_ = rate;
  if (rate < 1) slow_since_ = std::min(slow_since_, scheduler_.now());
}

void MachineClock::set_stopped(bool stopped) {
  if (stopped == stopped_) return;
  set_rate(rate_);
  stopped_ = stopped;
  slow_since_ = std::min(slow_since_, scheduler_.now());
}

void MachineClock::set_stalls(double chance, Duration longest) {
  stall_chance_ = chance;
  longest_stall_ = longest;
}

Instant MachineClock::when_it_shows(Instant reading) const {
  if (reading == kNever) return kNever;
  if (reading <= reading_then_) return rate_set_at_;
  return rate_set_at_ + std::chrono::ceil<Duration>((reading - reading_then_) / rate_) + 1ns;
}

Instant MachineClock::reading_at(Instant time) const {
  if (stopped_) return reading_then_;
  return reading_then_ + std::chrono::floor<Duration>((time - rate_set_at_) * rate_);
}

}  // namespace roamtree::sim

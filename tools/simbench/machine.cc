#include "simbench/machine.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace roamtree::sim {
namespace {

constexpr Duration kMeasurePeriod = 10ms;
// Beyond this the wait for a core is what holds work up.
constexpr double kMostStretch = 3;

}  // namespace

Machine::Machine(const MachineSettings& settings, double slowness, uint64_t seed)
    : settings_(settings),
      slowness_(slowness),
      random_(seed),
      free_at_(settings.cores),
      next_stall_(settings.stalls_per_s > 0 ? Instant{} : kNever) {}

Instant Machine::free_at(Instant now) { return std::max(first_free_core(now), now); }

Instant Machine::run(Instant now, Duration length) {
  if (now >= measured_at_ + kMeasurePeriod) measure_use(now);
  time_worked_ += length;
  Instant& core = first_free_core(now);
  core = std::max(core, now) + length;
  return core;
}

Instant& Machine::first_free_core(Instant now) {
  while (next_stall_ <= now) {
    const Duration stall = draw(settings_.mean_stall);
    for (Instant& core : free_at_) core = std::max(core, next_stall_) + stall;
    next_stall_ += draw(std::chrono::round<Duration>(1s / settings_.stalls_per_s));
  }
  return *std::ranges::min_element(free_at_);
}

// The usual approximation for several processors that are shared alike (an M/M/c queue).
void Machine::measure_use(Instant now) {
  const auto cores = static_cast<double>(free_at_.size());
  const Duration worked = time_worked_ - std::exchange(worked_when_measured_, time_worked_);
  use_ = std::midpoint(use_, worked / (cores * (now - std::exchange(measured_at_, now))));
  stretch_ = 1 / std::max(1 - std::pow(use_, cores), 1 / kMostStretch);
}

Duration Machine::draw(Duration mean) {
  return std::chrono::round<Duration>(-std::log(1 - random_.fraction()) * mean);
}

}  // namespace roamtree::sim

#include "simbench/machine.h"

#include <algorithm>
#include <cmath>

namespace roamtree::sim {

Machine::Machine(const MachineSettings& settings, double slowness, uint64_t seed)
    : settings_(settings),
      slowness_(slowness),
      random_(seed),
      free_at_(settings.cores),
      next_stall_(settings.stalls_per_s > 0 ? Instant{} : kNever) {}

Instant Machine::free_at(Instant now) { return std::max(first_free_core(now), now); }

Instant Machine::run(Instant now, Duration length) {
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

Duration Machine::draw(Duration mean) {
  return std::chrono::round<Duration>(-std::log(1 - random_.fraction()) * mean);
}

}  // namespace roamtree::sim

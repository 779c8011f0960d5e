// One measurement at one rate, and the warm-up before it. All clients are given the same.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/clock.h"

namespace roamtree::traffic {

inline Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}
inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Another rate, for part of a run.
struct Surge {
  double rate = 0;
  double from_s = 0;
  double seconds = 0;

  bool covers(double at_s) const { return rate > 0 && at_s >= from_s && at_s < from_s + seconds; }
};

struct Stage {
  // Over all clients, at the workload's busiest moment.
  double rate = 0;
  Instant warmup_start;
  Instant start;
  uint32_t seconds = 0;
  // How far the workload's schedule has got at `start`. It stands still until then.
  Duration elapsed{};
  // How long the warm-up takes to reach the rate.
  Duration ramp{};
  Surge surge;

  Instant end() const { return start + std::chrono::seconds(seconds); }
  Duration elapsed_at(Instant at) const { return elapsed + std::max(at - start, Duration(0)); }
  double highest_rate() const { return std::max(rate, surge.rate); }
  double rate_at(Instant at) const {
    constexpr double kFirstShare = 0.1;
    if (surge.covers(to_seconds(at - start))) return surge.rate;
    if (at >= warmup_start + ramp) return rate;
    return rate * std::lerp(kFirstShare, 1, to_seconds(at - warmup_start) / to_seconds(ramp));
  }
};

}  // namespace roamtree::traffic

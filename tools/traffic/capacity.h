// The search for the capacity: the highest rate that is served, as verdict.h defines that.
//
// Rates are tried on a grid whose steps are 5% apart, first by short trials and then by long ones
// that confirm. A machine's noise only ever makes a trial slower, so the search takes care not to
// be ended by it:
//
//   - A short trial asks only whether the system keeps up, which it does if most seconds are within
//     the limit. In so short a time, one slow call would break the whole rule.
//   - A failure ends the search only if a second trial at that rate fails too.
//
// The result is a rate at which a long trial met the whole rule, while two trials failed at 5%
// more.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "traffic/verdict.h"

namespace roamtree::traffic {

// A shape's fair rate is half of its capacity when it is held still, found by trials of this
// length.
inline constexpr uint32_t kFairRateSeconds = 5;
inline double fair_rate(double capacity_held_still) { return capacity_held_still / 2; }

struct SearchSettings {
  WorkloadSettings workload;
  double p99_limit_ms = 10;
  double first_rate = 20'000;
  // Below this, a second holds too few operations to have a p99.
  double least_rate = 100;
  // Of a short trial. With zero, the search only confirms, from the first rate downwards.
  uint32_t step_seconds = 4;
  uint32_t confirm_seconds = 65;
  // Where in the workload's schedule to begin.
  Duration skip{};
};

struct Trial {
  double rate = 0;
  uint32_t seconds = 0;
  // Only such a trial may be cut short once it has failed: see early_stop.h.
  bool confirming = false;
  // For Stage::elapsed.
  Duration elapsed{};
  // Whether the trial before was served, so that the system is warm and has no backlog.
  bool follows_success = false;
};

// What came of a trial.
struct SearchStep {
  double rate = 0;
  uint32_t seconds = 0;
  bool confirming = false;
  double served_per_s = 0;
  // The worst of the categories'.
  double p99_ms = 0;
  // Empty if the rate was served.
  std::string why_not;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SearchStep, rate, seconds, confirming, served_per_s, p99_ms,
                                   why_not)

struct Measured {
  Tally tally;
  // Less than was asked for, if the trial was cut short.
  uint32_t seconds = 0;
};

struct Search {
  // Zero if no rate was confirmed, or an answer was wrong.
  double capacity = 0;
  std::vector<SearchStep> steps;
  // The step that confirmed the capacity, or else the last; and its tally.
  size_t reported = 0;
  Tally tally;
};

Search find_capacity(const SearchSettings& settings,
                     const std::function<Measured(const Trial&)>& run,
                     const std::function<void(const SearchStep&)>& show = {});

}  // namespace roamtree::traffic

// What roamtree-simbench does: one run, a search for a capacity, or the judging of a shape.
//
// The cluster is founded and loaded once. Each run of a search takes place in a forked copy of it,
// so that no run depends on those before it.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <utility>

#include "simbench/benchmark.h"

namespace roamtree::sim {

// Each begins so many seconds into the measurement, and lasts to its end.
struct Faults {
  std::optional<double> kill_busiest;
  // With the factor.
  std::optional<std::pair<double, double>> slow_busiest;
  // With a sync's mean length in milliseconds.
  std::optional<std::pair<double, double>> slow_busiest_syncs;
  std::optional<std::pair<double, double>> slow_syncs;
};

struct Experiment {
  BenchmarkSettings benchmark;
  RunSettings run;
  Faults faults;
};

struct Findings {
  nlohmann::ordered_json json;
  std::string text;
};

Findings measure(const Experiment& experiment);
// Begins at the experiment's rate, and narrows to within 5%. The findings are those of the highest
// rate that was served, or else of the lowest that was tried.
Findings search_capacity(const Experiment& experiment);
// Searches for the capacity of a shape of `random` that is held still, and runs the shape itself at
// half of that. If there is no capacity, the findings are those of the search.
Findings judge_shape(const Experiment& experiment);

}  // namespace roamtree::sim

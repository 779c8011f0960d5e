// Where a run's calls waited, by the library's sampled traces (docs/monitoring.md).
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "traffic/tally.h"

namespace roamtree::bench {

// As Tally::waits.
using WaitSums = std::map<std::string, traffic::Costs>;

// Adds it to the "reads" or the "writes", and to the "slow" too if it took longer than `limit`.
void add_trace(const CallTrace& trace, Duration limit, WaitSums& sums);
// For each of those kinds, the number of traces and the mean time in each stage.
nlohmann::ordered_json mean_waits(const WaitSums& sums);
// A line of text for each kind in that result.
std::string wait_rows(const nlohmann::ordered_json& means);

}  // namespace roamtree::bench

// What it means for a rate to be served: see "Capacity" in docs/benchmarking.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "traffic/tally.h"

namespace roamtree::traffic {

struct Limits {
  double p99_ms = 10;
  OpeningRule opening = kFirstSecondRule;
};

// Empty if, for each category, p99 is within the limit over the whole measurement and in 95% of its
// seconds, with no error, no wrong answer, and every opening served as its rule asks.
std::optional<std::string> why_not_served(const Tally& tally, const Limits& limits);

// Less than that, for a short trial: fewer than half of the seconds may be late, by any amount.
std::optional<std::string> why_not_keeping_up(const Tally& tally, const Limits& limits);

// The seconds in which the p99 of some category is over the limit.
std::vector<uint32_t> late_seconds(const Tally& tally, const Limits& limits);

}  // namespace roamtree::traffic

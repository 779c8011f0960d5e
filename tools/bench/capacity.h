// What it means for a rate to be served, and the search for the highest that is.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "bench/tally.h"

namespace roamtree::bench {

// Empty if, for each category, p99 is within the limit over the whole measurement and in 95% of its
// windows, with no error, no wrong answer, and every opening served within 2 s.
std::optional<std::string> why_not_served(const Tally& tally, double p99_limit_ms);

enum class Trial { kShort, kConfirming };
enum class TrialResult { kServed, kNearlyServed, kNotServed, kAbandon };

// Strides from `first_rate`, narrows to within 5% by short trials, and confirms, stepping down
// until a confirming trial is served. Returns that trial's rate, or zero if there is none.
double find_capacity(double first_rate, const std::function<TrialResult(double, Trial)>& run);
// Its second half: the first rate that a long trial serves, going down from `most`.
double confirm_capacity(double most, const std::function<TrialResult(double, Trial)>& run);

}  // namespace roamtree::bench

// The search for the highest rate that is served.
#pragma once

#include <cstdint>
#include <functional>

namespace roamtree::traffic {

// A shape's fair rate is half of its capacity when it is held still, found by trials of this
// length.
inline constexpr uint32_t kFairRateSeconds = 5;
inline double fair_rate(double capacity_held_still) { return capacity_held_still / 2; }

enum class Trial { kShort, kConfirming };
enum class TrialResult { kServed, kNearlyServed, kNotServed, kAbandon };

// Strides from `first_rate`, narrows to within 5% by short trials, and confirms, stepping down
// until a confirming trial is served. Returns that trial's rate, or zero if there is none.
double find_capacity(double first_rate, const std::function<TrialResult(double, Trial)>& run);
// Its second half: the first rate that a long trial serves, going down from `most`.
double confirm_capacity(double most, const std::function<TrialResult(double, Trial)>& run);

}  // namespace roamtree::traffic

#include "traffic/capacity.h"

#include <algorithm>
#include <cmath>

namespace roamtree::traffic {
namespace {

constexpr double kPrecision = 1.05;
// The first rate is often a good guess, and a step far beyond the capacity is slow to recover from.
// So the stride begins at this, and is squared at each step until it doubles the rate.
constexpr double kFirstStride = 1.2;
// Below this, a window holds too few operations to have a p99.
constexpr double kMinRate = 100;
// Shares of what short trials reached. Confirming takes long, so the steps down grow.
constexpr double kConfirmingShares[] = {1, 0.95, 0.9, 0.8, 0.7, 0.55, 0.4, 0.25};

}  // namespace

double find_capacity(double first_rate, const std::function<TrialResult(double, Trial)>& run) {
  double served = 0;
  double not_served = INFINITY;
  double stride = kFirstStride;
  for (double rate = first_rate; not_served > served * kPrecision;) {
    TrialResult result = run(rate, Trial::kShort);
    // Confirming corrects a step that was lucky, but nothing would correct one that was not.
    if (result == TrialResult::kNearlyServed) result = run(rate, Trial::kShort);
    if (result == TrialResult::kAbandon) return 0;
    (result == TrialResult::kServed ? served : not_served) = rate;
    rate = std::round(served == 0              ? rate / stride
                      : std::isinf(not_served) ? rate * stride
                                               : std::sqrt(served * not_served));
    stride = std::min(stride * stride, 2.0);
    if (served == 0 && rate < kMinRate) return 0;
  }
  return confirm_capacity(served, run);
}

double confirm_capacity(double most, const std::function<TrialResult(double, Trial)>& run) {
  for (const double share : kConfirmingShares) {
    const double rate = std::round(most * share);
    const TrialResult result = run(rate, Trial::kConfirming);
    if (result == TrialResult::kServed) return rate;
    if (result == TrialResult::kAbandon) return 0;
  }
  return 0;
}

}  // namespace roamtree::traffic

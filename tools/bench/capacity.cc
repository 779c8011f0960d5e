#include "bench/capacity.h"

#include <fmt/format.h>

#include <cmath>

namespace roamtree::bench {
namespace {

constexpr double kOpeningLimitMs = 2'000;
constexpr size_t kLateWindowsOneIn = 20;

constexpr double kPrecision = 1.05;
// The first rate is often a good guess, and a step far beyond the capacity is slow to recover from.
// So the stride begins at this, and is squared at each step until it doubles the rate.
constexpr double kFirstStride = 1.2;
// Below this, a window holds too few operations to have a p99.
constexpr double kMinRate = 100;
// Shares of what short trials reached. Confirming takes long, so the steps down grow.
constexpr double kConfirmingShares[] = {1, 0.95, 0.9, 0.8, 0.7, 0.55, 0.4, 0.25};

std::optional<std::string> why_late(const Tally& tally, size_t category, double limit_ms) {
  const char* name = kCategoryNames[category];
  if (const double p99 = tally.overall()[category].quantile_ms(0.99); p99 > limit_ms) {
    return fmt::format("{} p99 is {:.1f} ms", name, p99);
  }
  size_t windows = 0;
  size_t late = 0;
  for (const Latencies& window : tally.windows) {
    windows += window[category].count() > 0;
    late += window[category].quantile_ms(0.99) > limit_ms;
  }
  if (late * kLateWindowsOneIn > windows) {
    return fmt::format("{} p99 is over the limit in {} of {} seconds", name, late, windows);
  }
  if (const double worst = tally.opening[category].max_ms(); worst > kOpeningLimitMs) {
    return fmt::format("a {} took {:.0f} ms as an event opened", name, worst);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> why_not_served(const Tally& tally, double p99_limit_ms) {
  if (tally.wrong_answers > 0) return fmt::format("{} wrong answers", tally.wrong_answers);
  if (const uint64_t errors = tally.total(&Tick::errors)) {
    // A search keeps nothing else of the steps that it has left behind.
    return fmt::format("{} errors{}", errors,
                       tally.examples.empty() ? "" : " (" + tally.examples.front() + ")");
  }
  if (tally.total(&Tick::served) == 0) return "nothing was answered";
  for (size_t category = 0; category < kCategoryNames.size(); ++category) {
    if (auto why = why_late(tally, category, p99_limit_ms)) return why;
  }
  return std::nullopt;
}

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

}  // namespace roamtree::bench

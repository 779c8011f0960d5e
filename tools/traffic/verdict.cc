#include "traffic/verdict.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamtree::traffic {
namespace {

constexpr size_t kLateWindowsOneIn = 20;

std::optional<std::string> why_late(const JudgedLatencies& latencies, size_t category,
                                    const Limits& limits) {
  const char* name = kCategoryNames[category];
  if (const double p99 = latencies.overall[category].quantile_ms(0.99); p99 > limits.p99_ms) {
    return fmt::format("{} p99 is {:.1f} ms", name, p99);
  }
  size_t windows = 0;
  size_t late = 0;
  for (const Latencies& window : latencies.windows) {
    windows += window[category].count() > 0;
    late += window[category].quantile_ms(0.99) > limits.p99_ms;
  }
  if (late * kLateWindowsOneIn > windows) {
    return fmt::format("{} p99 is over the limit in {} of {} seconds", name, late, windows);
  }
  return std::nullopt;
}

// The faults that no share of good seconds makes up for.
std::optional<std::string> why_failed(const Tally& tally, const Limits& limits) {
  if (tally.wrong_answers > 0) return fmt::format("{} wrong answers", tally.wrong_answers);
  if (const uint64_t errors = tally.total(&Tick::errors)) {
    // A search keeps nothing else of the steps that it has left behind.
    return fmt::format("{} errors{}", errors,
                       tally.examples.empty() ? "" : " (" + tally.examples.front() + ")");
  }
  if (tally.total(&Tick::served) == 0) return "nothing was answered";
  const Latencies opening = tally.judged_by(limits.opening).opening;
  for (size_t category = 0; category < opening.size(); ++category) {
    if (const double worst = opening[category].max_ms(); worst > limits.opening.longest / 1ms) {
      return fmt::format("a {} took {:.0f} ms as an event opened", kCategoryNames[category], worst);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> why_not_served(const Tally& tally, const Limits& limits) {
  if (auto why = why_failed(tally, limits)) return why;
  const JudgedLatencies latencies = tally.judged_by(limits.opening);
  for (size_t category = 0; category < kCategoryNames.size(); ++category) {
    if (auto why = why_late(latencies, category, limits)) return why;
  }
  return std::nullopt;
}

std::optional<std::string> why_not_keeping_up(const Tally& tally, const Limits& limits) {
  if (auto why = why_failed(tally, limits)) return why;
  const size_t late = late_seconds(tally, limits).size();
  if (2 * late < tally.seconds()) return std::nullopt;
  return fmt::format("p99 is over the limit in {} of {} seconds", late, tally.seconds());
}

std::vector<uint32_t> late_seconds(const Tally& tally, const Limits& limits) {
  const auto is_late = [&](const Histogram& one) { return one.quantile_ms(0.99) > limits.p99_ms; };
  const std::vector<Latencies> windows = tally.judged_by(limits.opening).windows;
  std::vector<uint32_t> late;
  for (uint32_t second = 0; second < windows.size(); ++second) {
    if (std::ranges::any_of(windows[second], is_late)) late.push_back(second);
  }
  return late;
}

}  // namespace roamtree::traffic

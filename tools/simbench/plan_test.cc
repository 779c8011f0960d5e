// The plan (balance/plan.h) on servers that really run out of time.
#include <gtest/gtest.h>

#include <limits>

#include "base/known_issue.h"
#include "simbench/benchmark.h"

namespace roamtree::sim {
namespace {

// Every read reaches its home, and no home can serve more than about 20,000 a second.
BenchmarkSettings dear_operations(const std::string& workload) {
  BenchmarkSettings settings{
      .fleet = named_fleets().at("tiny"), .workload = {.name = workload}, .policy = Policy::kRoute};
  settings.fleet.servers = 12;
  settings.fleet.scale = 4;
  settings.fleet.prices[Work::kAtHome] = 40;
  return settings;
}

// Whether one seed is within the limit of latency turns on small changes of timing, so the known
// issue is shown by the first seed that is late. All else must hold for each.
TEST(Plan, AHomeThatIsAskedForFarMoreThanItCanServeSpreadsItInOneStep) {
  constexpr uint64_t kMostSeeds = 16;
  bool all_in_time = true;
  for (uint64_t seed = 1; seed <= kMostSeeds && all_in_time; seed++) {
    BenchmarkSettings settings = dear_operations("drop");
    settings.workload.seed = seed;
    const Report report =
        Benchmark(settings).run({.rate = 70'000, .seconds = 2, .warmup = 1s, .skip = 29s});
    traffic::Limits but_for_p99 = report.limits();
    but_for_p99.p99_ms = std::numeric_limits<double>::infinity();
    EXPECT_EQ(traffic::why_not_served(report.tally, but_for_p99), std::nullopt) << to_text(report);
    all_in_time = !report.why_not_served();
  }
  EXPECT_KNOWN_ISSUE("S1", all_in_time);
}

}  // namespace
}  // namespace roamtree::sim

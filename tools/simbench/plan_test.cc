// The plan (balance/plan.h) on servers that really run out of time.
#include <gtest/gtest.h>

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

TEST(Plan, AHomeThatIsAskedForFarMoreThanItCanServeSpreadsItInOneStep) {
  const Report report = Benchmark(dear_operations("drop"))
                            .run({.rate = 70'000, .seconds = 2, .warmup = 1s, .skip = 29s});
  EXPECT_EQ(report.why_not_served(), std::nullopt) << to_text(report);
}

}  // namespace
}  // namespace roamtree::sim

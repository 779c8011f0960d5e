// What an operation may cost in packets when they are what the machines are short of.
// sim/budget_test.cc has the budgets of an idle cluster.
#include <gtest/gtest.h>

#include "simbench/benchmark.h"

namespace roamtree::sim {
namespace {

// For each operation, at the servers. With no gaps between packets they send 0.47 and receive 0.63.
constexpr double kMostPackets = 0.38;

// Nothing is hot, so only the filling of packets can save any.
TEST(Budget, CallsSharePacketsUnderLoad) {
  Fleet fleet = named_fleets().at("tiny");
  // So that every packet is simulated.
  fleet.scale = 1;
  fleet.machine.cores = 1;
  Benchmark benchmark({.fleet = fleet, .workload = {.name = "uniform"}, .policy = Policy::kRoute});
  const Report report = benchmark.run({.rate = 100'000, .seconds = 1, .warmup = 500ms});
  EXPECT_EQ(report.errors(), 0) << to_text(report);
  const auto served = static_cast<double>(report.tally.total(&traffic::Tick::served));
  EXPECT_LT(report.count("packets_sent") / served, kMostPackets) << to_text(report);
  EXPECT_LT(report.count("packets_received") / served, kMostPackets);
}

}  // namespace
}  // namespace roamtree::sim

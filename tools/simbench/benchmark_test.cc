#include "simbench/benchmark.h"

#include <gtest/gtest.h>

namespace roamtree::sim {
namespace {

using traffic::kLookups;
using traffic::kWrites;

// Uniform traffic that is shipped, so that no control of load can change what these tests see.
BenchmarkSettings uniform() {
  return {.fleet = named_fleets().at("tiny"),
          .workload = {.name = "uniform"},
          .keys = 6 * 32'768,
          .policy = Policy::kRoute};
}

constexpr RunSettings kShortRun{.rate = 48'000, .seconds = 1, .warmup = 500ms};

double figure(const Report& report, const std::string& pointer) {
  return to_json(report).at(nlohmann::ordered_json::json_pointer(pointer));
}

TEST(Benchmark, TheSameSeedGivesTheSameRun) {
  const Report report = Benchmark(uniform()).run(kShortRun);
  EXPECT_EQ(report.why_not_served(), std::nullopt);
  EXPECT_NEAR(report.served_per_s(), kShortRun.rate, 0.1 * kShortRun.rate);
  EXPECT_GT(report.audited_calls, 0);
  EXPECT_EQ(to_text(Benchmark(uniform()).run(kShortRun)), to_text(report));
}

TEST(Benchmark, WorkIsNotedOnceForEachOperation) {
  BenchmarkSettings settings = uniform();
  // Then no server is short enough of packets for its callers to use a relay.
  settings.fleet.prices[Work::kPacketSent] = settings.fleet.prices[Work::kPacketReceived] = 0;
  const Report report = Benchmark(settings).run(kShortRun);
  EXPECT_NEAR(figure(report, "/per_operation/clients/work/call"), 1, 0.05);
  EXPECT_NEAR(figure(report, "/per_operation/clients/work/continuation_out"), 1, 0.05);
  EXPECT_NEAR(figure(report, "/per_operation/clients/work/reply_in"), 1, 0.05);
  EXPECT_NEAR(figure(report, "/per_operation/clients/work/row_delivered"), 8, 1);
  const std::map<std::string, double> at_servers = {
      {"continuation_in", 1}, {"at_home", 1},    {"reply_out", 1},     {"leaf_read", 0.85},
      {"row_read", 8},        {"proposal", 0.2}, {"application", 0.6}, {"leaf_change", 0.3}};
  for (const auto& [work, count] : at_servers) {
    EXPECT_NEAR(figure(report, "/per_operation/servers/work/" + work), count, count / 5) << work;
  }
}

TEST(Benchmark, CallsQueueBehindWorkThatTakesAllOfAServersTime) {
  BenchmarkSettings settings = uniform();
  // Six servers can then serve 30,000 a second at most.
  settings.fleet.prices[Work::kAtHome] = 200;
  const Report report = Benchmark(settings).run(kShortRun);
  EXPECT_LT(report.served_per_s(), 30'000);
  EXPECT_GT(report.quantile_ms(kLookups, 0.5), 50);
  EXPECT_GT(figure(report, "/servers_by_load/0/busy"), 0.9);
  EXPECT_EQ(report.tally.wrong_answers, 0);
}

TEST(Benchmark, AScaleKeepsWhatAnOperationCosts) {
  BenchmarkSettings settings = uniform();
  settings.fleet.scale = 8;
  const Report scaled = Benchmark(settings).run(kShortRun);
  settings.fleet.scale = 1;
  const Report exact = Benchmark(settings).run(kShortRun);
  for (const char* pointer : {"/per_operation/servers/cpu_us", "/per_operation/clients/cpu_us",
                              "/per_operation/servers/packets_received"}) {
    EXPECT_NEAR(figure(scaled, pointer) / figure(exact, pointer), 1, 1.0 / 3) << pointer;
  }
}

TEST(Benchmark, SlowSyncsDelayWritesAndNotReads) {
  Benchmark benchmark(uniform());
  benchmark.at(0s, [&] { benchmark.set_sync_time(30ms); });
  const Report report = benchmark.run(kShortRun);
  EXPECT_GT(report.quantile_ms(kWrites, 0.5), 30);
  EXPECT_LT(report.quantile_ms(kLookups, 0.5), 15);
}

TEST(Benchmark, TheLossOfTheBusiestMachineCostsTimeAndNoAnswer) {
  Benchmark benchmark(uniform());
  benchmark.at(200ms, [&] { benchmark.cut_power(benchmark.busiest_machine()); });
  const Report report = benchmark.run(kShortRun);
  EXPECT_GT(report.quantile_ms(kLookups, 1), 200);
  EXPECT_EQ(report.errors(), 0) << to_text(report);
  EXPECT_EQ(report.tally.wrong_answers, 0) << to_text(report);
}

}  // namespace
}  // namespace roamtree::sim

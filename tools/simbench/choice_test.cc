// The adaptive policy, with the settings that it ships with, follows what its work costs.
#include <gtest/gtest.h>

#include "simbench/benchmark.h"

namespace roamtree::sim {
namespace {

// The share of the calls of `shift` that are reads, in the phase that writes.
constexpr double kReadsWhileWriting = 0.8;

// Few clients, so that each has several reads in a turn. A change is made dear to replay, so that
// their own writes count for as much as those of a crowd would.
BenchmarkSettings shift() {
  BenchmarkSettings settings{.fleet = named_fleets().at("tiny"), .workload = {.name = "shift"}};
  settings.fleet.clients = 2;
  settings.fleet.scale = 1;
  settings.fleet.prices[Work::kChangeReplayed] = 60;
  return settings;
}

// The mix of `shift` changes every ten seconds, and the measurement begins a second before that.
RunSettings across_a_change_at(Duration change) {
  return {.rate = 12'000, .seconds = 3, .warmup = 300ms, .ramp = false, .skip = change - 1s};
}

double clients_in_second(const Report& report, size_t second, const std::string& counter) {
  double growth = 0;
  for (size_t client = 0; client < report.snapshots[0].clients.size(); client++) {
    growth += report.snapshots.at(second + 1).clients[client].counters.at(counter) -
              report.snapshots.at(second).clients[client].counters.at(counter);
  }
  return growth;
}

double mirrored_share(const Report& report, size_t second) {
  return clients_in_second(report, second, "mirrored_reads") / report.rate;
}

TEST(Choice, AMirrorIsGivenUpWithinASecondOfCeasingToPay) {
  RunSettings run = across_a_change_at(10s);
  run.seconds = 10;
  const Report report = Benchmark(shift()).run(run);
  EXPECT_GT(mirrored_share(report, 0), 0.9) << to_text(report);
  EXPECT_LT(mirrored_share(report, 2), 0.05) << to_text(report);
  // One that flapped would go on fetching leaves.
  EXPECT_LT(clients_in_second(report, 0, "fetches"), 5);
  EXPECT_LT(clients_in_second(report, 2, "fetches"), 5);
  // Each client may try a mirror once more, to measure a change again.
  int seconds_with_fetches = 0;
  for (size_t second = 2; second < run.seconds; second++) {
    if (clients_in_second(report, second, "fetches") > 0) seconds_with_fetches++;
  }
  EXPECT_LE(seconds_with_fetches, report.fleet.clients);
  EXPECT_EQ(report.tally.wrong_answers, 0);
}

TEST(Choice, AMirrorIsMadeWithinASecondOfBeginningToPay) {
  const Report report = Benchmark(shift()).run(across_a_change_at(20s));
  EXPECT_LT(mirrored_share(report, 0), 0.05) << to_text(report);
  EXPECT_GT(mirrored_share(report, 2), 0.95) << to_text(report);
  EXPECT_LT(clients_in_second(report, 2, "fetches"), 5);
  EXPECT_EQ(report.tally.wrong_answers, 0);
}

TEST(Choice, TheSameMirrorPaysIfItsHomeIsShortOfTime) {
  BenchmarkSettings settings = shift();
  settings.fleet.prices[Work::kAtHome] = 80;
  const Report report = Benchmark(settings).run(across_a_change_at(10s));
  EXPECT_GT(mirrored_share(report, 2), 0.7) << to_text(report);
  EXPECT_EQ(report.tally.wrong_answers, 0);
}

TEST(Choice, ReadsThatCannotShareChecksAreShipped) {
  RunSettings run = across_a_change_at(5s);
  run.rate = 200;
  EXPECT_LT(mirrored_share(Benchmark(shift()).run(run), 2), 0.05);
}

// This one is at the usual price of a change.
TEST(Choice, AMirrorThatIsOftenWrittenIsKeptOnlyWhileReadsShareItsChecks) {
  BenchmarkSettings settings = shift();
  settings.fleet.prices = named_fleets().at("tiny").prices;
  Benchmark benchmark(settings);
  RunSettings run = across_a_change_at(12s);
  const Report busy = benchmark.run(run);
  EXPECT_GT(mirrored_share(busy, 2), 0.95 * kReadsWhileWriting) << to_text(busy);
  // Each read then loses under a microsecond, so the mirror's savings last for thousands of them.
  run.rate = 200;
  run.seconds = 60;
  const Report quiet = benchmark.run(run);
  EXPECT_LT(mirrored_share(quiet, run.seconds - 1), 0.05) << to_text(quiet);
  EXPECT_EQ(busy.tally.wrong_answers + quiet.tally.wrong_answers, 0);
}

// The same, but the mix writes throughout, and no second after the limit may have a mirror again.
// walk/policy_test.cc shows after exactly how many losing reads one is given up.
TEST(Choice, AMirrorThatLosesOnEveryReadIsGivenUpForGood) {
  BenchmarkSettings settings = shift();
  settings.fleet.prices = named_fleets().at("tiny").prices;
  Benchmark benchmark(settings);
  RunSettings run = across_a_change_at(12s);
  ASSERT_GT(mirrored_share(benchmark.run(run), 2), 0.95 * kReadsWhileWriting);
  run.rate = 200;
  run.seconds = 8;
  for (int part = 0; part < 7; part++) EXPECT_EQ(benchmark.run(run).tally.wrong_answers, 0);
  for (int part = 0; part < 3; part++) {
    const Report quiet = benchmark.run(run);
    for (size_t second = 0; second < run.seconds; second++) {
      EXPECT_LT(mirrored_share(quiet, second), 0.05) << to_text(quiet);
    }
    EXPECT_EQ(quiet.tally.wrong_answers, 0);
  }
}

// The history takes some hundreds of reads to turn. Then this mirror of 16 leaves may lose twice
// their price, which at half a microsecond for each read takes about 7 s.
TEST(Choice, ASmallMirrorThatLosesALittleDoesNotLiveOnOldSavings) {
  BenchmarkSettings settings = shift();
  settings.fleet.prices = named_fleets().at("tiny").prices;
  Benchmark benchmark(settings);
  RunSettings run = across_a_change_at(12s);
  ASSERT_GT(mirrored_share(benchmark.run(run), 2), 0.95 * kReadsWhileWriting);
  run.rate = 200;
  run.seconds = 8;
  for (int part = 0; part < 2; part++) benchmark.run(run);
  const Report quiet = benchmark.run(run);
  EXPECT_LT(mirrored_share(quiet, run.seconds - 1), 0.05) << to_text(quiet);
}

TEST(Relays, AreNotUsedByAFewCallersOfOneKey) {
  BenchmarkSettings settings{
      .fleet = named_fleets().at("tiny"), .workload = {.name = "hotkey"}, .policy = Policy::kRoute};
  settings.fleet.clients = 2;
  const Report report = Benchmark(settings).run({.rate = 20'000, .seconds = 2, .warmup = 1s});
  EXPECT_EQ(report.why_not_served(), std::nullopt) << to_text(report);
  for (const auto& server : report.snapshots.back().servers)
    EXPECT_EQ(server.counters.at("relayed"), 0);
}

}  // namespace
}  // namespace roamtree::sim

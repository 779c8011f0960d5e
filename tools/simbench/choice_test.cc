// The adaptive policy, with the settings that it ships with, follows what its work costs.
#include <gtest/gtest.h>

#include "simbench/benchmark.h"

namespace roamtree::sim {
namespace {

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
  const Report report = Benchmark(shift()).run(across_a_change_at(10s));
  EXPECT_GT(mirrored_share(report, 0), 0.9) << to_text(report);
  EXPECT_LT(mirrored_share(report, 2), 0.05) << to_text(report);
  // One that flapped would go on fetching leaves. A few are fetched later, to measure a change
  // again.
  EXPECT_LT(clients_in_second(report, 0, "fetches"), 5);
  EXPECT_LT(clients_in_second(report, 2, "fetches"), report.rate / 50);
  EXPECT_EQ(report.tally.wrong_answers, 0);
}

TEST(Choice, AMirrorIsMadeWithinASecondOfBeginningToPay) {
  const Report report = Benchmark(shift()).run(across_a_change_at(20s));
  EXPECT_LT(mirrored_share(report, 0), 0.2) << to_text(report);
  EXPECT_GT(mirrored_share(report, 2), 0.9) << to_text(report);
}

TEST(Choice, TheSameMirrorPaysIfItsHomeIsShortOfTime) {
  BenchmarkSettings settings = shift();
  settings.fleet.prices[Work::kAtHome] = 80;
  const Report report = Benchmark(settings).run(across_a_change_at(10s));
  EXPECT_GT(mirrored_share(report, 2), 0.7) << to_text(report);
}

TEST(Choice, ReadsThatCannotShareChecksAreShipped) {
  RunSettings run = across_a_change_at(5s);
  run.rate = 200;
  EXPECT_LT(mirrored_share(Benchmark(shift()).run(run), 2), 0.05);
}

}  // namespace
}  // namespace roamtree::sim

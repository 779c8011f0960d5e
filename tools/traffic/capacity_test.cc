#include "traffic/capacity.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace roamtree::traffic {
namespace {

// A system that is late in every second above its capacity. Below it, a second may be spoiled by
// one slow write among few, and a whole trial by a stall.
struct FakeSystem {
  Measured operator()(const Trial& trial) {
    const bool is_overloaded = trial.rate > (trial.confirming ? lasting_capacity : capacity);
    Tally tally(trial.seconds);
    tally.ticks[0].served = trial.rate * trial.seconds;
    for (Latencies& window : tally.windows) {
      const bool stalls = random.chance(stalls_per_s);
      for (int i = 0; i < 20; ++i) window[kWrites].add(is_overloaded || stalls ? 500'000 : 1'000);
      if (random.chance(slow_calls_per_s)) window[kWrites].add(206'000);
    }
    return {tally, trial.seconds};
  }

  double capacity = 0;
  double lasting_capacity = capacity;
  double slow_calls_per_s = 0;
  double stalls_per_s = 0;
  Random random{1};
};

TEST(CapacityTest, TheSearchEndsWithinFivePercentFromEitherSide) {
  for (const double capacity : {700.0, 20'000.0, 1'234'567.0}) {
    const double found = find_capacity({}, FakeSystem{capacity}).capacity;
    EXPECT_LE(found, capacity);
    EXPECT_GE(found * 1.05, capacity);
  }
}

TEST(CapacityTest, OnlyAConfirmedRateCountsAndItsTrialIsReported) {
  const Search search = find_capacity({}, FakeSystem{80'000, 50'000});
  EXPECT_NEAR(search.capacity, 48'800, 1'200);
  EXPECT_EQ(search.steps.at(search.reported).rate, search.capacity);
  EXPECT_EQ(search.tally.seconds(), 65);
  EXPECT_EQ(why_not_served(search.tally, {}), std::nullopt);

  EXPECT_EQ(
      find_capacity({.first_rate = 84'000, .step_seconds = 0}, FakeSystem{0, 81'000}).capacity,
      80'000);
  EXPECT_EQ(find_capacity({}, FakeSystem{80'000, 0}).capacity, 0);
  EXPECT_EQ(find_capacity({}, FakeSystem{0, 80'000}).capacity, 0);
}

TEST(CapacityTest, ConfirmingAppliesTheWholeRule) {
  // Most seconds are within the limit, which is enough for a short trial, but not 95% of them.
  const Search search = find_capacity({}, FakeSystem{.capacity = 80'000, .slow_calls_per_s = 0.25});
  EXPECT_TRUE(search.steps.back().confirming);
  EXPECT_EQ(search.capacity, 0);
}

TEST(CapacityTest, AWrongAnswerEndsTheSearchWithNoCapacity) {
  const SearchSettings brief{.confirm_seconds = 5};
  const size_t steps = find_capacity(brief, FakeSystem{80'000, 50'000}).steps.size();
  for (size_t wrong_at = 1; wrong_at <= steps; ++wrong_at) {
    FakeSystem system{80'000, 50'000};
    size_t trials = 0;
    const Search search = find_capacity(brief, [&](const Trial& trial) {
      Measured measured = system(trial);
      measured.tally.wrong_answers = ++trials == wrong_at;
      return measured;
    });
    EXPECT_EQ(trials, wrong_at);
    EXPECT_EQ(search.capacity, 0);
    EXPECT_EQ(search.tally.wrong_answers, 1);
  }
}

// The noise spoils about one long trial in six, and would one short trial in twelve by the whole
// rule.
TEST(CapacityTest, SearchesOfANoisySystemAgree) {
  constexpr double kCapacity = 1'500'000;
  std::vector<double> found;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const FakeSystem system{.capacity = kCapacity,
                            .slow_calls_per_s = 0.02,
                            .stalls_per_s = 0.002,
                            .random = Random(seed)};
    found.push_back(find_capacity({.first_rate = 20'000.0 + 30'000 * seed}, system).capacity);
  }
  std::ranges::sort(found);
  EXPECT_LE(found.back(), kCapacity);
  EXPECT_GE(found[10] * 1.05, kCapacity);
  EXPECT_GE(found[0], 0.85 * kCapacity);
}

TEST(CapacityTest, EveryTrialOfDropOpensAnEventThatIsStillCold) {
  FakeSystem system{80'000};
  Duration opened = 0s;
  find_capacity({.workload = {.name = "drop"}}, [&](const Trial& trial) {
    const auto workload = make_workload({.name = "drop"}, 0);
    EXPECT_LT(workload->rate_share(trial.elapsed), 1);
    EXPECT_EQ(workload->last_opening(trial.elapsed), opened);
    const Duration before = opened;
    opened = workload->last_opening(trial.elapsed + std::chrono::seconds(trial.seconds));
    EXPECT_EQ(opened - before, trial.confirming ? 60s : 30s);
    return system(trial);
  });
}

}  // namespace
}  // namespace roamtree::traffic

#include "bench/capacity.h"

#include <gmock/gmock.h>

namespace roamtree::bench {
namespace {

using testing::HasSubstr;

// A hundred operations of each category in every second, each taking a millisecond.
Tally smooth_run(uint32_t seconds) {
  Tally tally(seconds);
  tally.ticks[0].served = 300 * seconds;
  for (Latencies& window : tally.windows) {
    for (Histogram& histogram : window) {
      for (int i = 0; i < 100; ++i) histogram.add(1'000);
    }
  }
  return tally;
}

void add_slow(Histogram& histogram, int count) {
  for (int i = 0; i < count; ++i) histogram.add(11'000);
}

std::string why_not(const Tally& tally) { return why_not_served(tally, 10).value_or(""); }

TEST(CapacityTest, OneWindowInTwentyMayBeLate) {
  Tally tally = smooth_run(60);
  for (int second = 0; second < 3; ++second) add_slow(tally.windows[second][kScans], 2);
  add_slow(tally.windows[3][kWrites], 2);
  add_slow(tally.windows[4][kScans], 1);
  EXPECT_EQ(why_not(tally), "");
  add_slow(tally.windows[4][kScans], 1);
  EXPECT_THAT(why_not(tally), HasSubstr("scan p99 is over the limit in 4 of 60"));
}

TEST(CapacityTest, OneBadSecondCanSpoilTheWholeRun) {
  Tally tally = smooth_run(60);
  add_slow(tally.windows[0][kWrites], 61);
  EXPECT_THAT(why_not(tally), HasSubstr("write p99 is 11.0"));
}

TEST(CapacityTest, AnOpeningNeedsOnlyTwoSeconds) {
  Tally tally = smooth_run(5);
  tally.opening[kLookups].add(2'000'000);
  EXPECT_EQ(why_not(tally), "");
  tally.opening[kLookups].add(2'000'001);
  EXPECT_THAT(why_not(tally), HasSubstr("opened"));
}

TEST(CapacityTest, OneErrorOrWrongAnswerIsTooMany) {
  Tally tally = smooth_run(5);
  tally.ticks[7].errors = 1;
  EXPECT_THAT(why_not(tally), HasSubstr("errors"));
  tally = smooth_run(5);
  tally.wrong_answers = 1;
  EXPECT_THAT(why_not(tally), HasSubstr("wrong"));
  EXPECT_NE(why_not(Tally(5)), "");
}

double search(double short_limit, double lasting_limit) {
  return find_capacity(20'000, [&](double rate, Trial trial) {
    const double limit = trial == Trial::kShort ? short_limit : lasting_limit;
    return rate <= limit ? TrialResult::kServed : TrialResult::kNotServed;
  });
}

TEST(CapacityTest, TheSearchEndsWithinFivePercentFromEitherSide) {
  for (const double capacity : {700.0, 20'000.0, 1'234'567.0}) {
    EXPECT_LE(search(capacity, capacity), capacity);
    EXPECT_GE(search(capacity, capacity) * 1.05, capacity);
  }
}

TEST(CapacityTest, OnlyAConfirmedRateCounts) {
  EXPECT_NEAR(search(80'000, 73'000), 71'000, 2'000);
  const auto up_to_73k = [](double rate, Trial) {
    return rate <= 73'000 ? TrialResult::kServed : TrialResult::kNotServed;
  };
  EXPECT_EQ(confirm_capacity(80'000, up_to_73k), 72'000);
  EXPECT_EQ(search(80'000, 0), 0);
  EXPECT_EQ(search(0, 80'000), 0);
  EXPECT_EQ(find_capacity(1'000, [](double, Trial) { return TrialResult::kAbandon; }), 0);
}

TEST(FindCapacity, IsNotMisledByOneHiccup) {
  int trials = 0;
  const double found = find_capacity(1000, [&](double rate, Trial) {
    if (++trials == 2) return TrialResult::kNearlyServed;
    return rate <= 9000 ? TrialResult::kServed : TrialResult::kNotServed;
  });
  EXPECT_NEAR(found, 8800, 200);
}

}  // namespace
}  // namespace roamtree::bench

#include "traffic/capacity.h"

#include <gmock/gmock.h>

namespace roamtree::traffic {
namespace {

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
}  // namespace roamtree::traffic

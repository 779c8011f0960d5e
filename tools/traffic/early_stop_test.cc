#include "traffic/early_stop.h"

#include <gtest/gtest.h>

namespace roamtree::traffic {
namespace {

class EarlyStopTest : public testing::Test {
 protected:
  // Of a thousand writes, among many more lookups.
  bool fails_after_a_second_with(uint64_t slow) {
    client.judged[kLookups] += 100'000;
    client.judged[kWrites] += 1000;
    client.judged_slow[kWrites] += slow;
    return early_stop.has_failed();
  }

  LiveCounts client{};
  EarlyStop early_stop{65, {&client, 1}};
};

TEST_F(EarlyStopTest, LetsATrialThatPassesRunToItsEnd) {
  for (int second = 0; second < 65; second++) {
    EXPECT_FALSE(fails_after_a_second_with(second < 3 ? 100 : 5));
  }
}

TEST_F(EarlyStopTest, EndsOneThatIsLateTooOften) {
  for (int second = 0; second < 5; second++) EXPECT_FALSE(fails_after_a_second_with(11));
  EXPECT_TRUE(fails_after_a_second_with(11));
}

TEST_F(EarlyStopTest, OrThatHasHadItsWholeShareOfSlowOnes) {
  EXPECT_TRUE(fails_after_a_second_with(700));
}

TEST_F(EarlyStopTest, WhichIsLargerIfTheRateIsYetToRise) {
  EarlyStop before_a_peak(65, {&client, 1}, 0.2);
  EXPECT_TRUE(fails_after_a_second_with(700));
  EXPECT_FALSE(before_a_peak.has_failed());
}

TEST_F(EarlyStopTest, OrAnError) {
  client.judged_errors++;
  EXPECT_TRUE(early_stop.has_failed());
}

}  // namespace
}  // namespace roamtree::traffic

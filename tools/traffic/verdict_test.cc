#include "traffic/verdict.h"

#include <gmock/gmock.h>

namespace roamtree::traffic {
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

std::string why_not(const Tally& tally, OpeningRule rule = kFirstSecondRule) {
  return why_not_served(tally, {10, rule}).value_or("");
}

TEST(VerdictTest, OneWindowInTwentyMayBeLate) {
  Tally tally = smooth_run(60);
  for (int second = 0; second < 3; ++second) add_slow(tally.windows[second][kScans], 2);
  add_slow(tally.windows[3][kWrites], 2);
  add_slow(tally.windows[4][kScans], 1);
  EXPECT_EQ(why_not(tally), "");
  add_slow(tally.windows[4][kScans], 1);
  EXPECT_THAT(why_not(tally), HasSubstr("scan p99 is over the limit in 4 of 60"));
}

TEST(VerdictTest, OneBadSecondCanSpoilTheWholeRun) {
  Tally tally = smooth_run(60);
  add_slow(tally.windows[0][kWrites], 61);
  EXPECT_THAT(why_not(tally), HasSubstr("write p99 is 11.0"));
}

TEST(VerdictTest, AnOpeningNeedsOnlyTwoSeconds) {
  Tally tally = smooth_run(5);
  tally.latencies_for(2, 0ms)[kLookups].add(2'000'000);
  EXPECT_EQ(why_not(tally), "");
  tally.latencies_for(2, 999ms)[kLookups].add(2'000'001);
  EXPECT_THAT(why_not(tally), HasSubstr("opened"));
}

TEST(VerdictTest, OneErrorOrWrongAnswerIsTooMany) {
  Tally tally = smooth_run(5);
  tally.ticks[7].errors = 1;
  EXPECT_THAT(why_not(tally), HasSubstr("errors"));
  tally = smooth_run(5);
  tally.wrong_answers = 1;
  EXPECT_THAT(why_not(tally), HasSubstr("wrong"));
  EXPECT_NE(why_not(Tally(5)), "");
}

TEST(VerdictTest, ByTheRuleOfDropOnlyAQuarterOfASecondIsApartAndHasHalfASecond) {
  Tally tally = smooth_run(5);
  tally.latencies_for(2, 249ms)[kLookups].add(500'000);
  EXPECT_EQ(why_not(tally, kQuarterSecondRule), "");

  Tally slow_call = tally;
  slow_call.latencies_for(2, 249ms)[kLookups].add(500'001);
  EXPECT_THAT(why_not(slow_call, kQuarterSecondRule), HasSubstr("opened"));
  EXPECT_EQ(why_not(slow_call), "");

  Tally slow_second = smooth_run(5);
  add_slow(tally.latencies_for(2, 250ms)[kScans], 2);
  slow_second.merge(nlohmann::json(tally).get<Tally>());
  add_slow(slow_second.latencies_for(2, 999ms)[kScans], 1);
  EXPECT_THAT(why_not(slow_second, kQuarterSecondRule), HasSubstr("in 1 of 5 seconds"));
  EXPECT_THAT(late_seconds(slow_second, {10, kQuarterSecondRule}), testing::ElementsAre(2));
  EXPECT_EQ(why_not(slow_second), "");
}

}  // namespace
}  // namespace roamtree::traffic

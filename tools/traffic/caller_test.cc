#include "traffic/caller.h"

#include <gtest/gtest.h>

namespace roamtree::traffic {
namespace {

uint64_t count(const Latencies& latencies) {
  uint64_t sum = 0;
  for (const Histogram& histogram : latencies) sum += histogram.count();
  return sum;
}

// The clients' operations are all refused at once, which is enough to see when they were due.
Tally offer(const WorkloadSettings& workload, const Stage& stage) {
  Tally all;
  for (uint32_t client = 0; client < workload.clients; ++client) {
    LiveCounts live{};
    Caller caller({.workload = workload}, client, live);
    caller.begin(stage);
    while (caller.next_due() != kNever) {
      const Instant now = caller.next_due();
      caller.answered(caller.take(now)->slot, {.outcome = Outcome::kRefused}, now);
    }
    all.merge(caller.finish());
  }
  return all;
}

// Each client's gaps are 100 ms before the opening, so a step that began late would show.
TEST(CallerTest, DropOffersAFifthOfTheRateUntilTheInstantOfTheOpening) {
  const Tally tally =
      offer({.name = "drop", .clients = 200}, {.rate = 10'000, .seconds = 13, .elapsed = 28s});
  const JudgedLatencies latencies = tally.judged_by(rule_of("drop"));
  EXPECT_NEAR(count(latencies.windows[1]), 2'000, 200);
  EXPECT_NEAR(count(latencies.opening), 2'500, 200);
  EXPECT_NEAR(count(latencies.windows[2]), 7'500, 400);
  EXPECT_NEAR(count(latencies.windows[11]), 10'000, 400);
  EXPECT_NEAR(count(latencies.windows[12]), 2'000, 200);
}

TEST(CallerTest, AnOpeningThatTheWarmUpMetIsNotSetApart) {
  const Tally tally = offer({.opening_period = 2s}, {.rate = 1'000, .seconds = 3, .elapsed = 2s});
  const JudgedLatencies latencies = tally.judged_by(rule_of("onsale"));
  EXPECT_NEAR(count(latencies.windows[0]), 1'000, 130);
  EXPECT_EQ(count(latencies.windows[2]), 0);
  EXPECT_NEAR(count(latencies.opening), 1'000, 130);
}

}  // namespace
}  // namespace roamtree::traffic

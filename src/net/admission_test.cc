#include "net/admission.h"

#include <gtest/gtest.h>

namespace roamtree::net {
namespace {

constexpr uint32_t kFlooder = 1000;

TEST(RecentDemand, ACallerThatIsAloneSoonStopsBeingModest) {
  RecentDemand demand;
  EXPECT_TRUE(demand.add(kFlooder, 1000));
  EXPECT_FALSE(demand.add(kFlooder, 1));
}

TEST(RecentDemand, BusyCallersAreModestBesideAFlood) {
  RecentDemand demand;
  demand.add(kFlooder, 100'000);
  for (Instant now{}; now < Instant{} + 2s; now += 50ms) {
    demand.decay(now);
    ASSERT_FALSE(demand.add(kFlooder, 50'000));
    for (uint32_t caller = 0; caller < 400; caller++) {
      ASSERT_TRUE(demand.add(caller, 200));
    }
  }
}

TEST(RecentDemand, AFloodBesideAGreaterOneRanksBelowThoseWhoAskFarLess) {
  RecentDemand demand;
  demand.add(kFlooder, 100'000'000);
  Priority last = 0;
  for (const uint32_t rows : {100'000, 5000, 300, 20}) {
    const uint32_t owner = rows;
    demand.add(owner, rows);
    const Priority priority = demand.add(owner, 1);
    EXPECT_GT(with_reserve(1000, priority), with_reserve(1000, last));
    last = priority;
  }
  EXPECT_EQ(with_reserve(1000, last), 1500);
}

TEST(RecentDemand, AFloodIsRememberedOverAPauseAndForgottenInTheEnd) {
  RecentDemand demand;
  demand.add(kFlooder, 100'000);
  demand.decay(Instant{} + 1s);
  EXPECT_FALSE(demand.add(kFlooder, 1));
  demand.decay(Instant{} + 1h);
  EXPECT_TRUE(demand.add(kFlooder, 1));
}

}  // namespace
}  // namespace roamtree::net

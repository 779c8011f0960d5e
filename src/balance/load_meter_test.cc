#include "balance/load_meter.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace roamtree::balance {
namespace {

class LoadMeterTest : public testing::Test, protected Clock {
 protected:
  LoadMeterTest() { signal.costs[flow::Work::kRead] = 10us; }

  Instant now() const override { return time; }
  WallTime wall() const override { return {}; }

  // A turn in each millisecond, with so many lookups that each state this demand.
  void serve(Duration length, int per_ms, uint32_t demand = 1) {
    for (const Instant end = time + length; time < end;) {
      for (int call = 0; call < per_ms; call++) {
        pb::Continuation lookup;
        lookup.set_key(fmt::format("{:03}", call));
        lookup.set_demand(demand);
        meter.note(lookup);
      }
      meter.end_turn(time += 1ms);
    }
  }

  float load() const { return meter.load_with(meter.last_round().work); }

  static pb::Burden burden_of(float load, float most) {
    pb::Burden burden;
    burden.set_load(load);
    burden.set_most_load(most);
    return burden;
  }

  Instant time{};
  MeterSettings settings;
  flow::Signal signal;
  pb::PlannerAdvice planner_advice;
  Random random{1};
  LoadMeter meter{settings, signal, planner_advice, *this, random};
};

TEST_F(LoadMeterTest, SeesTheDemandThatWaitsAtCallersAndNotABacklog) {
  serve(2s, 10);
  EXPECT_NEAR(load(), 0.1, 0.01);
  serve(45ms, 100, 4);
  EXPECT_NEAR(load(), 4, 0.1);
  serve(150ms, 100, 0);
  EXPECT_NEAR(load(), 0, 0.01);
}

// Three times as many calls come as can be served, so each turn takes three times as long as the
// last.
TEST_F(LoadMeterTest, SeesTheWholeOfASurgeWhileItsTurnsGrowLonger) {
  serve(1s, 10);
  for (Duration turn = 3ms; turn < 300ms; turn *= 3) {
    for (int call = 0; call < turn / 10us; call++) meter.note(pb::Continuation());
    meter.end_turn(time += turn);
  }
  EXPECT_NEAR(meter.last_round().work, 3, 0.1);
}

TEST_F(LoadMeterTest, TakesABurstForASurgeOnlyIfItPutsTheServerWellBehind) {
  serve(3s, 70);
  for (int turn = 0; turn < 40; turn++) {
    serve(1ms, 130);
    ASSERT_FALSE(meter.last_round().is_surge);
    ASSERT_LT(load(), 0.8);
  }
  serve(200ms, 130);
  EXPECT_TRUE(meter.last_round().is_surge);
  EXPECT_NEAR(load(), 1.3, 0.05);
}

TEST_F(LoadMeterTest, CountsTimeThatOperationsDoNotExplainOnlyWhenNoneIsLeft) {
  signal.rates[flow::Work::kRead] = 1000;
  signal.busy = 0.65F;
  serve(5s, 1);
  EXPECT_LT(meter.describe().load(), 0.25);
  signal.busy = 1;
  serve(5s, 1);
  EXPECT_GT(meter.describe().load(), 0.95);
}

TEST_F(LoadMeterTest, SeesASurgeInAServerThatMostlyFollowsAndRelays) {
  signal.busy = 0.9F;
  serve(5s, 1);
  EXPECT_FALSE(meter.last_round().is_surge);
  serve(100ms, 20, 3);
  EXPECT_TRUE(meter.last_round().is_surge);
}

TEST_F(LoadMeterTest, SeesASurgeInAQueueThatStandsButNotInOneThatDrains) {
  serve(3s, 90);
  EXPECT_FALSE(meter.last_round().is_surge);
  signal.busy = 1;
  signal.queue = 10ms;
  serve(100ms, 90);
  EXPECT_TRUE(meter.last_round().is_surge);
  EXPECT_GT(load(), 1);
  serve(100ms, 40);
  EXPECT_FALSE(meter.last_round().is_surge);
}

TEST_F(LoadMeterTest, SeesNoSurgeInAStandingQueueWhileAllOthersAreFull) {
  for (uint64_t server = 1; server <= 3; server++) {
    planner_advice.add_offers()->set_server(server);
    planner_advice.mutable_offers()->rbegin()->mutable_load()->set_load(0.8F);
  }
  serve(3s, 90);
  signal.busy = 0.95F;
  signal.queue = 10ms;
  serve(500ms, 90);
  EXPECT_FALSE(meter.last_round().is_surge);
}

TEST_F(LoadMeterTest, CountsTimeThatTheHostTakes) {
  planner_advice.mutable_own()->set_unusual_theft(0.3F);
  serve(3s, 20);
  EXPECT_GT(load(), 0.7);
}

TEST_F(LoadMeterTest, SamplesPeriodicTrafficEvenlyAndWithinItsBound) {
  serve(500ms, 64);
  EXPECT_LT(meter.last_round().samples.size(), 1000U);
  EXPECT_NEAR(meter.share_within({"001", "017"}), 0.25, 0.1);
}

TEST_F(LoadMeterTest, IgnoresAStallButNotAMachineThatStaysSlowerThanTheRest) {
  signal.late = 100ms;
  serve(400ms, 20);
  signal.late = {};
  serve(400ms, 20);
  EXPECT_LT(load(), 0.6);
  signal.late = 20ms;
  serve(3s, 20);
  EXPECT_GT(load(), 0.8);
  planner_advice.set_usual_delay_ms(20);
  serve(5s, 20);
  EXPECT_LT(load(), 0.3);
}

TEST_F(LoadMeterTest, CountsWhatItHasAgreedToUntilThatShouldShow) {
  EXPECT_TRUE(meter.agrees_to(burden_of(0.4F, 0.6F)));
  EXPECT_FALSE(meter.agrees_to(burden_of(0.4F, 0.6F)));
  serve(1s, 0);
  EXPECT_TRUE(meter.agrees_to(burden_of(0.4F, 0.6F)));
  signal.busy = 1;
  EXPECT_TRUE(meter.agrees_to({}));
}

TEST_F(LoadMeterTest, CountsASliceThatHasJustComeAtTheLeastCostToo) {
  settings.least_cost = 400us;
  signal.rates[flow::Work::kRead] = 1000;
  EXPECT_FALSE(meter.agrees_to(burden_of(0.4F, 0.6F)));
}

}  // namespace
}  // namespace roamtree::balance

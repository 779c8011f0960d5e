#include "walk/ranges.h"

#include <gtest/gtest.h>

#include "routing/testing.h"
#include "walk/testing.h"

namespace roamtree::walk {
namespace {

class SampledTurns : public testing::Test {
 protected:
  // Each turn has ten flat reads, and the range so many changes. Returns how many were looked at.
  int run(int turns, uint64_t changes) {
    int seen = 0;
    for (int turn = 1; turn <= turns; turn++) {
      feed.change_count += changes;
      if (ranges.empty() || turn % 50 == 0) ranges.take_offer(feed.offer());
      const uint32_t weight = ranges.weight_of_turn();
      for (int read = 0; read < 10 && weight > 0; read++) {
        // As a MirrorReader does, or the range would be forgotten.
        range().idle_sweeps = 0;
        ranges.note_read(range(), nullptr, weight);
      }
      seen += weight > 0 ? 1 : 0;
      clock.elapsed += 1ms;
      ranges.end_turn(clock.now());
    }
    return seen;
  }
  Range& range() { return *ranges.find(Position{"m"}); }

  routing::ManualClock clock;
  flow::Meter meter{clock};
  WalkerCounters counters;
  Ranges ranges{{}, 1 << 20, meter, counters};
  ScriptedFeed feed{.range = {"a", "z"}};
};

TEST_F(SampledTurns, StandForAllWhileNoMirrorPays) {
  feed.prices.set_read(1000);
  EXPECT_NEAR(run(4000, /*changes=*/20), 500, 10);
  EXPECT_NEAR(range().history.upkeep().changes, 2, 0.2);
  EXPECT_NEAR(range().history.upkeep().checks, 0.1, 0.01);
}

TEST_F(SampledTurns, GiveWayToEveryTurnOnceOneDoesAndComeBackWhenItStops) {
  feed.prices.set_read(1000);
  run(1000, /*changes=*/20);
  run(300, /*changes=*/0);
  EXPECT_EQ(run(1000, /*changes=*/0), 1000);
  run(1000, /*changes=*/20);
  EXPECT_LT(run(1000, /*changes=*/20), 150);
}

}  // namespace
}  // namespace roamtree::walk

#include "balance/moving_heat.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>

#include "base/random.h"

namespace roamtree::balance {
namespace {

class MovingHeatTest : public testing::Test {
 protected:
  // Gives the key of one operation, at so many milliseconds since the start.
  using Traffic = std::function<uint64_t(uint64_t)>;

  // The share of the rounds in that time in which the heat could have been cut.
  double share_of_rounds_open(Duration length, const Traffic& traffic) {
    constexpr Duration kRound = 30ms;
    constexpr int kSamples = 200;
    int open = 0;
    for (int round = 0; round < length / kRound; round++) {
      Situation situation{.branches = {{.group = kFirstGroup}}, .pieces = {{}}};
      for (int sample = 0; sample < kSamples; sample++, now += kRound / kSamples) {
        situation.heat.add(fmt::format("{:09}", traffic(now.time_since_epoch() / 1ms)),
                           1.0F / kSamples);
      }
      situation.heat.finish();
      moving_heat.note(situation, now);
      moving_heat.leave_out(situation);
      open += situation.pieces.empty() ? 0 : 1;
    }
    return 1.0 * open / static_cast<double>(length / kRound);
  }

  Traffic staying_at(uint64_t first) {
    return [this, first](uint64_t) { return first + random.below(1000); };
  }

  Random random{1};
  Instant now{};
  MovingHeat moving_heat;
};

// The calls that wait grow older, until they are spread over the keys of two seconds.
TEST_F(MovingHeatTest, ATailIsLeftOutHoweverLongItsBacklogGrows) {
  const Traffic up = [&](uint64_t ms) { return 100'000 + ms - random.below(20 + ms / 5); };
  share_of_rounds_open(150ms, up);
  EXPECT_EQ(share_of_rounds_open(10s, up), 0);
}

TEST_F(MovingHeatTest, SoIsOneThatGrowsDownwards) {
  const Traffic down = [&](uint64_t ms) { return 100'000 - ms + random.below(20 + ms / 5); };
  share_of_rounds_open(150ms, down);
  EXPECT_EQ(share_of_rounds_open(10s, down), 0);
}

TEST_F(MovingHeatTest, ARoundOfLateCallsIsStillTheTailButAnOpeningBehindItIsNot) {
  share_of_rounds_open(1s, [](uint64_t ms) { return 100'000 + 10 * ms; });
  EXPECT_EQ(share_of_rounds_open(60ms, staying_at(105'000)), 0);
  EXPECT_EQ(share_of_rounds_open(60ms, staying_at(50'000)), 1);
}

TEST_F(MovingHeatTest, HeatThatStaysOrJumpsOnceASecondIsNot) {
  for (uint64_t jump = 0; jump < 5; jump++)
    EXPECT_EQ(share_of_rounds_open(1s, staying_at(5000 * jump)), 1);
  EXPECT_EQ(share_of_rounds_open(3s, [](uint64_t) { return 7; }), 1);
}

TEST_F(MovingHeatTest, AnOpeningThatFollowsTwoPassesByChanceIsSoonFree) {
  share_of_rounds_open(30ms, staying_at(0));
  share_of_rounds_open(30ms, staying_at(2000));
  share_of_rounds_open(30ms, staying_at(5000));
  share_of_rounds_open(120ms, staying_at(10'000));
  EXPECT_EQ(share_of_rounds_open(1s, staying_at(10'000)), 1);
}

TEST_F(MovingHeatTest, HeatThatSlidesSlowlyMayBeCut) {
  EXPECT_EQ(share_of_rounds_open(10s, [&](uint64_t ms) { return ms + random.below(3000); }), 1);
}

TEST_F(MovingHeatTest, HeatThatHasComeToRestMayBeCutAgain) {
  share_of_rounds_open(1s, [](uint64_t ms) { return 10 * ms; });
  share_of_rounds_open(2200ms, staying_at(10'000));
  EXPECT_EQ(share_of_rounds_open(1s, staying_at(10'000)), 1);
}

}  // namespace
}  // namespace roamtree::balance

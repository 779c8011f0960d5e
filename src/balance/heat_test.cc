#include "balance/heat.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"

namespace roamtree::balance {
namespace {

// Keys are six digits. A leaf holds a hundred of them, and a slice ten thousand.
std::string key_of(uint64_t number) { return fmt::format("{:06}", number); }
uint64_t leaf_of(const std::string& key) { return std::stoul(key) / 100 * 100; }

class HeatTest : public testing::Test, protected Cuts {
 protected:
  template <typename Draw>
  void run_round(Draw draw) {
    for (int operation = 0; operation < kWorkPerRound; operation++) heat_.note(key_of(draw()), 1);
    heat_.end_round();
  }

  std::optional<KeyRange> reach(const std::string& key) const override {
    return KeyRange{key_of(leaf_of(key)), key_of(leaf_of(key) + 10'000)};
  }
  std::string_view fence_before(const std::string& key) const override {
    return fence_ = key_of(leaf_of(key));
  }
  std::optional<HotSpot> hottest(float most) { return heat_.hottest(most, *this); }

  static constexpr int kWorkPerRound = 10'000;
  Heat heat_;
  Random random_{1};
  mutable std::string fence_;
};

TEST_F(HeatTest, FindsAsMuchOfAHotRangeAsIsAskedFor) {
  for (int round = 0; round < 3; round++) {
    run_round([&] {
      return random_.chance(0.8) ? 500'000 + random_.below(4000) : random_.below(900'000);
    });
  }
  const std::optional<HotSpot> spot = hottest(4000);
  ASSERT_TRUE(spot);
  EXPECT_NEAR(spot->work, 3700, 400);
  const uint64_t hot_keys = std::min(std::stoul(spot->range.high), 504'000UL) -
                            std::max(std::stoul(spot->range.low), 500'000UL);
  EXPECT_NEAR(hot_keys, 2000, 500);
}

TEST_F(HeatTest, EvenTrafficHasNoSpotWorthMoving) {
  for (int round = 0; round < 3; round++) run_round([&] { return random_.below(900'000); });
  EXPECT_LT(hottest(5000).value().work, 0.04 * kWorkPerRound);
}

TEST_F(HeatTest, KeysThatAreBeingAppendedAreNeverHotTwice) {
  uint64_t next = 0;
  for (int round = 0; round < 3; round++) run_round([&] { return next++; });
  EXPECT_FALSE(hottest(5000));
}

TEST_F(HeatTest, ATailIsLeftAloneThoughItsRoundsOverlap) {
  uint64_t edge = 3'000'000;
  for (int round = 0; round < 30; round++) {
    // Among other traffic, and up to two rounds late.
    run_round([&] {
      if (random_.chance(0.3)) return 800'000 + random_.below(500);
      return edge++ / 10 - random_.below(1400);
    });
    if (round < 3) continue;
    const std::vector<HotSpot> spots = heat_.hot_spots(/*least=*/150, /*most=*/5000, *this);
    ASSERT_EQ(spots.size(), 1) << round;
    EXPECT_EQ(spots[0].range.low, key_of(800'000));
  }
  EXPECT_TRUE(heat_.has_tail_in({key_of(edge / 10 - 10'000), key_of(edge / 10 - 9'000)}));
  EXPECT_FALSE(heat_.has_tail_in({"", key_of(edge / 10 - 17'000)}));

  // Once it has stopped, it is a hot range like any other.
  for (int round = 0; round < 20; round++)
    run_round([&] { return edge / 10 - random_.below(1400); });
  EXPECT_FALSE(heat_.has_tail_in({}));
}

TEST_F(HeatTest, RangesThatTurnHotInTurnAreNoTail) {
  for (int round = 0; round < 200; round++) {
    run_round([&] { return round / 2 * 5000 + random_.below(4000); });
    ASSERT_FALSE(heat_.has_tail_in({})) << round;
  }
}

TEST_F(HeatTest, OneHotKeyCannotBeDivided) {
  for (int round = 0; round < 3; round++) run_round([] { return 123'456; });
  EXPECT_FALSE(hottest(5000));
}

TEST_F(HeatTest, AHotRangeIsCutIntoPiecesThatLeaveNothingOutAndColdKeysAlone) {
  for (int round = 0; round < 3; round++) {
    run_round([&] {
      if (random_.chance(0.3)) return uint64_t{502'050};
      return random_.chance(0.95) ? 500'000 + random_.below(4000) : random_.below(400'000);
    });
  }
  std::vector<HotSpot> spots = heat_.hot_spots(/*least=*/150, /*most=*/1000, *this);
  ASSERT_GE(spots.size(), 7);
  EXPECT_EQ(spots[0].range, (KeyRange{key_of(502'000), key_of(502'100)}));
  EXPECT_LE(spots[1].work, 1000);
  float work = 0;
  for (const HotSpot& spot : spots) {
    EXPECT_GE(spot.range.low, key_of(490'000));
    EXPECT_EQ(std::ranges::count_if(
                  spots, [&](const HotSpot& other) { return other.range.overlaps(spot.range); }),
              1);
    work += spot.work;
  }
  EXPECT_GT(work, 0.93 * kWorkPerRound);
}

TEST_F(HeatTest, TheFirstRoundOfASurgeIsNotTrusted) {
  heat_.note(key_of(1), 1);
  heat_.end_round();
  run_round([&] { return random_.below(4000); });
  EXPECT_FALSE(heat_.is_steady());
  run_round([&] { return random_.below(4000); });
  EXPECT_TRUE(heat_.is_steady());
}

}  // namespace
}  // namespace roamtree::balance

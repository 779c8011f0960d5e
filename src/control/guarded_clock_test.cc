#include "control/guarded_clock.h"

#include <gtest/gtest.h>

#include <utility>

namespace roamtree::control {
namespace {

using std::chrono::milliseconds;

struct SystemClock : Clock {
  Instant now() const override {
    const Instant reading{elapsed};
    elapsed += std::exchange(pause_after_next_reading, 0ms);
    return reading;
  }
  WallTime wall() const override { return right_time() + error; }
  WallTime right_time() const { return from_unix_ms(1'000'000'000'000) + elapsed; }

  mutable milliseconds elapsed{};
  mutable milliseconds pause_after_next_reading{};
  milliseconds error{};
};

class GuardedClockTest : public testing::Test {
 protected:
  milliseconds error_after(milliseconds wait) {
    system.elapsed += wait;
    const WallTime told = clock.wall();
    return told - system.right_time();
  }
  void show(const GuardedClock::TimeSources& sources) {
    clock.compare_with_others([&] { return sources; });
  }

  SystemClock system;
  GuardedClock clock{system, 10min};
};

TEST_F(GuardedClockTest, IgnoresABriefJumpEitherWay) {
  for (const milliseconds jump : {24h, -24h, 24h}) {
    system.error = jump;
    EXPECT_EQ(error_after(1ms), 0ms);
    EXPECT_EQ(error_after(9min), 0ms);
    EXPECT_EQ(clock.ignored_jump(), jump);
    system.error = 0ms;
    EXPECT_EQ(error_after(1ms), 0ms);
    EXPECT_EQ(clock.ignored_jump(), 0ms);
  }
}

TEST_F(GuardedClockTest, FollowsAJumpThatLastsCountingFromWhenItWasSeen) {
  system.error = 24h;
  EXPECT_EQ(error_after(1h), 0ms);
  EXPECT_EQ(error_after(10min - 1ms), 0ms);
  EXPECT_EQ(error_after(1ms), 24h);
}

TEST_F(GuardedClockTest, TellsOfALeapUntilEveryGroupHasPassedIt) {
  system.error = 24h;
  error_after(1s);
  EXPECT_TRUE(clock.doubts().leaps.empty());
  error_after(10min);
  const Leap leap{system.right_time(), system.wall()};
  show({.groups = {leap.from, leap.to}});
  EXPECT_EQ(clock.doubts().leaps, std::vector{leap});
  error_after(10s);
  show({.groups = {leap.to, leap.to}});
  EXPECT_TRUE(clock.doubts().leaps.empty());
}

TEST_F(GuardedClockTest, ItsLeapsAddUpToWhatItHasSkipped) {
  for (const milliseconds error : {1h, 2h, 3h, 4h, 5h, 6h, 2h, 0h}) {
    system.error = error;
    clock.follow_jump();
    error_after(1s);
    milliseconds skipped{};
    for (const Leap& leap : clock.doubts().leaps) skipped += leap.to - leap.from;
    EXPECT_EQ(skipped, error);
    EXPECT_LE(clock.doubts().leaps.size(), kMostLeaps);
  }
}

TEST_F(GuardedClockTest, FollowsASmallStepAtOnce) {
  system.error = -900ms;
  EXPECT_EQ(error_after(1ms), -900ms);
}

TEST_F(GuardedClockTest, FollowsAJumpToTheOthersTime) {
  system.error = 24h;
  EXPECT_EQ(error_after(1s), 0ms);
  show({});
  EXPECT_EQ(error_after(1s), 0ms);
  show({.servers = {system.right_time(), system.wall()}});
  EXPECT_EQ(error_after(1s), 0ms);
  show({.servers = {system.wall() - 20ms}});
  EXPECT_EQ(error_after(1s), 24h);
}

TEST_F(GuardedClockTest, FollowsAJumpFromBehindEveryGroupsTime) {
  system.error = 24h;
  EXPECT_EQ(error_after(1s), 0ms);
  show({.groups = {system.right_time(), system.wall()}});
  EXPECT_EQ(error_after(1s), 0ms);
  show({.groups = {system.wall() + 1h}});
  EXPECT_EQ(error_after(1s), 0ms);
  show({.groups = {system.wall() - 1h, system.wall()}});
  EXPECT_EQ(error_after(1s), 24h);
}

TEST_F(GuardedClockTest, BeingALittleBehindEveryGroupExcusesNoLargeJump) {
  system.error = 2h;
  EXPECT_EQ(error_after(1s), 0ms);
  show({.groups = {system.right_time() + 3s}});
  EXPECT_EQ(error_after(1s), 0ms);
}

TEST_F(GuardedClockTest, APauseBetweenReadingItsTwoClocksIsNoJump) {
  system.pause_after_next_reading = 5s;
  EXPECT_EQ(error_after(1min), 0ms);
  EXPECT_EQ(error_after(1s), 0ms);
}

}  // namespace
}  // namespace roamtree::control

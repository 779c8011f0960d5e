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

TEST_F(GuardedClockTest, AnOvershootIsNotTakenForTheDriftOfTheJumpBeforeIt) {
  system.error = 1h;
  error_after(1ms);
  error_after(90s);
  system.error = -3s;
  EXPECT_EQ(error_after(1ms), 0ms);
  EXPECT_EQ(error_after(23s), 0ms);
  EXPECT_EQ(error_after(2s), -3s);
}

TEST_F(GuardedClockTest, AJumpThatIsTakenBackIsOverThoughTheClocksHaveDrifted) {
  system.error = 1h;
  for (int step = 0; step < 10; step++) {
    error_after(9s);
    system.error += 500ms;
  }
  error_after(1ms);
  system.error -= 1h;
  EXPECT_EQ(error_after(1ms), 5s);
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

TEST_F(GuardedClockTest, TheNextProcessTellsOfALeapUntilItTakesAnEarlierTime) {
  std::string note;
  clock.keep_notes([&](std::string_view latest) { note = latest; });
  system.error = 24h;
  clock.follow_jump();
  GuardedClock next{system, 10min};
  next.resume(note);
  EXPECT_EQ(next.doubts().leaps.size(), 1U);
  const GuardedClock::Witness witness{system.right_time(), system.right_time(), true};
  next.compare_with_others([&] {
    return GuardedClock::TimeSources{.witnesses = {witness, witness}};
  });
  EXPECT_EQ(next.wall(), system.right_time());
  EXPECT_TRUE(next.doubts().leaps.empty());
}

TEST_F(GuardedClockTest, ALaterTimeThatTheNextProcessTakesIsALeap) {
  std::string note;
  clock.keep_notes([&](std::string_view latest) { note = latest; });
  error_after(1s);
  system.error = 30s;
  GuardedClock next{system, 10min};
  next.resume(note);
  const GuardedClock::Witness witness{system.wall(), system.wall(), true};
  next.compare_with_others([&] {
    return GuardedClock::TimeSources{.witnesses = {witness, witness}, .has_heard_all = true};
  });
  EXPECT_EQ(next.doubts().leaps, (std::vector<Leap>{{system.right_time(), system.wall()}}));
}

TEST_F(GuardedClockTest, FollowsASmallStepAtOnce) {
  system.error = -900ms;
  EXPECT_EQ(error_after(1ms), -900ms);
}

TEST_F(GuardedClockTest, IgnoresASmallJumpForEightTimesItsSize) {
  system.error = 1200ms;
  EXPECT_EQ(error_after(1ms), 0ms);
  EXPECT_EQ(error_after(9599ms), 0ms);
  EXPECT_EQ(error_after(1ms), 1200ms);
}

TEST_F(GuardedClockTest, ALongPauseHidesNoJump) {
  system.error = 10s;
  EXPECT_EQ(error_after(2min), 0ms);
  EXPECT_EQ(error_after(79s), 0ms);
  EXPECT_EQ(error_after(1s), 10s);
  EXPECT_EQ(clock.doubts().leaps.size(), 1U);
}

TEST_F(GuardedClockTest, OneOtherClockExcusesAJumpOnlyIfItIsConfirmed) {
  const auto show_one = [&](bool is_confirmed) {
    const WallTime time = system.wall();
    show({.servers = {time}, .witnesses = {{time, time, is_confirmed}}});
  };
  show_one(true);
  ASSERT_EQ(clock.doubts().standing, ClockStanding::kConfirmed);
  system.error = 24h;
  EXPECT_EQ(error_after(1s), 0ms);
  show_one(false);
  EXPECT_EQ(error_after(1s), 0ms);
  show_one(true);
  EXPECT_EQ(error_after(1s), 24h);
}

// The witnesses' packets take 40 ms to come, and none to go.
TEST_F(GuardedClockTest, AnUnevenPathSkewsNoTimeThatIsTakenFromClocksThatJumpedAlike) {
  system.error = -1h;
  GuardedClock started{system, 10min};
  GuardedClock::Witness witness{system.right_time() - 40ms, system.right_time(), true};
  witness.doubts.ignored_jump = -1h;
  started.compare_with_others([&] {
    return GuardedClock::TimeSources{.witnesses = {witness, witness}, .has_heard_all = true};
  });
  EXPECT_EQ(started.wall(), system.right_time());
  EXPECT_EQ(started.doubts().most_lag, 0ms);
}

// The same path, and witnesses whose clocks have not jumped.
TEST_F(GuardedClockTest, ItsLagCoversWhatAnUnevenPathTakesOtherwise) {
  system.error = -1h;
  GuardedClock started{system, 10min};
  const GuardedClock::Witness witness{system.right_time() - 40ms, system.right_time(), true};
  started.compare_with_others([&] {
    return GuardedClock::TimeSources{.witnesses = {witness, witness}, .has_heard_all = true};
  });
  EXPECT_EQ(started.wall() + started.doubts().most_lag, system.right_time());
}

TEST_F(GuardedClockTest, AnyOtherTimeThatIsTakenIsNotAheadAndTellsOfItsLagUntilTheJumpEnds) {
  system.error = -1h;
  GuardedClock started{system, 10min};
  std::string note;
  started.keep_notes([&](std::string_view latest) { note = latest; });
  GuardedClock::Witness witness{system.right_time(), system.right_time() + 40ms, true};
  witness.doubts.most_lag = 30ms;
  started.compare_with_others([&] {
    return GuardedClock::TimeSources{.witnesses = {witness, witness}, .has_heard_all = true};
  });
  GuardedClock next{system, 10min};
  next.resume(note);
  EXPECT_EQ(next.wall(), system.right_time());
  EXPECT_EQ(next.doubts().most_lag, 70ms);
  system.error = 0ms;
  next.wall();
  EXPECT_EQ(next.doubts().most_lag, 0ms);
}

// The first witness has just started too, and the one that kept running is out of reach.
TEST_F(GuardedClockTest, WaitsForAWitnessForAsLongAsNoGroupHasALeader) {
  system.error = 2h;
  GuardedClock started{system, 10min};
  const auto show_for_a_minute = [&](milliseconds witness_error, bool is_confirmed) {
    for (int second = 0; second < 60; second++) {
      system.elapsed += 1s;
      const WallTime time = system.right_time() + witness_error;
      started.compare_with_others([&] {
        return GuardedClock::TimeSources{.witnesses = {{time, time, is_confirmed}},
                                         .is_leaderless = true};
      });
    }
  };
  show_for_a_minute(2h, false);
  EXPECT_EQ(started.doubts().standing, ClockStanding::kStarting);
  show_for_a_minute(0h, true);
  EXPECT_EQ(started.wall(), system.right_time());
}

TEST_F(GuardedClockTest, TellsOfWhatAWitnessSawItSkipInAReboot) {
  const WallTime time = system.wall();
  show({.witnesses = {{time, time, true, 30'000}}, .has_heard_all = true});
  EXPECT_EQ(clock.doubts().leaps, (std::vector<Leap>{{time - 30s, time}}));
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

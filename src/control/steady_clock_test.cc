#include "control/steady_clock.h"

#include <gtest/gtest.h>

#include "store/bytes.h"

namespace roamtree::control {
namespace {

constexpr int64_t kStartMs = 1'900'000'000'000;

struct Machine : Clock {
  Instant now() const override { return Instant(1h + passed); }
  WallTime wall() const override { return from_unix_ms(kStartMs) + passed + error; }
  bool is_synchronised() const override { return error == 0s; }

  std::chrono::milliseconds passed{};
  std::chrono::milliseconds error{};
};

class SteadyClockTest : public testing::Test {
 protected:
  Machine machine;
  Random random{1};
  SteadyClock clock{machine, random};
};

TEST_F(SteadyClockTest, TellsOfAStepAtOnceAndDoesNotMakeIt) {
  EXPECT_TRUE(clock.steady().is_synchronised);
  machine.passed = 5ms;
  machine.error = -2h;
  EXPECT_EQ(clock.steady().ms, kStartMs + 5);
  EXPECT_EQ(clock.steady().wall_lead_ms, -7'200'000);
  EXPECT_FALSE(clock.steady().is_synchronised);
}

TEST_F(SteadyClockTest, TheNextProcessCarriesOnFromTheNote) {
  const std::string note = clock.note();
  machine.passed = 9s;
  machine.error = 1h;
  SteadyClock next(machine, random);
  EXPECT_NE(next.steady().id, clock.steady().id);
  next.resume(note);
  EXPECT_EQ(next.steady().id, clock.steady().id);
  EXPECT_EQ(next.steady().ms, kStartMs + 9000);
}

TEST_F(SteadyClockTest, ANoteThatIsCutOrFromALaterMomentIsIgnored) {
  machine.passed = 9s;
  const std::string note = clock.note();
  machine.passed = 8s;
  SteadyClock next(machine, random);
  next.resume(note);
  machine.passed = 10s;
  next.resume(note.substr(1));
  EXPECT_NE(next.steady().id, clock.steady().id);
}

// Its clock has followed a jump of an hour, which its groups may not have logged.
TEST_F(SteadyClockTest, TheNoteOfTheLastReleaseGivesTheTimeBeforeItsLeaps) {
  std::string note;
  const WallTime leapt = machine.wall() + 1h;
  store::put(note, machine.now());
  store::put(note, leapt);
  for (const uint64_t word : {1, 0}) store::put(note, word);
  for (const WallTime end : {machine.wall(), leapt}) store::put(note, end);
  store::put(note, uint64_t{0});
  machine.error = 1h;
  clock.resume(note);
  EXPECT_EQ(clock.steady().ms, kStartMs);
  EXPECT_EQ(clock.steady().id, 0);
}

}  // namespace
}  // namespace roamtree::control

#include "net/spinner.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace roamtree::net {
namespace {

struct SpinnerTest : testing::Test {
  void SetUp() override {
    if (std::thread::hardware_concurrency() == 1) GTEST_SKIP() << "One core is never kept.";
  }
  // After a hundred turns, each of which took `busy` and began so `late`.
  bool spins_after(Duration busy, Duration late = 0ns, Duration pace = 2ms) {
    now += 200ms;
    times.busy += 100 * busy;
    times.timed_wake_ups += 100;
    times.lateness += 100 * late;
    return spinner.should_spin(now, times, pace);
  }

  Spinner spinner;
  Instant now{};
  LoopTimes times;
};

TEST_F(SpinnerTest, OnlyABusyLoopUnderALongGapSpins) {
  EXPECT_FALSE(spins_after(400us));
  EXPECT_TRUE(spins_after(1ms));
  EXPECT_FALSE(spins_after(400us));
  EXPECT_FALSE(spins_after(1ms, 0ns, /*pace=*/500us));
}

TEST_F(SpinnerTest, ItSleepsForAWhileIfOthersKeepItsCore) {
  ASSERT_TRUE(spins_after(1ms));
  EXPECT_FALSE(spins_after(1ms, /*late=*/2ms));
  EXPECT_FALSE(spins_after(1ms));
  for (int count = 0; count < 3; count++) spins_after(1ms);
  EXPECT_TRUE(spins_after(1ms));
}

TEST_F(SpinnerTest, AProcessWithOneCoreLeavesItToItsOtherThreads) {
  std::jthread([&] {
    cpu_set_t only_this{};
    CPU_SET(sched_getcpu(), &only_this);
    ASSERT_EQ(sched_setaffinity(0, sizeof only_this, &only_this), 0);
    EXPECT_FALSE(spins_after(1ms));
  }).join();
}

}  // namespace
}  // namespace roamtree::net

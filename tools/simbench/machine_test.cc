#include "simbench/machine.h"

#include <gtest/gtest.h>

namespace roamtree::sim {
namespace {

constexpr Instant kStart{1s};

TEST(Machine, WorkWaitsOnlyWhenEveryCoreIsTaken) {
  Machine machine({.cores = 2}, 1, 1);
  EXPECT_EQ(machine.run(kStart, 3ms), kStart + 3ms);
  EXPECT_EQ(machine.free_at(kStart), kStart);
  EXPECT_EQ(machine.run(kStart, 1ms), kStart + 1ms);
  EXPECT_EQ(machine.run(kStart, 1ms), kStart + 2ms);
  EXPECT_EQ(machine.free_at(kStart + 5ms), kStart + 5ms);
}

TEST(Machine, TheSameLoadDrawsTurnsOutMoreOnFewerCores) {
  const auto stretch_on = [](size_t cores) {
    Machine machine({.cores = cores}, 1, 1);
    for (Instant now = kStart; now < kStart + 200ms; now += 1ms) machine.run(now, 1400us);
    return machine.stretch();
  };
  EXPECT_NEAR(stretch_on(2), 2, 0.1);
  EXPECT_NEAR(stretch_on(4), 1, 0.1);
}

}  // namespace
}  // namespace roamtree::sim

#include "net/duplicate_filter.h"

#include <gtest/gtest.h>

#include <ctime>
#include <limits>

namespace roamtree::net {
namespace {

TEST(DuplicateFilter, EachNumberIsNewOnceInAnyOrder) {
  DuplicateFilter repeats;
  for (const uint64_t number : {1, 2, 5, 3, 9, 4}) EXPECT_TRUE(repeats.is_new(number)) << number;
  for (const uint64_t number : {1, 2, 3, 4, 5, 9}) EXPECT_FALSE(repeats.is_new(number)) << number;
  EXPECT_TRUE(repeats.is_new(7));
}

TEST(DuplicateFilter, OneThatIsFarBehindIsTakenForARepeat) {
  DuplicateFilter repeats;
  EXPECT_TRUE(repeats.is_new(3));
  EXPECT_TRUE(repeats.is_new(DuplicateFilter::kMemory + 1));
  EXPECT_FALSE(repeats.is_new(1));
  EXPECT_TRUE(repeats.is_new(2));
}

TEST(DuplicateFilter, ALeapCostsNoMoreThanItsMemory) {
  constexpr uint64_t kLast = std::numeric_limits<uint64_t>::max();
  DuplicateFilter repeats;
  EXPECT_TRUE(repeats.is_new(kLast));
  EXPECT_FALSE(repeats.is_new(kLast));
  EXPECT_TRUE(repeats.is_new(kLast - 1));
  EXPECT_FALSE(repeats.is_new(1));
}

TEST(DuplicateFilter, SkippingNumbersCostsLittleMoreThanCounting) {
  const auto cpu_time_with_step = [](uint64_t step) {
    DuplicateFilter repeats;
    const std::clock_t began = std::clock();
    for (uint64_t count = 1; count <= 200'000; count++) EXPECT_TRUE(repeats.is_new(count * step));
    return std::clock() - began;
  };
  const std::clock_t counting = cpu_time_with_step(1);
  EXPECT_LT(cpu_time_with_step(DuplicateFilter::kMemory), 20 * counting + CLOCKS_PER_SEC / 20);
}

}  // namespace
}  // namespace roamtree::net

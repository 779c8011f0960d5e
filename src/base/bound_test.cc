#include "base/bound.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace roamtree {
namespace {

const Bound kMostSeats{"seats", 10, /*least=*/1};

uint64_t hits() { return Probe::counts().at("bound: seats"); }

TEST(Bound, ItIsListedAndCountsOnlyTheTimesThatItMatters) {
  EXPECT_THAT(Bound::all(), testing::Contains(&kMostSeats));
  EXPECT_EQ(kMostSeats.clamp(3), 3);
  EXPECT_FALSE(kMostSeats.is_reached_by(9));
  EXPECT_FALSE(kMostSeats.is_exceeded_by(10));
  EXPECT_EQ(hits(), 0);

  kMostSeats.set(2);
  EXPECT_EQ(kMostSeats.clamp(3), 2);
  EXPECT_TRUE(kMostSeats.is_reached_by(2));
  EXPECT_EQ(hits(), 2);
}

}  // namespace
}  // namespace roamtree

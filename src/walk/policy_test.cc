#include "walk/policy.h"

#include <gtest/gtest.h>

#include "walk/continuation.h"

namespace roamtree::walk {
namespace {

// One range of ten leaves, which are read in turn.
class RentOrBuy : public ::testing::Test {
 protected:
  // Returns how many of the reads were shipped.
  int read(int reads, const Upkeep& upkeep) {
    int shipped = 0;
    for (int read = 0; read < reads; read++) {
      access.holds_leaf = next_leaf_++ % 10 < access.leaves_held;
      access.savings = savings_after_read(access, upkeep);
      if (choose(Policy::kAdaptive, access).move == Move::kShip) {
        shipped++;
        if (access.holds_leaf) access.leaves_held = 0;
      } else if (!access.holds_leaf) {
        access.leaves_held++;
        access.savings -= prices.leaf;
        fetches++;
      }
    }
    return shipped;
  }

  Prices prices{.read = 1000, .check = 1000, .change = 200, .leaf = 4000};
  Access access{.prices = &prices};
  int fetches = 0;

 private:
  size_t next_leaf_ = 0;
};

constexpr Upkeep kSharedAndQuiet{.checks = 0.1, .changes = 0.1};
constexpr Upkeep kOftenWritten{.checks = 0.1, .changes = 10};

TEST_F(RentOrBuy, LeavesAreFetchedAsTheReadsPayForThem) {
  EXPECT_EQ(read(4, kSharedAndQuiet), 4);
  EXPECT_LT(read(100, kSharedAndQuiet), 40);
  EXPECT_EQ(read(100, kSharedAndQuiet), 0);
  EXPECT_EQ(fetches, 10);
}

TEST_F(RentOrBuy, NothingIsFetchedForReadsThatWouldEachNeedACheckOrManyChanges) {
  EXPECT_EQ(read(10'000, {.checks = 1, .changes = 0}), 10'000);
  EXPECT_EQ(read(10'000, kOftenWritten), 10'000);
  // And that leaves no debt.
  EXPECT_LT(read(100, kSharedAndQuiet), 50);
}

TEST_F(RentOrBuy, AHomeThatIsShortOfTimeMakesTheSameMirrorPay) {
  prices.read *= 10;
  read(100, kOftenWritten);
  EXPECT_EQ(read(100, kOftenWritten), 0);
}

TEST_F(RentOrBuy, AMirrorOutlastsShortLossesButNotALongOne) {
  read(200, kSharedAndQuiet);
  for (int round = 0; round < 100; round++) {
    EXPECT_EQ(read(20, kOftenWritten) + read(40, kSharedAndQuiet), 0);
  }
  EXPECT_EQ(fetches, 10);
  read(100'000, kSharedAndQuiet);
  EXPECT_GT(read(2000, kOftenWritten), 1000);
}

TEST_F(RentOrBuy, AMirrorIsGivenUpOnceItHasLostItsSavingsAndThePriceOfItsLeaves) {
  read(100'000, kSharedAndQuiet);
  constexpr Upkeep kLosing{.checks = 1, .changes = 1};
  read(1, kLosing);
  EXPECT_LE(access.savings, kMaxItemsPerCheck * prices.leaf);
  const int reads = static_cast<int>((access.savings + 10 * prices.leaf) / prices.change);
  EXPECT_EQ(read(reads, kLosing), 0);
  EXPECT_EQ(read(1, kLosing), 1);
}

TEST_F(RentOrBuy, NothingIsFetchedWithoutHistoryOrRoom) {
  EXPECT_EQ(choose(Policy::kAdaptive, {.savings = 1e9}).move, Move::kShip);
  access.has_room = false;
  EXPECT_EQ(read(100, kSharedAndQuiet), 100);
}

TEST(Policy, TheRivalsChooseAsTheirNamesSay) {
  for (const Policy policy : kPolicies) {
    EXPECT_EQ(choose(policy, {.in_top = true}).move == Move::kShip, policy == Policy::kShip);
    const bool always_copies = policy == Policy::kFetch || policy == Policy::kStatic;
    EXPECT_EQ(choose(policy, {}).move == Move::kFetch, always_copies);
    EXPECT_EQ(choose(policy, {.holds_leaf = true, .reads_repeat = true}).move == Move::kFetch,
              always_copies || policy == Policy::kRepeat);
  }
}

TEST(Policy, IsParsedFromItsName) {
  for (const Policy policy : kPolicies) EXPECT_EQ(parse_policy(name_of(policy)), policy);
  EXPECT_EQ(parse_policy("teleport"), std::nullopt);
}

}  // namespace
}  // namespace roamtree::walk

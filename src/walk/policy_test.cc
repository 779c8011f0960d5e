#include "walk/policy.h"

#include <gtest/gtest.h>

namespace roamtree::walk {
namespace {

Move adaptive(const Access& access) { return choose(Policy::kAdaptive, access).move; }

TEST(Policy, TheAdaptiveOneShipsChecksOrLeasesAsWritesGrowRarer) {
  EXPECT_EQ(adaptive({.in_top = true, .is_write = true}), Move::kFetch);
  EXPECT_EQ(adaptive({.own_reads_per_s = 1000, .writes_per_s = 600}), Move::kShip);
  EXPECT_EQ(adaptive({.own_reads_per_s = 1000, .writes_per_s = 400}), Move::kFetch);
  EXPECT_EQ(adaptive({.own_reads_per_s = 1000, .writes_per_s = 1}), Move::kLease);
  EXPECT_EQ(adaptive({.own_reads_per_s = 1}), Move::kShip);
  EXPECT_EQ(adaptive({.is_write = true, .own_reads_per_s = 1000}), Move::kShip);
}

TEST(Policy, TheAdaptiveOneChecksAnyLeafThatEnoughReadsWouldShare) {
  Access access{.own_reads_per_s = 1000, .writes_per_s = 10'000, .reads_per_check = 5};
  EXPECT_EQ(adaptive(access), Move::kFetch);
  access.reads_per_check = 3;
  EXPECT_EQ(adaptive(access), Move::kShip);
  access.holds_copy = true;
  EXPECT_EQ(adaptive(access), Move::kFetch);
}

TEST(Policy, TheAdaptiveOneKeepsACopyThatItWouldNotFetch) {
  EXPECT_EQ(adaptive({.holds_copy = true, .own_reads_per_s = 100, .writes_per_s = 60}),
            Move::kFetch);
  EXPECT_EQ(adaptive({.holds_copy = true, .own_reads_per_s = 100, .writes_per_s = 120}),
            Move::kShip);
}

TEST(Policy, TheRivalsFollowTheirRules) {
  const Access quiet{.holds_copy = true, .own_reads_per_s = 1000};
  EXPECT_EQ(choose(Policy::kFetch, {.is_write = true, .writes_per_s = 1000}).move, Move::kFetch);
  EXPECT_EQ(choose(Policy::kShip, {.in_top = true}).move, Move::kShip);
  EXPECT_EQ(choose(Policy::kRoute, {.in_top = true}).move, Move::kFetch);
  EXPECT_EQ(choose(Policy::kRoute, quiet).move, Move::kShip);
  EXPECT_EQ(choose(Policy::kStatic, {.is_write = true}).move, Move::kShip);
  EXPECT_EQ(choose(Policy::kStatic, {.writes_per_s = 1000}).move, Move::kFetch);
  EXPECT_EQ(choose(Policy::kRepeat, {.own_reads_per_s = 1000}).move, Move::kShip);
  for (const Policy policy : {Policy::kFetch, Policy::kStatic, Policy::kRepeat}) {
    EXPECT_EQ(choose(policy, quiet).move, Move::kLease);
  }
}

TEST(Policy, IsKnownByItsName) {
  for (const Policy policy : kPolicies) {
    EXPECT_EQ(parse_policy(name_of(policy)), policy);
  }
  EXPECT_EQ(parse_policy(""), std::nullopt);
}

}  // namespace
}  // namespace roamtree::walk

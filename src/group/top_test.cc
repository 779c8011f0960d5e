#include "group/top.h"

#include <fmt/format.h>

#include "group/testing.h"

namespace roamtree::group {
namespace {

void record(TestGroup& top, const KeyRange& range, routing::Owner owner) {
  pb::Command command;
  *command.mutable_route() = routing::make_route(range, owner);
  top.apply(command);
}

routing::Owner owner_at(TestGroup& top, Position at) { return top::owner_at(top.leaf_at(at), at); }

TEST(Top, ALateUpdateDoesNotReviveABranchThatWasJoinedAway) {
  TestGroup top(kTopGroup);
  record(top, {}, {kFirstGroup, 3});
  record(top, {"f", "m"}, {GroupId{2}, 2});
  EXPECT_EQ(owner_at(top, {"g"}), (routing::Owner{kFirstGroup, 3}));
  EXPECT_EQ(top.leaf_at({}).count(), 1);
}

// Many narrow routes deepen the tree, and now and then a wide one makes its leaves merge.
TEST(Top, AgreesWithAModelAndKeepsARowAtEveryLeafsLowFence) {
  constexpr size_t kCells = 400;
  const auto fence = [](size_t cell) {
    return cell % kCells == 0 ? "" : fmt::format("{:03} is a long key", cell);
  };
  uint32_t tallest = 0;
  for (uint64_t seed = 0; seed < 10; seed++) {
    Random random(seed);
    TestGroup top(kTopGroup, seed);
    std::vector<routing::Owner> model(kCells, {kFirstGroup, 1});
    for (uint64_t step = 0; step < 500; step++) {
      const size_t low = random.below(kCells);
      const size_t width = 1 + random.below(random.chance(0.02) ? kCells : 3);
      const size_t high = std::min(low + width, kCells);
      const routing::Owner owner{static_cast<GroupId>(1 + random.below(3)),
                                 step + random.below(20)};
      record(top, {fence(low), fence(high)}, owner);
      for (size_t cell = low; cell < high; cell++) {
        if (model[cell].epoch < owner.epoch) model[cell] = owner;
      }

      for (size_t cell = 0; cell < kCells; cell++) {
        const tree::Node& leaf = top.leaf_at({fence(cell)});
        ASSERT_TRUE(leaf.count() > 0 && leaf.key_is(0, leaf.low()));
        ASSERT_EQ(owner_at(top, {fence(cell)}), model[cell]);
        ASSERT_EQ(owner_at(top, {fence(cell + 1), true}), model[cell]);
      }
      tallest = std::max(tallest, top->owned_branches().find({})->branch.root_level);
    }
    top.inspect(top->owned_branches().find({})->branch);
  }
  EXPECT_GE(tallest, 2);
}

// A queue of long keys, which is filled at one end and drained at the other.
TEST(Top, ForgetsBoundariesBetweenLongKeys) {
  pb::Config config;
  config.set_node_bytes(tree::kDefaultNodeLimitBytes);
  TestGroup top(kTopGroup, config);
  const auto key = [](int number) { return fmt::format("{:06}{:x<1018}", number, ""); };
  uint64_t epoch = 1;
  const auto give = [&](const KeyRange& range, uint32_t group) {
    record(top, range, {GroupId{group}, ++epoch});
  };
  for (int number = 1; number <= 10; number++) give({key(number), ""}, 2 + number % 2);
  for (int number = 11; number <= 120; number++) {
    give({key(number), ""}, 5 + number % 2);
    // The drained part grows by one move, or by many at once.
    if (number < 60 || number % 30 == 0) give({key(10), key(number)}, 4);
    for (int earlier = 1; earlier <= number; earlier++) {
      const tree::Node& leaf = top.leaf_at({key(earlier)});
      ASSERT_TRUE(leaf.count() > 0 && leaf.key_is(0, leaf.low()));
    }
  }
  for (int number = 10; number < 120; number++) {
    EXPECT_EQ(owner_at(top, {key(number)}).group, GroupId{4});
  }
  EXPECT_LT(top.inspect(top->owned_branches().find({})->branch), 20);
  EXPECT_LT(top->node_count(), 40);
}

}  // namespace
}  // namespace roamtree::group

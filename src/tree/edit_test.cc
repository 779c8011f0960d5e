// What edits cost and what shapes they leave. That they give right answers is model_test's job.
#include "tree/edit.h"

#include <gtest/gtest.h>

#include "tree/split.h"
#include "tree/testing.h"

namespace roamtree::tree {
namespace {

TestTree loaded(uint64_t rows, size_t node_limit = kDefaultNodeLimitBytes) {
  TestTree tree(node_limit);
  tree.load(pack_held_seats(0, rows));
  return tree;
}

TEST(Edit, IdsNameTheirGroup) {
  MemoryNodes nodes(GroupId{5});
  EXPECT_EQ(raw(Edit(nodes, nodes.counters()).create({}).root) >> Counters::kSerialBits, 5U);
}

TEST(Edit, AWriteChangesOneLeafUnlessItsSummaryChanges) {
  TestTree tree = loaded(100'000);
  ASSERT_EQ(tree.branch.root_level, 2U);
  EXPECT_EQ(tree.put({pair_key(1, 1), "plain"}).written.size(), 1U);
  EXPECT_EQ(tree.put({pair_key(1, 3), "first to expire", 50}).written.size(), 3U);
  EXPECT_EQ(tree.put({pair_key(1, 5), "later", 60}).written.size(), 1U);
  EXPECT_EQ(tree.erase(pair_key(1, 1)).written.size(), 1U);
  EXPECT_EQ(tree.erase(pair_key(1, 1)).written.size(), 0U);
  EXPECT_EQ(tree.branch.summary.earliest_expiry, 50U);
}

TEST(Edit, ALoadPacksSmallRecordsTightly) {
  constexpr uint64_t kRows = 200'000;
  TestTree tree;
  // The last key belongs to another loader, so this one is not at the right edge.
  tree.put({held_seat(kRows), kSmallValue});
  for (uint64_t n = 0; n < kRows; n += 1000) tree.load(pack_held_seats(n, n + 1000));
  EXPECT_GT(tree.fill(), 0.95);
  EXPECT_LT(tree.fill() * kDefaultNodeLimitBytes * tree.level(0).size() / kRows, 26);
}

TEST(Edit, AppendsFillLeavesEvenWhenTheyComeLate) {
  for (const uint64_t lateness : {0, 30, 300}) {
    for (const size_t value_size : {20, 132}) {
      TestTree tree;
      tree.append(50'000, lateness, std::string(value_size, 'v'));
      EXPECT_GT(tree.fill(), 0.9) << lateness << " late, values of " << value_size;
    }
  }
}

TEST(Edit, RandomPutsFillLeavesByTwoThirds) {
  TestTree tree;
  tree.put_at_random(50'000);
  EXPECT_GT(tree.fill(), 0.62);
}

TEST(Edit, EveryLeafBeginsWithARowAtItsLowFence) {
  TestTree tree(200);
  tree.put({"", "as in the top branch"});
  tree.put_at_random(2000);
  Random random(2);
  for (int n = 0; n < 4000; ++n) {
    const Node& leaf = *descend(tree.nodes, tree.branch, {held_seat(random.below(32'000))});
    if (leaf.count() > 1) tree.erase(leaf.key_at(1));
  }
  for (const Node* leaf : tree.level(0)) ASSERT_EQ(leaf->key_at(0), leaf->low());
}

TEST(Edit, ErasingEveryRowLeavesOneNode) {
  TestTree tree = loaded(3000, 150);
  ASSERT_GT(tree.branch.root_level, 5U);
  for (uint64_t n = 0; n < 3000; ++n) tree.erase(held_seat(n * 7 % 3000));
  EXPECT_EQ(tree.nodes.size(), 1U);
}

TEST(Edit, CutsAndJoinsLeaveNoSlivers) {
  TestTree tree = loaded(20'000, 600);
  Random random(1);
  for (int n = 0; n < 5000; ++n) tree.cut_and_join(pair_key(0, 1 + random.below(40'000)));
  EXPECT_GT(tree.fill(), 0.6);
  for (uint32_t level = 0; level < tree.branch.root_level; ++level) {
    for (const Node* node : tree.level(level)) EXPECT_FALSE(is_underfull(*node, 600));
  }
}

TEST(Edit, JoiningSliversMakesWholeNodes) {
  TestTree tree = loaded(0);
  tree.change([&](Edit& edit) {
    tree.branch = edit.cut(tree.branch, held_seat(0)).value().first;
    for (uint64_t n = 0; n < 5000; n += 5) {
      Branch slice = edit.create({held_seat(n), held_seat(n + 5)});
      if (!edit.put_sorted(slice, pack_held_seats(n, n + 5))) return false;
      tree.branch = edit.join(tree.branch, slice).value();
    }
    return true;
  });
  EXPECT_GT(tree.fill(), 0.49);
}

TEST(Edit, DropReadsNoLeaves) {
  TestTree tree = loaded(2000, 300);
  NoLeaves inner(tree.nodes);
  Edit edit(inner, tree.nodes.counters());
  ASSERT_TRUE(edit.drop(tree.branch));
  EXPECT_EQ(edit.finish().freed.size(), tree.nodes.size());
}

TEST(Edit, ALoadAsksForAllItsLeavesAtOnce) {
  TestTree tree = loaded(2000, 300);
  NoLeaves inner(tree.nodes);
  EXPECT_FALSE(
      Edit(inner, tree.nodes.counters()).put_sorted(tree.branch, pack_held_seats(0, 2000)));
  EXPECT_EQ(inner.asked.size(), tree.level(0).size());
}

TEST(Edit, ExpiryAsksForTheLeavesThatAreDueAndNoOthers) {
  TestTree tree = loaded(20'000);
  for (uint64_t n = 1; n <= 10; ++n) tree.put({held_seat(n * 1000), kSmallValue, n});
  NoLeaves inner(tree.nodes);
  EXPECT_FALSE(Edit(inner, tree.nodes.counters()).erase_expired(tree.branch, 4, 100));
  EXPECT_EQ(inner.asked.size(), 4U);
}

TEST(Edit, ExpiryAsksAheadAlsoWhenItIsAMergeThatLacksANode) {
  TestTree tree = loaded(2000, 300);
  for (uint64_t n = 0; n < 2000; ++n) tree.put({held_seat(n), kSmallValue, 1});
  NoLeaves inner(tree.nodes);
  inner.spared = tree.level(0).front()->id();
  EXPECT_FALSE(Edit(inner, tree.nodes.counters()).erase_expired(tree.branch, 4, 2000));
  EXPECT_GT(inner.asked.size(), 100U);
}

TEST(Branch, MeasuresPagesWithoutReadingLeaves) {
  TestTree tree = loaded(5000, 400);
  NoLeaves inner(tree.nodes);
  const std::vector<const Node*> leaves = tree.level(0);
  const auto leaves_passed = [&](Position from, uint64_t pages) {
    const std::string key = key_pages_away(inner, tree.branch, from, pages).value();
    const KeyRange slice =
        from.before ? KeyRange{key, std::string(from.key)} : KeyRange{std::string(from.key), key};
    return std::ranges::count_if(leaves, [&](auto* leaf) { return slice.contains(leaf->low()); });
  };
  const double leaf_share = static_cast<double>(leaves.size()) / tree.branch.summary.pages;
  for (const std::string_view key : {std::string_view(), leaves[200]->low()}) {
    for (const bool leftwards : {false, true}) {
      EXPECT_EQ(leaves_passed({key, leftwards}, 0), 1);
      EXPECT_NEAR(leaves_passed({key, leftwards}, 100), 100 * leaf_share, 4);
      EXPECT_EQ(key_pages_away(inner, tree.branch, {key, leftwards}, ~uint64_t{0}), "");
    }
  }
}

TEST(Branch, DescendsToALevelOrElseTheRoot) {
  TestTree tree = loaded(100'000);
  Path path;
  EXPECT_EQ(descend(tree.nodes, tree.branch, {"", true}, 1, &path), tree.level(1).back());
  EXPECT_EQ(path, (Path{tree.level(2).back(), tree.level(1).back()}));
  EXPECT_EQ(descend(tree.nodes, tree.branch, {"a"}, 9)->id(), tree.branch.root);
}

}  // namespace
}  // namespace roamtree::tree

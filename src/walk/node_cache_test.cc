#include "walk/node_cache.h"

#include <gtest/gtest.h>

#include "routing/testing.h"
#include "tree/testing.h"

namespace roamtree::walk {
namespace {

constexpr TreeLevel kLeaves{.top = false, .level = 0};
constexpr size_t kAmple = 1 << 20;

TEST(NodeCache, FindsACopyByKeyOrByTheGapBeforeOne) {
  NodeCache cache(kAmple);
  cache.insert({routing::leaf_of({"f", "m"})});
  EXPECT_NE(cache.find(kLeaves, {"f"}), nullptr);
  EXPECT_EQ(cache.find(kLeaves, {"f", true}), nullptr);
  EXPECT_EQ(cache.find(kLeaves, {"m"}), nullptr);
  EXPECT_NE(cache.find(kLeaves, {"m", true}), nullptr);
  EXPECT_EQ(cache.find_lowest({.top = true}, {"g"}), nullptr);
}

TEST(NodeCache, ACopyReplacesAllThatItOverlaps) {
  NodeCache cache(kAmple);
  for (const KeyRange& fences : {KeyRange{"", "f"}, {"f", "m"}, {"m", "t"}, {"t", ""}}) {
    cache.insert({routing::leaf_of(fences)});
  }
  cache.insert({routing::leaf_of({"g", "t"})});
  EXPECT_EQ(cache.find(kLeaves, {"f"}), nullptr);
  EXPECT_EQ(cache.find(kLeaves, {"p"})->node->low(), "g");
  for (const char* key : {"a", "g", "t"}) {
    EXPECT_NE(cache.find(kLeaves, {key}), nullptr);
    cache.erase(kLeaves, {key});
  }
  EXPECT_EQ(cache.bytes(), 0);
}

TEST(NodeCache, SearchesUpAndDownThroughTheLevels) {
  tree::TestTree tree(256);
  tree.load(tree::pack_held_seats(0, 500));
  ASSERT_GE(tree.branch.root_level, 2);
  NodeCache cache(kAmple);
  cache.insert({tree::NodeRef(tree.level(0).front())});
  cache.insert({tree::NodeRef(tree.level(2).front())});
  EXPECT_EQ(cache.find_lowest({.level = 0}, {})->node->level(), 0);
  EXPECT_EQ(cache.find_lowest({.level = 1}, {})->node->level(), 2);
  EXPECT_EQ(cache.find_highest({.level = 1}, {})->node->level(), 0);
  EXPECT_EQ(cache.find_highest({.level = 9}, {})->node->level(), 2);
}

TEST(NodeCache, StaysWithinItsSizeByEvictingWhatWasUsedLeastRecently) {
  constexpr size_t kCapacity = 20'000;
  NodeCache cache(kCapacity);
  for (uint64_t n = 0; n < 1000; n++) {
    cache.insert({routing::leaf_of({tree::held_seat(n), tree::held_seat(n + 1)})});
    ASSERT_NE(cache.find(kLeaves, {tree::held_seat(0)}), nullptr);
    ASSERT_LE(cache.bytes(), kCapacity);
  }
  EXPECT_EQ(cache.find(kLeaves, {tree::held_seat(1)}), nullptr);
  EXPECT_NE(cache.find(kLeaves, {tree::held_seat(990)}), nullptr);
}

}  // namespace
}  // namespace roamtree::walk

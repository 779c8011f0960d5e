#include "home/time/awaited_leaves.h"

#include <gtest/gtest.h>

namespace roamtree::home {
namespace {

using replica::LogIndex;

// A leaf for the keys that begin with this letter.
uint64_t ask_for(char letter, AwaitedLeaves& awaited) {
  const KeyRange keys{std::string(1, letter), std::string(1, static_cast<char>(letter + 1))};
  return awaited.add(*tree::Node::lone_leaf(keys, {}, static_cast<NodeId>(letter)));
}

TEST(AwaitedLeaves, AReadIsWokenByTheEntryThatHasItsLeaf) {
  AwaitedLeaves awaited;
  const uint64_t first = ask_for('a', awaited);
  const uint64_t second = ask_for('b', awaited);
  EXPECT_EQ(awaited.take_unlogged(1), (std::vector<KeyRange>{{"a", "b"}}));
  awaited.logged(LogIndex{7});
  EXPECT_EQ(ask_for('a', awaited), first);
  EXPECT_EQ(awaited.take_unlogged(5), (std::vector<KeyRange>{{"b", "c"}}));
  awaited.logged(LogIndex{9});

  awaited.applied(LogIndex{6});
  EXPECT_LT(awaited.finished(), first);
  awaited.applied(LogIndex{8});
  EXPECT_EQ(awaited.finished(), first);
  awaited.applied(LogIndex{9});
  EXPECT_EQ(awaited.finished(), second);
  EXPECT_GT(ask_for('a', awaited), second);
}

TEST(AwaitedLeaves, ThoseThatArePassedOverFinishToo) {
  AwaitedLeaves awaited;
  const uint64_t skipped = ask_for('a', awaited);
  awaited.skip_unlogged();
  awaited.applied(LogIndex{});
  EXPECT_EQ(awaited.finished(), skipped);
  EXPECT_FALSE(awaited.has_unlogged());
}

}  // namespace
}  // namespace roamtree::home

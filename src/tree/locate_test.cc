#include "tree/locate.h"

#include <gtest/gtest.h>

#include "tree/testing.h"

namespace roamtree::tree {
namespace {

// Keys of every length up to beyond two heads, which differ late, and only by the extreme bytes.
std::string awkward_key(Random& random) {
  std::string key(1 + random.below(40), '\0');
  for (int change = 0; change < 2; change++) {
    key[random.below(key.size())] = static_cast<char>(random.below(3) - 1);
  }
  return key;
}

TEST(Search, RanksKeysAsTheirBytesCompare) {
  Random random(1);
  for (int round = 0; round < 300; round++) {
    const std::string prefix(random.below(3) * 35, 'p');
    std::set<std::string> keys;
    for (size_t left = random.below(200); left > 0; left--)
      keys.insert(prefix + awkward_key(random));
    std::vector<Row> rows;
    rows.reserve(keys.size());
    for (const std::string& key : keys) rows.push_back({key, "\xff\xff"});
    const NodeRef leaf = Node::lone_leaf({}, rows);
    for (int probe = 0; probe < 200; probe++) {
      const std::string key = prefix + awkward_key(random);
      const auto at_or_below = std::distance(keys.begin(), keys.upper_bound(key));
      ASSERT_EQ(leaf->lower_bound(key), std::distance(keys.begin(), keys.lower_bound(key)));
      for (const size_t guess : {size_t{0}, leaf->count(), leaf->lower_bound(key) - 1,
                                 leaf->lower_bound(key), leaf->lower_bound(key) + 1}) {
        ASSERT_EQ(leaf->lower_bound(key, guess), leaf->lower_bound(key));
      }
      ASSERT_EQ(leaf->floor({key}).value_or(-1), at_or_below - 1);
    }
  }
}

TEST(Locate, FindsWhatSingleDescentsDoInTreesOfDifferentHeights) {
  Random random(1);
  std::array<TestTree, 3> trees = {TestTree(400), TestTree(400), TestTree()};
  for (int row = 0; row < 3000; row++)
    trees[row % 100 == 0 ? 0 : 1].put({awkward_key(random), "v"});
  for (size_t count = 0; count < 100; count++) {
    std::vector<std::string> keys(count);
    std::vector<Descent> descents;
    for (std::string& key : keys) {
      TestTree& tree = trees[descents.size() % trees.size()];
      descents.push_back({&tree.nodes, tree.branch.root, key = awkward_key(random), count});
    }
    locate(descents);
    for (size_t index = 0; index < count; index++) {
      TestTree& tree = trees[index % trees.size()];
      const Place alone = locate(tree.nodes, tree.branch, keys[index]);
      ASSERT_EQ(descents[index].place.leaf, alone.leaf);
      ASSERT_EQ(descents[index].place.index, alone.index);
    }
  }
}

// Has every third node only when it is asked for in earnest.
class SlowNodes : public NodeSource {
 public:
  explicit SlowNodes(NodeSource& all) : all_(all) {}
  const Node* get(NodeId id) override { return all_.get(id); }
  const Node* begin_get(NodeId id) override { return ++asked_ % 3 == 0 ? nullptr : get(id); }

 private:
  NodeSource& all_;
  size_t asked_ = 0;
};

TEST(Locate, FinishesTheDescentsWhoseNodesWereNotAtHand) {
  Random random(1);
  TestTree tree(400);
  for (int row = 0; row < 3000; row++) tree.put({awkward_key(random), "v"});
  SlowNodes source(tree.nodes);
  std::vector<std::string> keys(500);
  std::vector<Descent> descents;
  descents.reserve(keys.size());
  for (std::string& key : keys) {
    descents.push_back({&source, tree.branch.root, key = awkward_key(random)});
  }
  locate(descents);
  for (const Descent& descent : descents) {
    const Place alone = locate(tree.nodes, tree.branch, descent.key);
    ASSERT_EQ(descent.place.leaf, alone.leaf);
    ASSERT_EQ(descent.place.index, alone.index);
    ASSERT_EQ(descent.missing, kNoNode);
  }
}

TEST(Locate, BeginsToLoadAMissingNodeAndNamesIt) {
  TestTree tree;
  tree.load(pack_held_seats(0, 1000));
  NoLeaves source(tree.nodes);
  std::array descents = {Descent{&source, tree.branch.root, "key"}, Descent{}};
  locate(descents);
  EXPECT_EQ(descents[0].place.leaf, nullptr);
  EXPECT_EQ(source.asked, std::set{descents[0].missing});
  EXPECT_EQ(descents[1].missing, kNoNode);
}

}  // namespace
}  // namespace roamtree::tree

#include "walk/patch.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "routing/testing.h"
#include "tree/rows.h"

namespace roamtree::walk {
namespace {

tree::NodeRef leaf_with(const std::map<std::string, std::string>& contents, uint64_t version) {
  std::vector<tree::Row> rows;
  for (const auto& [key, value] : contents) rows.push_back({key, value});
  return tree::Node::lone_leaf({"a", "z"}, rows, NodeId{1}, version);
}

TEST(Patch, GivesTheVeryBytesOfTheNewerLeaf) {
  Random random(1);
  // These two keep the prefix the same.
  std::map<std::string, std::string> contents = {{"a", ""}, {"y", ""}};
  for (uint64_t version = 1; version < 500; version++) {
    const tree::NodeRef older = leaf_with(contents, version);
    for (size_t changes = random.below(9); changes > 0; changes--) {
      const std::string key(1 + random.below(2), static_cast<char>('b' + random.below(10)));
      contents[key] = std::string(random.below(4), 'v');
      if (random.chance(0.4)) contents.erase(key);
    }
    const tree::NodeRef newer = leaf_with(contents, version + 1);
    const tree::NodeRef patched = apply_patch(*older, make_patch(*older, *newer).value());
    ASSERT_TRUE(patched);
    ASSERT_EQ(patched->bytes(), newer->bytes());
  }
}

TEST(Patch, IsNotMadeAcrossASplitOrOfManyRows) {
  EXPECT_FALSE(
      make_patch(*routing::leaf_of({}, {"a", "b"}), *routing::leaf_of({"", "m"}, {"a", "b"}, 2)));
  EXPECT_FALSE(make_patch(*routing::leaf_of({}, {"a", "b", "c", "d", "e"}),
                          *routing::leaf_of({}, {"f", "g", "h", "i"}, 2)));
}

TEST(Patch, ChangesNoLeafButTheOneThatItWasMadeFrom) {
  pb::Patch patch =
      *make_patch(*routing::leaf_of({}, {"a", "z"}), *routing::leaf_of({}, {"a", "b", "z"}, 2));
  EXPECT_FALSE(apply_patch(*routing::leaf_of({}, {"a", "c", "z"}), patch));
  EXPECT_FALSE(apply_patch(*routing::leaf_of({"m", ""}, {"m", "z"}), patch));
  patch.mutable_put()->pop_back();
  EXPECT_FALSE(apply_patch(*routing::leaf_of({}, {"a", "z"}), patch));
}

}  // namespace
}  // namespace roamtree::walk

#include "tree/in_place.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace roamtree::tree {
namespace {

using Rows = std::map<std::string, std::pair<std::string, uint64_t>>;

// Goes through the encoding, which checks the checksum and the order.
Rows rows_of(const Node& leaf) {
  Rows rows;
  const NodeRef parsed = Node::parse(leaf.bytes());
  EXPECT_TRUE(parsed && parsed->summary() == leaf.summary());
  for (size_t index = 0; parsed && index < parsed->count(); ++index) {
    rows[parsed->key_at(index)] = {std::string(parsed->value_at(index)), parsed->expiry_at(index)};
  }
  return rows;
}

TEST(InPlace, ALeafFollowsAMapAndItsOtherHoldersKeepTheirVersions) {
  Random random(1);
  const Row first{"k100", "v"};
  Rows rows = {{"k100", {"v", kNoExpiry}}};
  NodeRef leaf = Node::lone_leaf({}, {&first, 1});
  NodeRef kept = leaf;
  Rows kept_rows = rows;
  for (uint64_t version = 1; version < 3000; ++version) {
    const std::string key = "k" + std::to_string(random.below(120));
    if (random.chance(version / 500 % 2 == 0 ? 0.8 : 0.1)) {
      const auto& [value, expiry] = rows[key] = {std::string(random.below(40), 'v'),
                                                 random.chance(0.3) ? 1 + random.below(300) : 0};
      ASSERT_TRUE(put_row(leaf, {key, value, expiry}, version));
      ASSERT_EQ(leaf->version(), version);
    } else {
      ASSERT_EQ(erase_row(leaf, key, version), rows.erase(key) == 1);
    }
    if (random.chance(0.3)) {
      ASSERT_EQ(rows_of(*leaf), rows);
    }
    if (random.chance(0.1)) {
      ASSERT_EQ(rows_of(*std::exchange(kept, leaf)), std::exchange(kept_rows, rows));
    }
  }
}

TEST(InPlace, ARowOutsideTheFencesOrBeyondTheLargestNodeIsRefused) {
  NodeRef leaf = Node::lone_leaf({"b", "d"}, {});
  const std::string large(kMaxRowValueBytes, 'v');
  EXPECT_FALSE(put_row(leaf, {"d", ""}, 1));
  EXPECT_TRUE(put_row(leaf, {"b", large}, 2));
  EXPECT_FALSE(put_row(leaf, {"c", large}, 3));
  EXPECT_EQ(leaf->version(), 2);
}

}  // namespace
}  // namespace roamtree::tree

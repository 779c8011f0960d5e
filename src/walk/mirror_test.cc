#include "walk/mirror.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "walk/testing.h"

namespace roamtree::walk {
namespace {

using Rows = std::map<std::string, std::string>;

class MirrorTest : public ::testing::Test {
 protected:
  void take(const pb::Update& update) {
    mirror.take_changes(update);
    mirror.take_leaves(update);
  }
  // The key's value, "-" if it is absent, or "?" if its leaf is not held.
  std::string read(const std::string& key) {
    const Mirror::Leaf* leaf = mirror.leaf_at(Position{key});
    if (leaf == nullptr) return "?";
    const std::optional<tree::Row> row = leaf->node->find(key);
    return row ? std::string(row->value) : "-";
  }

  ScriptedFeed feed{.range = {"b", "y"}};
  Mirror mirror{feed.range};
};

TEST_F(MirrorTest, ChangesReachTheLeavesThatAreHeldAndNoOthers) {
  take(feed.update_from(0, routing::leaf_of({"c", "m"}, {"d"})));
  feed.erase("d");
  feed.put("e");
  feed.put("p");
  take(feed.update_from(0));
  EXPECT_EQ(read("d") + read("e") + read("p"), "-e?");
}

TEST_F(MirrorTest, AnUpdateThatWasOvertakenChangesNothing) {
  take(feed.update_from(0, routing::leaf_of({"c", "m"}, {"d"})));
  feed.put("e");
  const pb::Update early = feed.update_from(0, routing::leaf_of({"m", "t"}, {"p"}));
  feed.erase("e");
  feed.erase("p");
  take(feed.update_from(0));
  take(early);
  EXPECT_EQ(read("e") + read("p"), "-?");
}

TEST_F(MirrorTest, AGapOrAnotherFeedOrABrokenListEmptiesIt) {
  const tree::NodeRef leaf = routing::leaf_of({"c", "m"}, {"d"});
  take(feed.update_from(0, leaf));
  feed.erase("d");
  take(feed.update_from(feed.changes.size()));
  EXPECT_EQ(read("d"), "?");

  take(feed.update_from(feed.changes.size(), leaf));
  feed.id++;
  take(feed.update_from(feed.changes.size()));
  EXPECT_EQ(read("d"), "?");

  take(feed.update_from(feed.changes.size(), leaf));
  feed.changes += "\xff";
  take(feed.update_from(mirror.version()));
  EXPECT_EQ(read("d"), "?");
  EXPECT_EQ(mirror.bytes(), 0);
}

TEST_F(MirrorTest, ALeafThatReachesBeyondTheRangeIsNotTaken) {
  take(feed.update_from(0, routing::leaf_of({"a", "m"})));
  take(feed.update_from(0, routing::leaf_of({"m", ""})));
  EXPECT_EQ(mirror.leaf_count(), 0);
}

// The long key in the middle would become a fence of the half that has all the large values.
TEST_F(MirrorTest, ALeafThatIsTooLargeToSplitIsDropped) {
  const std::string middle = "k" + std::string(kMaxKeyBytes - 1, 'k');
  const std::string value(15'000, 'v');
  const std::vector<tree::Row> rows = {{"d", ""},    {"e", ""},    {"f", ""},    {"g", ""},
                                       {middle, ""}, {"m", value}, {"n", value}, {"o", value}};
  const tree::NodeRef leaf = tree::Node::lone_leaf({"c", "t"}, rows);
  take(feed.update_from(0, leaf));
  const std::string larger(value.size() + 1000, 'v');
  for (const char* key : {"m", "n", "o"}) feed.add({tree::RowChange::Kind::kPut, {key, larger}});
  const std::string last(tree::kMaxNodeBytes - leaf->size() - 3100, 'v');
  ASSERT_LE(last.size(), kMaxValueBytes);
  feed.add({tree::RowChange::Kind::kPut, {"p", last}});
  take(feed.update_from(0));
  EXPECT_EQ(read("p"), "?");
  EXPECT_EQ(mirror.bytes(), 0);
}

// The home's leaves have any fences, and its updates overlap and arrive in any order.
TEST_F(MirrorTest, AlwaysHoldsTheRowsOfItsVersion) {
  Random random(1);
  const auto some_key = [&] { return fmt::format("k{:03}", random.below(300)); };
  std::map<uint64_t, Rows> versions;
  Rows rows;
  std::vector<pb::Update> on_their_way;
  size_t compared = 0;
  for (int step = 0; step < 600; step++) {
    for (size_t changes = random.below(6); changes > 0; changes--) {
      const std::string key = some_key();
      if (random.chance(0.3)) {
        rows.erase(key);
        feed.erase(key);
      } else {
        rows[key] = std::string(random.below(400), static_cast<char>('a' + step % 26));
        feed.add({tree::RowChange::Kind::kPut, {key, rows[key]}});
      }
    }
    versions[feed.changes.size()] = rows;

    const auto [low, high] = std::minmax({some_key(), some_key()});
    std::vector<tree::Row> within;
    for (auto row = rows.lower_bound(low); row != rows.lower_bound(high); ++row) {
      within.push_back({row->first, row->second});
    }
    const bool sends_leaf = low < high && random.chance(0.05);
    on_their_way.push_back(
        feed.update_from(mirror.version(), sends_leaf ? tree::Node::lone_leaf({low, high}, within)
                                                      : tree::NodeRef()));
    while (!on_their_way.empty() && random.chance(0.6)) {
      std::swap(on_their_way[random.below(on_their_way.size())], on_their_way.back());
      take(on_their_way.back());
      on_their_way.pop_back();
    }

    for (int reads = 0; reads < 20; reads++) {
      const std::string key = some_key();
      if (read(key) == "?") continue;
      const Rows& expected = versions.at(mirror.version());
      ASSERT_EQ(read(key), expected.contains(key) ? expected.at(key) : "-") << step;
      compared++;
    }
  }
  EXPECT_GT(compared, 3000);
}

}  // namespace
}  // namespace roamtree::walk

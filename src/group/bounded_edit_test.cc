// No entry of a log may take much memory or time to apply, whatever its keys.
#include <fmt/format.h>
#include <malloc.h>

#include "group/testing.h"

namespace roamtree::group {
namespace {

constexpr size_t kMiB = 1 << 20;

// An edit reads nodes all the while, so this sees about the most memory that it holds. Under a
// sanitizer the allocator reports nothing.
class WatchedNodes : public tree::MemoryNodes {
 public:
  const tree::Node* get(NodeId id) override {
    if (is_watching_) most_ = std::max(most_, allocated());
    return MemoryNodes::get(id);
  }
  void watch() {
    is_watching_ = true;
    most_ = before_ = allocated();
  }
  size_t growth() const { return most_ - before_; }

 private:
  static size_t allocated() { return mallinfo2().uordblks; }

  bool is_watching_ = false;
  size_t before_ = 0;
  size_t most_ = 0;
};

class BoundedEdit : public ::testing::Test {
 protected:
  void begin(FeatureLevel level, uint32_t node_bytes = tree::kDefaultNodeLimitBytes) {
    pb::Command command;
    command.set_feature_level(raw(level));
    apply(command);
    command.mutable_begin()->set_node_bytes(node_bytes);
    command.mutable_begin()->set_retention_ms(kRetentionMs);
    apply(command);
  }
  Effect apply(pb::Command command) {
    command.set_time_ms(clock_ms);
    Effect effect = group.apply(command).value();
    // Each node that is written takes a version.
    nodes_written = effect.changes.counters.next_version - nodes.counters().next_version;
    nodes.commit(effect.changes);
    return effect;
  }
  Effect write(const std::string& key, const pb::Write& write) {
    pb::Command command;
    command.mutable_write()->set_key(key);
    *command.mutable_write()->mutable_write() = write;
    return apply(command);
  }
  // Loads one chunk. Returns the key at which to go on.
  std::string load(std::span<const std::string> keys, const std::string& value = "") {
    std::string packed;
    tree::RowWriter writer(packed);
    for (const std::string& key : keys) writer.add({key, value});
    sequence++;
    return write(keys[0], session_write(pb::Write::LOAD, packed, sequence, sequence))
        .apply_result.result.value();
  }
  // Each of these records takes a leaf, and an inner node holds two or three.
  void record_ids_of_long_keys(uint64_t count) {
    Random random(1);
    for (uint64_t serial = 0; serial < count; serial++) {
      std::string key = fmt::format("{:08}", random.below(100'000'000));
      key.resize(kMaxKeyBytes);
      write(key, caller_write(pb::Write::DELETE, "", serial));
    }
    clock_ms += kRetentionMs;
  }
  void purge() {
    pb::Command command;
    command.mutable_purge();
    apply(command);
  }

  WatchedNodes nodes;
  Group group{kFirstGroup, nodes, ""};
  uint64_t clock_ms = kStartMs;
  uint64_t sequence = 0;
  uint64_t nodes_written = 0;
};

TEST_F(BoundedEdit, APurgeOfLongKeysTakesManyShortEntries) {
  begin(kBoundedEdits);
  record_ids_of_long_keys(500);
  for (int purges = 0; group.has_old_records(clock_ms); purges++) {
    ASSERT_LT(purges, 100);
    purge();
    ASSERT_LT(nodes_written, 2000);
  }
  EXPECT_EQ(nodes.size(), group.node_count());
}

// As in a log that an older program wrote, or that it shares.
TEST_F(BoundedEdit, AtAnOlderLevelAPurgeIsAsLongAsEverButKeepsNoReplacedNodes) {
  begin(kChangesInPlace);
  record_ids_of_long_keys(500);
  nodes.watch();
  purge();
  EXPECT_FALSE(group.has_old_records(clock_ms));
  EXPECT_LT(nodes.growth(), 10 * kMiB);
}

TEST_F(BoundedEdit, ALoadRewritesALeafOnceForManyRowsHoweverWellTheLeafIsCompressed) {
  begin(kBoundedEdits, tree::kMaxNodeBytes);
  std::vector<std::string> keys;
  for (int row = 0; row < 2000; row++) keys.push_back(fmt::format("{:x>1000}{:04}", "", row));
  EXPECT_EQ(load(std::span(keys).first(1000)), "");
  EXPECT_EQ(load(std::span(keys).last(1000)), "");
  EXPECT_LT(nodes_written, 20);
  EXPECT_EQ(group.rows(), keys.size());
}

TEST_F(BoundedEdit, ALoadThatIsScatteredOverManyLeavesSaysWhereToGoOn) {
  begin(kBoundedEdits);
  std::vector<std::string> keys;
  for (int row = 0; row < 4000; row++) keys.push_back(fmt::format("{:04}", row));
  for (size_t row = 0; row < keys.size(); row += 100) {
    ASSERT_EQ(load(std::span(keys).subspan(row, 100), std::string(3500, 'v')), "");
  }

  for (std::string& key : keys) key += "+";
  const std::string next = load(keys);
  const auto stored = static_cast<size_t>(std::ranges::find(keys, next) - keys.begin());
  ASSERT_GT(stored, 0);
  ASSERT_LT(stored, keys.size());
  EXPECT_EQ(group.rows(), keys.size() + stored);
  for (std::string from = next; !from.empty();) {
    from = load({std::ranges::find(keys, from), keys.end()});
  }
  EXPECT_EQ(group.rows(), 2 * keys.size());
}

}  // namespace
}  // namespace roamtree::group

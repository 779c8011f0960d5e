// Real node stores that save their fingerprints. store/damage_test.cc damages such stores too.
#include <gtest/gtest.h>
#include <malloc.h>

#include <fstream>
#include <map>

#include "store/bytes.h"
#include "store/node_file.h"
#include "store/test_disks.h"

namespace roamtree::store {
namespace {

uint64_t bytes_read_by_this_thread() {
  std::string name;
  uint64_t bytes = 0;
  std::ifstream("/proc/thread-self/io") >> name >> bytes;
  return bytes;
}

class SavedFingerprints : public testing::Test {
 protected:
  SavedFingerprints() { rig.open(store); }

  // Twelve megabytes.
  void fill() {
    Changes changes;
    for (uint64_t id = 1; id <= 4000; ++id) {
      changes.written.emplace_back(NodeId{id}, make_node(id, 1, 3000));
    }
    last = rig.checkpoint(*store, changes).value;
  }
  Status scrub() {
    return rig.await<Result<ScrubStep>>([&](auto done) { store->scrub(SIZE_MAX, done); }).status;
  }
  // Whether a start reads this node, which shows in that it finds a wrong byte in it.
  bool start_reads_a_node() {
    const Path copy = rig.path / "copy";
    std::string bytes = contents_of(file);
    bytes[bytes.find(make_node(2000, 1, 3000)->bytes()) + 100] ^= 1;
    std::ofstream(copy) << bytes;
    NodeFile opened(copy, {});
    if (!opened.open().ok()) return true;
    const NodeId id{2000};
    EXPECT_FALSE(opened.read_at_once(id));
    EXPECT_EQ(opened.read({&id, 1}).status.code, Status::kDamaged);
    return false;
  }

  RealTestDisk rig;
  const Path file = rig.path / "nodes/1.lmdb";
  std::unique_ptr<NodeStore> store;
  Checkpoint last;
};

TEST_F(SavedFingerprints, TakeHardlyAnyMemory) {
  constexpr uint64_t kNodes = 50'000;
  rig.disk->save_fingerprints();
  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const auto bytes_when_opened_with = [&](uint64_t nodes) {
    Changes changes;
    for (uint64_t id = 1; id <= nodes; ++id) {
      changes.written.emplace_back(NodeId{id}, make_node(id, 1, 200));
    }
    EXPECT_TRUE(rig.checkpoint(*store, changes).status.ok());
    const Path copy = rig.path / "copy";
    std::ofstream(copy) << contents_of(file);
    const size_t before = heap_bytes();
    NodeFile opened(copy, {});
    EXPECT_TRUE(opened.open().ok());
    return heap_bytes() - before;
  };
  const size_t least = bytes_when_opened_with(1);
  // A fingerprint is 24 bytes.
  EXPECT_LT(bytes_when_opened_with(kNodes), least + 4 * kNodes);
}

TEST_F(SavedFingerprints, LetAStoreOpenWithoutReadingItsNodes) {
  rig.disk->save_fingerprints();
  fill();
  store.reset();
  const uint64_t before = bytes_read_by_this_thread();
  EXPECT_EQ(NodeFile(file, {}).open().value, last);
  EXPECT_LT(bytes_read_by_this_thread() - before, 64 << 10);
  EXPECT_FALSE(start_reads_a_node());
}

TEST_F(SavedFingerprints, AreAddedToAnIdleStoreOnceTheyAreAllowed) {
  fill();
  EXPECT_TRUE(scrub().ok());
  EXPECT_TRUE(start_reads_a_node());
  rig.disk->save_fingerprints();
  EXPECT_TRUE(scrub().ok());
  EXPECT_FALSE(start_reads_a_node());
  store.reset();
  rig.restart();
  EXPECT_EQ(rig.open(store).value, last);
  EXPECT_TRUE(rig.checkpoint(*store, {.freed = {NodeId{1}}}).ok());
  EXPECT_FALSE(start_reads_a_node());
}

TEST_F(SavedFingerprints, AreKeptInMemoryOnlyWithinTheirAllowance) {
  rig.disk->save_fingerprints();
  fill();
  store.reset();
  const auto bytes_read_for_all_nodes = [&](NodeFile& opened) {
    const uint64_t before = bytes_read_by_this_thread();
    for (uint64_t id = 1; id <= 4000; ++id) {
      const NodeId node{id};
      if (!opened.read_at_once(node)) return uint64_t{0};
    }
    return bytes_read_by_this_thread() - before;
  };
  for (const size_t allowed : {0, 40 << 10, 1 << 20}) {
    const auto allowance = std::make_shared<Allowance>(allowed);
    {
      NodeFile opened(file, {}, nullptr, {.fingerprints = allowance});
      ASSERT_TRUE(opened.open().ok());
      if (bytes_read_for_all_nodes(opened) == 0) GTEST_SKIP() << "No reads that never wait.";
      const bool reads_only_nodes = bytes_read_for_all_nodes(opened) < last.node_bytes + 4096;
      EXPECT_EQ(reads_only_nodes, allowed == 1 << 20);
      EXPECT_LE(allowance->used_bytes(), allowed);
      EXPECT_EQ(allowance->used_bytes() > 0, allowed > 0);
    }
    EXPECT_EQ(allowance->used_bytes(), 0);
  }
}

TEST_F(SavedFingerprints, ThatAreKeptFollowEachCommitAndAreCountedOnce) {
  rig.disk->save_fingerprints();
  fill();
  const size_t kept = rig.disk->kept_fingerprint_bytes();
  EXPECT_GE(kept, 4000 * sizeof(FingerprintTable::Entry));
  const NodeId id{2000};
  for (uint64_t version = 2; version < 6; ++version) {
    const tree::NodeRef newer = make_node(2000, version, 3000);
    ASSERT_TRUE(rig.checkpoint(*store, {.written = {{id, newer}}}).ok());
    const tree::NodeRef at_once = store->read_at_once(id);
    EXPECT_TRUE(!at_once || at_once->bytes() == newer->bytes());
    EXPECT_EQ(rig.read(*store, {id}).value.at(0)->bytes(), newer->bytes());
  }
  EXPECT_EQ(rig.disk->kept_fingerprint_bytes(), kept);
}

TEST_F(SavedFingerprints, ThatAreKeptHideNoDamageFromTheScrub) {
  rig.disk->save_fingerprints();
  fill();
  std::string saved;
  put(saved, Fingerprint::of(NodeId{2000}, make_node(2000, 1, 3000)->bytes()).checksum);
  std::string bytes = contents_of(file);
  bytes[bytes.find(saved)] ^= 1;
  overwrite(file, bytes);
  EXPECT_EQ(scrub().code, Status::kDamaged);
}

TEST(KeptBuffers, StayWithinTheirAllowance) {
  const RealTestDisk rig;
  const auto allowance = std::make_shared<Allowance>(4 << 20);
  NodeFile file(rig.path / "store", {}, nullptr, {.buffers = allowance});
  ASSERT_TRUE(file.create(rig.path / "store").ok());
  const auto kept_after_commit_of = [&](uint64_t nodes) {
    Changes changes;
    for (uint64_t id = 1; id <= nodes; ++id) {
      changes.written.emplace_back(NodeId{id}, make_node(id, nodes, 3000));
    }
    EXPECT_TRUE(file.commit(changes).ok());
    return allowance->used_bytes() / tree::kPageBytes;
  };
  EXPECT_EQ(kept_after_commit_of(1000), 1000);
  EXPECT_EQ(kept_after_commit_of(500), 1000);
  EXPECT_EQ(kept_after_commit_of(2000), 0);
  EXPECT_EQ(kept_after_commit_of(500), 500);
}

TEST_F(SavedFingerprints, NeverVouchForAnOldNodeByBeingAsOld) {
  rig.disk->save_fingerprints();
  fill();
  const NodeId id{2000};
  const tree::NodeRef older = make_node(2000, 1, 3000);
  const tree::NodeRef newer = make_node(2000, 2, 3000);
  ASSERT_TRUE(rig.checkpoint(*store, {.written = {{id, newer}}}).ok());
  std::string bytes = contents_of(file);
  bytes.replace(bytes.find(newer->bytes()), older->bytes().size(), older->bytes());
  const auto saved_checksum = [&](const tree::NodeRef& node) {
    std::string saved;
    put(saved, Fingerprint::of(id, node->bytes()).checksum);
    return saved;
  };
  bytes.replace(bytes.find(saved_checksum(newer)), sizeof(uint64_t), saved_checksum(older));
  store.reset();
  overwrite(file, bytes);
  ASSERT_TRUE(rig.open(store).ok());
  EXPECT_FALSE(store->read_at_once(id));
  EXPECT_EQ(rig.read(*store, {id}).status.code, Status::kDamaged);
}

TEST_F(SavedFingerprints, FollowAStoreThatGrowsAndShrinksToNothing) {
  constexpr uint64_t kIds = 2000;
  rig.disk->save_fingerprints();
  Random random(1);
  std::map<NodeId, tree::NodeRef> expected;
  std::vector<NodeId> ids;
  for (uint64_t id = 1; id <= kIds; ++id) ids.push_back(NodeId{id});
  for (uint64_t version = 1; version <= 60; ++version) {
    Changes changes;
    const bool grows = version % 20 < 10;
    const uint64_t first = random.below(kIds);
    const auto draw = [&] { return 1 + (first + random.below(kIds / 2)) % kIds; };
    for (int i = 0; i < (grows ? 300 : 3); ++i) {
      const uint64_t id = draw();
      changes.written.emplace_back(NodeId{id}, make_node(id, version, random.below(6000)));
    }
    for (int i = 0; i < (grows ? 3 : 1000); ++i) changes.freed.push_back(NodeId{draw()});
    if (version == 39) changes.freed = ids;
    for (const auto& [id, node] : changes.written) expected[id] = node;
    for (const NodeId id : changes.freed) expected.erase(id);
    last = rig.checkpoint(*store, changes).value;
    ASSERT_EQ(last.node_count, expected.size());

    store.reset();
    ASSERT_EQ(rig.open(store).value, last);
    ASSERT_EQ(scrub().sentence, "");
    const auto [status, nodes] = rig.read(*store, ids);
    ASSERT_EQ(status.sentence, "");
    for (size_t i = 0; i < ids.size(); ++i) {
      ASSERT_EQ(static_cast<bool>(nodes[i]), expected.contains(ids[i]));
      ASSERT_TRUE(!nodes[i] || nodes[i]->bytes() == expected[ids[i]]->bytes());
    }
  }
}

}  // namespace
}  // namespace roamtree::store

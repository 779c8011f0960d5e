// What is particular to page files. The tests in the folder above run on them too.
#include "store/pages/page_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <map>
#include <thread>

#include "store/bytes.h"
#include "store/copy_stream.h"
#include "store/pages/salvage.h"
#include "store/test_disks.h"

namespace roamtree::store::pages {
namespace {

uint64_t io_of_this_thread(std::string_view counter) {
  std::ifstream counters("/proc/thread-self/io");
  std::string name;
  uint64_t value = 0;
  while (counters >> name >> value && name != counter) continue;
  return value;
}

class PageFileTest : public testing::Test {
 protected:
  PageFileTest() {
    EXPECT_TRUE(file->create(path).ok());
    EXPECT_TRUE(file->commit({}).ok());
  }

  Result<Checkpoint> commit(const Changes& changes) {
    Result<Checkpoint> committed = file->commit_if_room(changes, true);
    if (!committed.ok()) return committed;
    for (const auto& [id, node] : changes.written) model[id] = node;
    for (const NodeId id : changes.freed) model.erase(id);
    last = committed.value;
    return committed;
  }
  void fill(uint64_t count, size_t bytes = 3900) {
    Changes changes;
    for (uint64_t id = 1; id <= count; ++id) {
      changes.written.emplace_back(NodeId{id}, make_node(id, 1, bytes));
    }
    ASSERT_TRUE(commit(changes).ok());
  }
  Changes scattered(size_t count, uint64_t among, size_t bytes = 3900) {
    Changes changes{.blob = std::to_string(++version)};
    for (size_t i = 0; i < count; ++i) {
      const uint64_t id = 1 + random.below(among);
      changes.written.emplace_back(NodeId{id}, make_node(id, version, bytes));
    }
    return changes;
  }
  void reopen(const Allowances& allowances = {}) {
    file = std::make_shared<PageFile>(path, DirectorySettings{}, allowances);
    const Result<Checkpoint> opened = file->open();
    ASSERT_EQ(opened.status.sentence, "");
    ASSERT_EQ(opened.value, last);
  }
  void expect_model(uint64_t highest) {
    std::vector<NodeId> ids;
    for (uint64_t id = 1; id <= highest; ++id) ids.push_back(NodeId{id});
    const auto [status, nodes] = file->read(ids);
    ASSERT_EQ(status.sentence, "");
    for (size_t i = 0; i < ids.size(); ++i) {
      ASSERT_EQ(static_cast<bool>(nodes[i]), model.contains(ids[i])) << i;
      ASSERT_TRUE(!nodes[i] || nodes[i]->bytes() == model[ids[i]]->bytes()) << i;
    }
    ASSERT_EQ(file->scrub(SIZE_MAX, true).status.sentence, "");
  }
  void release(bool is_short) {
    for (int step = 0; step < 10; ++step) ASSERT_TRUE(file->release_unused(is_short, true).ok());
  }

  const RealTestDisk rig{{},
                         std::filesystem::exists("/dev/shm") ? "/dev/shm/" : testing::TempDir()};
  const Path path = rig.path / "nodes/1.lmdb";
  std::shared_ptr<PageFile> file = std::make_shared<PageFile>(path, DirectorySettings{});
  std::map<NodeId, tree::NodeRef> model;
  Checkpoint last;
  Random random{1};
  uint64_t version = 1;
};

TEST_F(PageFileTest, AgreesWithAMapThroughCleaningReleasesAndRestarts) {
  constexpr uint64_t kIds = 3000;
  std::vector<size_t> sizes = {0, 100, 1300, 2000, 3900, 9000, 60'000};
  for (int round = 0; round < 300; ++round) {
    const size_t bytes = random.pick(sizes);
    Changes changes = scattered(random.below(bytes > 9000 ? 20 : 400), kIds, bytes);
    changes.blob.resize(random.below(20'000));
    for (uint64_t count = random.below(round % 50 == 49 ? 4 * kIds : 30); count > 0; --count) {
      changes.freed.push_back(NodeId{1 + random.below(kIds)});
    }
    ASSERT_EQ(commit(changes).status.sentence, "");
    ASSERT_EQ(last.node_count, model.size());
    if (random.chance(0.1)) release(random.chance(0.5));
    if (random.chance(0.2)) reopen();
    if (random.chance(0.2)) expect_model(kIds);
    ASSERT_FALSE(HasFailure()) << round;
  }
}

TEST_F(PageFileTest, ScatteredChangesTakeBoundedRoomAndLessThanTwoPagesEach) {
  constexpr uint64_t kNodes = 5000;
  constexpr uint64_t kRounds = 100;
  constexpr uint64_t kChanges = 250;
  fill(kNodes);
  // Less dead room is allowed on a disk that is nearly full.
  const Space space = space_at(path);
  if (space.free_bytes < space.reserve_bytes() + (200 << 20)) GTEST_SKIP() << "Too little room.";
  const uint64_t before = io_of_this_thread("wchar:");
  for (uint64_t round = 0; round < kRounds; ++round) commit(scattered(kChanges, kNodes));
  EXPECT_LT(io_of_this_thread("wchar:") - before, 2 * kRounds * kChanges * kPageBytes);
  EXPECT_LT(file_size(path), kNodes * kPageBytes * 7 / 4);
  expect_model(kNodes);

  release(/*is_short=*/true);
  EXPECT_LT(file->file().stored_bytes(), kNodes * kPageBytes * 102 / 100);
  reopen();
  expect_model(kNodes);
}

TEST_F(PageFileTest, SmallCommitsOfSmallNodesDoNotEachKeepAPage) {
  for (uint64_t id = 1; id <= 3000; ++id) {
    ASSERT_TRUE(commit({.written = {{NodeId{id}, make_node(id, 1, 100)}}}).ok());
  }
  EXPECT_LT(file_size(path), 8 * kSegmentBytes);
  expect_model(3000);
}

TEST_F(PageFileTest, OpensWithoutReadingItsNodesOrKeepingItsTable) {
  constexpr uint64_t kNodes = 50'000;
  fill(kNodes, 200);
  file.reset();
  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t heap_before = heap_bytes();
  const uint64_t read_before = io_of_this_thread("rchar:");
  const auto maps = std::make_shared<Allowance>(SIZE_MAX);
  reopen({.maps = maps});
  EXPECT_FALSE(file->was_read_whole_at_open());
  EXPECT_LT(io_of_this_thread("rchar:") - read_before, 64 << 10);
  EXPECT_LT(heap_bytes() - heap_before, 4 * kNodes);
  EXPECT_GT(maps->used_bytes(), 0);
  file.reset();
  EXPECT_EQ(maps->used_bytes(), 0);
}

TEST_F(PageFileTest, KeepsBlocksOfItsTableOnlyWithinTheAllowance) {
  fill(4000);
  for (const size_t allowed : {0, 40 << 10, 1 << 20}) {
    const auto allowance = std::make_shared<Allowance>(allowed);
    reopen({.fingerprints = allowance});
    for (int round = 0; round < 5; ++round) commit(scattered(100, 4000));
    expect_model(4000);
    EXPECT_EQ(allowance->used_bytes(), std::min<size_t>(allowed, 24 * kPageBytes));
    file.reset();
    EXPECT_EQ(allowance->used_bytes(), 0);
  }
}

TEST_F(PageFileTest, AScrubTakesFewReadsHoweverScatteredTheNodesAre) {
  constexpr uint64_t kNodes = 5000;
  fill(kNodes);
  for (int round = 0; round < 40; ++round) commit(scattered(250, kNodes));
  const uint64_t before = io_of_this_thread("syscr:");
  const ScrubStep step = file->scrub(SIZE_MAX, true).value;
  EXPECT_LT(io_of_this_thread("syscr:") - before, 30);
  EXPECT_TRUE(step.ends_pass);
  EXPECT_GE(step.bytes_checked, last.node_bytes);
  EXPECT_LE(step.bytes_read, file_size(path));
}

TEST_F(PageFileTest, ReadsThatRaceTheReuseOfTheirPagesGetOneWholeCheckpoint) {
  constexpr uint64_t kNodes = 100;
  fill(kNodes);
  std::vector<NodeId> ids;
  for (const auto& [id, node] : model) ids.push_back(id);
  std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto [status, nodes] = file->read(ids);
      ASSERT_EQ(status.sentence, "");
      ASSERT_EQ(nodes.front()->version(), nodes.back()->version());
    }
  });
  for (version = 2; version < 1000; ++version) {
    Changes changes;
    for (const NodeId id : ids) changes.written.emplace_back(id, make_node(raw(id), version));
    ASSERT_TRUE(file->commit(changes).ok());
    if (version % 10 == 0) file->release_unused(/*is_short=*/true, true);
  }
}

TEST_F(PageFileTest, ACopyOutlastsCleaningAndReleases) {
  constexpr uint64_t kNodes = 2000;
  fill(kNodes);
  const std::shared_ptr<CheckpointFile::Copy> copy = file->begin_copy().value;
  CopyDecoder decoder;
  for (bool has_ended = false; !has_ended;) {
    ASSERT_TRUE(commit(scattered(300, kNodes)).ok());
    file->release_unused(/*is_short=*/true, true);
    const auto [status, chunk] = copy->next(200'000);
    ASSERT_EQ(status.sentence, "");
    ASSERT_TRUE(decoder.add(chunk.bytes).ok());
    has_ended = chunk.last;
  }
  EXPECT_EQ(decoder.finish().value, copy->checkpoint());
}

TEST_F(PageFileTest, ACommitThatNeedsACopysRoomTakesIt) {
  fill(500);
  const std::shared_ptr<CheckpointFile::Copy> copy = file->begin_copy().value;
  version++;
  const auto rewrite = [&] {
    Changes changes;
    for (uint64_t id = 1; id <= 400; ++id) {
      changes.written.emplace_back(NodeId{id}, make_node(id, version, 3900));
    }
    version++;
    return commit(changes).status;
  };
  ASSERT_TRUE(rewrite().ok());
  const FileSizeLimit limit(file_size(path) + 2 * kSegmentBytes);
  ASSERT_TRUE(rewrite().ok());
  EXPECT_EQ(copy->next(SIZE_MAX).status.code, Status::kAbandoned);
  expect_model(500);
}

TEST_F(PageFileTest, OverwritesGoOnInAFileThatCannotGrow) {
  fill(2000);
  for (int round = 0; round < 50; ++round) commit(scattered(100, 2000));
  const FileSizeLimit limit(file_size(path));
  for (int round = 0; round < 200; ++round) {
    ASSERT_EQ(commit(scattered(50, 2000)).status.sentence, "") << round;
  }
  expect_model(2000);
}

// Freed nodes still lie in the file, and only the map of segments tells them from the live ones.
TEST_F(PageFileTest, ASalvageNeedsNoneOfTheTable) {
  constexpr uint64_t kNodes = 1000;
  fill(kNodes);
  for (int round = 0; round < 20; ++round) {
    Changes changes = scattered(50, kNodes, round % 2 == 0 ? 3900 : 300);
    for (int i = 0; i < 10; ++i) changes.freed.push_back(NodeId{1 + random.below(kNodes)});
    commit(changes);
  }
  std::string bytes = contents_of(path);
  visit_all_items(file->file(), [&](const Item& item) {
    if (item.kind == Kind::kTableBlock) bytes[item.place.offset() + kItemHeaderBytes] ^= 1;
  });
  overwrite(path, bytes);
  const std::optional<Remains> remains = salvage(file->file(), /*may_search=*/true);
  ASSERT_TRUE(remains);
  EXPECT_EQ(remains->checkpoint, last);
  EXPECT_TRUE(remains->nodes_add_up);
}

TEST_F(PageFileTest, AValueThatLooksLikeAnItemIsNone) {
  std::string value(3 * kPageBytes, 'v');
  const auto node_with_value = [&] {
    const tree::Row rows[] = {{"a", value}};
    return tree::Node::lone_leaf({}, rows, NodeId{1}, 1);
  };
  // The first commit took two pages, and the next begins after them.
  const uint64_t node_at = (kMetaPages + 2) * kPageBytes + kItemHeaderBytes;
  const uint64_t value_at = node_at + node_with_value()->bytes().find(value);
  const uint64_t forged_at = (kMetaPages + 3) * kPageBytes;
  const uint32_t ordinal_of_node = 5;
  put_item(&value[forged_at - value_at],
           {Kind::kNode, Stamp{1}, Place(forged_at, ordinal_of_node, 6), "forged"});
  ASSERT_TRUE(commit({.written = {{NodeId{1}, node_with_value()}}}).ok());
  bool looks_like_one = false;
  visit_all_items(file->file(),
                  [&](const Item& item) { looks_like_one |= item.bytes == "forged"; });
  ASSERT_TRUE(looks_like_one);
  expect_model(1);
}

TEST_F(PageFileTest, ANewerFormatIsRefusedAndIsNoDamage) {
  std::string bytes = contents_of(path);
  std::string meta = bytes.substr(0, 8);
  put_sized(meta, seal("later", kVersionOfPageFiles + 1));
  overwrite(path, bytes.replace(kPageBytes, meta.size(), meta));
  EXPECT_EQ(PageFile(path, {}).open().status.code, Status::kFatal);
}

}  // namespace
}  // namespace roamtree::store::pages

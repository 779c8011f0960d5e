// Real files: what the quarantine keeps, what can be read of it, and what a scrub finds.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <atomic>
#include <thread>

#include "store/bytes.h"
#include "store/file.h"
#include "store/lmdb_access.h"
#include "store/lmdb_audit.h"
#include "store/lmdb_layout.h"
#include "store/test_disks.h"

namespace roamtree::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kPageBytes = 4096;
constexpr QuarantineId kId{kFirstGroup, 0};
constexpr uint64_t kNodes = 300;

// Makes a store again, as a machine with pages of another size would have made it.
void give_pages_of(uint32_t page_bytes, const Path& path) {
  std::map<std::string, std::string> entries;
  lmdb::audit(File::open(path, O_RDONLY).value,
              [&](std::string_view key, std::string_view value) { entries.emplace(key, value); });
  auto meta = tree::load<lmdb::Meta>(contents_of(path).data());
  meta.free = {.page_bytes = page_bytes, .flags = meta.free.flags, .root = lmdb::kNoPage};
  meta.main = {.root = lmdb::kNoPage};
  meta.last_page = lmdb::kMetaPages - 1;
  meta.transaction = 0;
  std::string bytes;
  for (meta.header.number = 0; meta.header.number < lmdb::kMetaPages; meta.header.number++) {
    put(bytes, meta);
    bytes.resize((meta.header.number + 1) * page_bytes);
  }
  overwrite(path, bytes);
  Lmdb lmdb;
  ASSERT_EQ(lmdb.open(path, /*map_bytes=*/1 << 20), 0);
  Transaction transaction(lmdb, Transaction::kWrite);
  for (const auto& [key, value] : entries) transaction.put(key, value);
  transaction.commit();
  ASSERT_EQ(transaction.error(), 0);
}

// LMDB's tree has a branch and several leaves, and its free pages hold old versions of nodes.
class DamagedFileTest : public testing::Test {
 protected:
  explicit DamagedFileTest(const std::string& parent = "/dev/shm/",
                           uint32_t page_bytes = kPageBytes, Format format = Format::kLmdb)
      : rig({.least_bytes_to_save_fingerprints = 0},
            std::filesystem::exists(parent) ? parent : testing::TempDir()) {
    if (format != Format::kPages) {
      rig.open(store);
      store.reset();
      give_pages_of(page_bytes, file);
    }
    rig.use(format);
    rig.open(store);
    for (uint64_t version = 1; version <= 4; ++version) {
      Changes changes{.blob = "blob " + std::to_string(version)};
      for (uint64_t id = 1; id <= kNodes; ++id) {
        if (version > 1 && id % 5 != version) continue;
        nodes[NodeId{id}] = make_node(id, version, id == 30 ? 9000 : id % 8 == 0 ? 150 : 3000);
        changes.written.emplace_back(NodeId{id}, nodes[NodeId{id}]);
      }
      last = rig.checkpoint(*store, changes).value;
    }
    good = contents_of(file);
  }

  Quarantine& quarantine() { return rig.disk->quarantine(); }
  void set_aside() {
    store.reset();
    ASSERT_TRUE(rig.await<Status>([&](auto done) { quarantine().add(kId, "note", done); }).ok());
  }
  Status run(const std::function<Status()>& work) {
    return rig.await<Status>([&](auto done) { quarantine().run(kFirstGroup, work, done); });
  }

  // How many nodes the quarantined store has lost. It must give no old version of any.
  size_t count_lost(const DamagedStore& damaged) {
    size_t lost = 0;
    for (const auto& [id, node] : nodes) {
      const tree::NodeRef found = damaged.read(id);
      if (!found) ++lost;
      EXPECT_TRUE(!found || found->bytes() == node->bytes()) << "node " << raw(id);
    }
    return lost;
  }

  Status scrub_one_pass() {
    while (true) {
      auto step = rig.await<Result<ScrubStep>>([&](auto done) { store->scrub(100'000, done); });
      if (!step.ok() || step.value.ends_pass) return step.status;
    }
  }

  RealTestDisk rig;
  const Path file = rig.path / "nodes/1.lmdb";
  const Path quarantined = rig.path / "quarantine/1-0.lmdb";
  std::unique_ptr<NodeStore> store;
  std::map<NodeId, tree::NodeRef> nodes;
  Checkpoint last;
  std::string good;
};

class EitherFileTest : public DamagedFileTest, public testing::WithParamInterface<Format> {
 protected:
  EitherFileTest() : DamagedFileTest("/dev/shm/", kPageBytes, GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Store, EitherFileTest,
                         testing::Values(Format::kPages, Format::kLmdb,
                                         Format::kLmdbWithFingerprints));

TEST_P(EitherFileTest, TheQuarantineKeepsAStoreUntilItIsRemoved) {
  set_aside();
  rig.restart();
  EXPECT_THAT(quarantine().list().value, ElementsAre(kId));
  EXPECT_EQ(rig.open(store).value, Checkpoint{});
  EXPECT_EQ(contents_of(quarantined), good);
  const auto remove = [&](Quarantine::Fate fate) {
    return rig.await<Status>([&](auto done) { quarantine().remove(kId, fate, done); });
  };
  ASSERT_TRUE(remove(Quarantine::Fate::kLeaveToOperator).ok());
  for (const auto fate : {Quarantine::Fate::kLeaveToOperator, Quarantine::Fate::kDelete}) {
    rig.open(store);
    set_aside();
    ASSERT_TRUE(remove(fate).ok());
  }
  EXPECT_EQ(contents_of(rig.path / "orphans/1-0.lmdb"), good);
  EXPECT_TRUE(exists(rig.path / "orphans/1-1.entries"));
  EXPECT_TRUE(is_empty(rig.path / "quarantine"));
  EXPECT_THAT(quarantine().list().value, IsEmpty());
}

// A rescue reads all groups' copies on a strand of its own.
TEST_F(DamagedFileTest, ACopyThatIsBeingMovedIsNeverSeenWithoutItsStore) {
  std::atomic<int> halves = 0;
  store.reset();
  const auto look_during = [&](const auto& move) {
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (exists(quarantined)) continue;
        const std::unique_ptr<DamagedStore> copy = quarantine().open(kId);
        if (copy->note == "note" && !copy->checkpoint) ++halves;
      }
    });
    EXPECT_TRUE(rig.await<Status>(move).ok());
  };
  for (int round = 0; round < 200; ++round) {
    look_during([&](auto done) { quarantine().add(kId, "note", done); });
    look_during(
        [&](auto done) { quarantine().remove(kId, Quarantine::Fate::kLeaveToOperator, done); });
    rename(rig.path / "orphans/1-0.lmdb", file);
    remove(rig.path / "orphans/1-0.entries");
  }
  EXPECT_EQ(halves, 0);
}

TEST_F(DamagedFileTest, AMoveToOrphansThatWasCutShortIsFinishedAtTheNextStart) {
  create_directory(rig.path / "orphans");
  for (const bool has_note_moved : {false, true}) {
    set_aside();
    rename(quarantined, rig.path / "orphans/1-5.from-0");
    if (has_note_moved)
      rename(rig.path / "quarantine/1-0.entries", rig.path / "orphans/1-5.entries");
    rig.restart();
    EXPECT_THAT(quarantine().list().value, IsEmpty());
    const std::unique_ptr<DamagedStore> orphan = quarantine().open_orphan({kFirstGroup, 5});
    EXPECT_EQ(orphan->note, "note");
    ASSERT_EQ(orphan->checkpoint, last);
    rename(rig.path / "orphans/1-5.lmdb", file);
    remove(rig.path / "orphans/1-5.entries");
  }
}

TEST_F(DamagedFileTest, ACopyInOrphansKeepsTheHolesOfItsStore) {
  store.reset();
  const uint64_t hole_bytes = 8 << 20;
  const File original = File::open(file, O_RDWR).value;
  ASSERT_TRUE(original.write(good.size() + hole_bytes, std::string(3 << 19, 'x')).ok());
  ASSERT_TRUE(original.truncate(good.size() + 2 * hole_bytes).ok());
  ASSERT_TRUE(run([&] { return quarantine().add_orphan(kId, "note", nullptr); }).ok());
  const Path orphan = rig.path / "orphans/1-0.lmdb";
  EXPECT_TRUE(contents_of(orphan) == contents_of(file));
  EXPECT_LT(File::open(orphan, O_RDONLY).value.stored_bytes(), good.size() + hole_bytes);
}

// A release before 0.9.0 gave the store its last name first.
TEST_F(DamagedFileTest, AStoreThatAnEarlierReleasePartedFromItsNoteIsReadWithIt) {
  create_directory(rig.path / "orphans");
  set_aside();
  rename(quarantined, rig.path / "orphans/1-0.lmdb");
  rig.restart();
  const Result<std::vector<QuarantineId>> listed = quarantine().list_orphans();
  ASSERT_TRUE(listed.ok());
  EXPECT_THAT(listed.value, ElementsAre(kId));
  EXPECT_EQ(quarantine().open_orphan(kId)->checkpoint, last);
  EXPECT_EQ(quarantine().open_orphan(kId)->note, "note");

  rename(rig.path / "quarantine/1-0.entries", rig.path / "orphans/1-1.entries");
  std::ofstream(rig.path / "orphans/2-0.entries").close();
  EXPECT_EQ(quarantine().open_orphan(kId)->note, "note");
}

TEST_F(DamagedFileTest, APartedStoreComesWithEveryNoteThatMayBeItsOwn) {
  create_directory(rig.path / "orphans");
  set_aside();
  rename(quarantined, rig.path / "orphans/1-0.lmdb");
  const auto add_note = [&](auto done) { quarantine().add_note({kFirstGroup, 1}, "other", done); };
  ASSERT_TRUE(rig.await<Status>(add_note).ok());
  const std::unique_ptr<DamagedStore> orphan = quarantine().open_orphan(kId);
  EXPECT_EQ(orphan->checkpoint, last);
  EXPECT_EQ(orphan->note, "");
  EXPECT_THAT(orphan->possible_notes, ElementsAre("note", "other"));
}

TEST_F(DamagedFileTest, ACopyThatIsBeingWrittenToOrphansIsNotListed) {
  create_directory(rig.path / "orphans");
  copy_file(file, rig.path / "orphans/1-2147483648.lmdb");
  EXPECT_THAT(quarantine().list_orphans().value, IsEmpty());
}

TEST_P(EitherFileTest, WhatIsReadOfAStoreCanBeWrittenAsAnother) {
  set_aside();
  const auto rewrite = [&] {
    const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
    EXPECT_EQ(damaged->note, "note");
    const auto read = [&](NodeId id) { return damaged->read(id); };
    return quarantine().write_store(kFirstGroup, damaged->ids(), read, damaged->checkpoint->blob);
  };
  ASSERT_TRUE(run(rewrite).ok());
  EXPECT_EQ(rig.open(store).value, last);
}

// Unless the page held the only copy of the checkpoint's record.
TEST_P(EitherFileTest, ALostPageCostsOnlyTheNodesThatLieInIt) {
  set_aside();
  size_t fallbacks = 0;
  for (size_t at = 0; at < good.size(); at += kPageBytes) {
    SCOPED_TRACE(at / kPageBytes);
    const std::string bytes = std::string(good).replace(at, kPageBytes, kPageBytes, '\0');
    overwrite(quarantined, bytes);
    const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
    if (damaged->checkpoint != last) {
      EXPECT_EQ(damaged->checkpoint.value().blob, "blob 3");
      ++fallbacks;
      continue;
    }
    // A large node has pages to itself, and small ones lie in LMDB's leaves.
    const std::string_view page = std::string_view(good).substr(at, kPageBytes);
    const auto lies_in_page = [&](const auto& each) {
      return page.find(each.second->bytes()) != std::string_view::npos;
    };
    EXPECT_LE(count_lost(*damaged),
              std::max<size_t>(std::ranges::count_if(nodes, lies_in_page), 1));
  }
  EXPECT_EQ(fallbacks, GetParam() == Format::kPages ? 0 : 1);
}

TEST_P(EitherFileTest, LosingBothMetaPagesCostsNothing) {
  Random random(1);
  for (uint64_t version = 5; version < 40; ++version) {
    Changes changes{.blob = "blob " + std::to_string(version)};
    for (uint64_t count = 1 + random.below(kNodes); count > 0; --count) {
      const uint64_t id = 1 + random.below(kNodes);
      nodes[NodeId{id}] = make_node(id, version, random.below(9000));
      changes.written.emplace_back(NodeId{id}, nodes[NodeId{id}]);
    }
    last = rig.checkpoint(*store, changes).value;
    create_directory(quarantined.parent_path());
    std::ofstream(quarantined) << contents_of(file).replace(0, 2 * kPageBytes, 2 * kPageBytes, 0);
    const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
    ASSERT_TRUE(damaged->checkpoint == last) << version;
    ASSERT_EQ(count_lost(*damaged), 0) << version;
  }
}

TEST_P(EitherFileTest, LosingBothMetaPagesAndANodeCostsThatNode) {
  set_aside();
  std::string bytes = good;
  const std::string_view spoilt = nodes[NodeId{31}]->bytes();
  for (size_t at = bytes.find(spoilt); at != std::string::npos; at = bytes.find(spoilt)) {
    bytes[at + 100] ^= 1;
  }
  overwrite(quarantined, bytes.replace(0, 2 * kPageBytes, 2 * kPageBytes, 0));
  const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
  EXPECT_TRUE(damaged->checkpoint == last);
  EXPECT_EQ(count_lost(*damaged), 1);
  // Nothing is left that could confirm LMDB's guess. A page file has its chain of checksums.
  EXPECT_EQ(damaged->may_hold_old_nodes, GetParam() != Format::kPages);
}

// The file was made on a machine whose pages have the size that the parameter gives.
class PageSizeTest : public DamagedFileTest, public testing::WithParamInterface<uint32_t> {
 protected:
  PageSizeTest() : DamagedFileTest("/dev/shm/", GetParam()) {}
};

TEST_P(PageSizeTest, ASoundFileOpensWhole) {
  ASSERT_EQ(tree::load<lmdb::Meta>(good.data()).free.page_bytes, GetParam());
  EXPECT_EQ(rig.open(store).value, last);
  EXPECT_TRUE(scrub_one_pass().ok());
}

TEST_P(PageSizeTest, AWrongByteCostsOneNodeWithOrWithoutTheMetaPages) {
  set_aside();
  std::string bytes = good;
  const std::string_view spoilt = nodes[NodeId{31}]->bytes();
  for (size_t at = bytes.find(spoilt); at != std::string::npos; at = bytes.find(spoilt)) {
    bytes[at + 100] ^= 1;
  }
  for (const size_t zeroed : {size_t{0}, lmdb::kMetaPages * GetParam()}) {
    overwrite(quarantined, bytes.replace(0, zeroed, zeroed, 0));
    const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
    EXPECT_TRUE(damaged->checkpoint == last);
    EXPECT_EQ(count_lost(*damaged), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Bytes, PageSizeTest, testing::Values(4096, 8192, 16384, 32768));

// Each page in turn is as it was at some earlier time, as if the disk had dropped a write to it.
TEST_P(EitherFileTest, AnOldPageNeverPassesAnOldNodeOffAsSound) {
  rig.disk->keep_spare_records();
  std::vector<std::string> earlier;
  for (uint64_t version = 5; version < 11; ++version) {
    earlier.push_back(contents_of(file));
    Changes changes{.blob = "blob " + std::to_string(version)};
    for (uint64_t id = 1; id <= 24; ++id) {
      nodes[NodeId{id}] = make_node(id, version, id % 8 == 0 ? 150 : 3000);
      changes.written.emplace_back(NodeId{id}, nodes[NodeId{id}]);
    }
    last = rig.checkpoint(*store, changes).value;
  }
  good = contents_of(file);
  set_aside();
  int warnings = 0;
  for (const std::string& old : earlier) {
    for (size_t at = 2 * kPageBytes; at < old.size(); at += kPageBytes) {
      if (good.compare(at, kPageBytes, old, at, kPageBytes) == 0) continue;
      SCOPED_TRACE(at / kPageBytes);
      overwrite(quarantined, std::string(good).replace(at, kPageBytes, old, at, kPageBytes));
      const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
      warnings += damaged->may_hold_old_nodes;
      if (damaged->may_hold_old_nodes) continue;
      ASSERT_TRUE(damaged->checkpoint == last);
      count_lost(*damaged);
    }
  }
  // A page file knows each node's checksum, and so has nothing to warn of.
  EXPECT_EQ(warnings > 0, GetParam() != Format::kPages);
}

class SpareRecordTest : public EitherFileTest {
 protected:
  // The record has several pieces.
  SpareRecordTest() {
    rig.disk->keep_spare_records();
    last = rig.checkpoint(*store, {.blob = "blob 5" + std::string(10'000, 'b')}).value;
    good = contents_of(file);
  }
};
INSTANTIATE_TEST_SUITE_P(Store, SpareRecordTest, testing::Values(Format::kPages, Format::kLmdb));
using LmdbSpareRecordTest = SpareRecordTest;
INSTANTIATE_TEST_SUITE_P(Store, LmdbSpareRecordTest, testing::Values(Format::kLmdb));

TEST_P(SpareRecordTest, ABadBitInTheRecordCostsNoCheckpoint) {
  set_aside();
  int copies = 0;
  for (size_t at = 0; (at = good.find("blob 5", at + 1)) != std::string::npos; ++copies) {
    std::string bytes = good;
    bytes[at] ^= 1;
    overwrite(quarantined, bytes);
    EXPECT_TRUE(quarantine().open(kId)->checkpoint == last);
  }
  EXPECT_EQ(copies, 2);
}

TEST_P(SpareRecordTest, TheNodesOfACheckpointOutlastBothCopiesOfItsRecord) {
  const Checkpoint before = last;
  nodes[NodeId{1}] = make_node(1, 9);
  rig.checkpoint(*store, {.written = {*nodes.begin()}, .blob = "later"});
  set_aside();
  EXPECT_THAT(quarantine().open(kId)->unrecorded_ids(), IsEmpty());
  std::string bytes = contents_of(quarantined);
  for (size_t at = 0; (at = bytes.find("later", at)) != std::string::npos;) bytes[at] ^= 1;
  overwrite(quarantined, bytes);
  const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
  EXPECT_EQ(damaged->checkpoint, before);
  ASSERT_EQ(damaged->unrecorded_ids().size(), nodes.size());
  for (const auto& [id, node] : nodes) {
    EXPECT_EQ(damaged->read_unrecorded(id)->bytes(), node->bytes());
  }
}

TEST_P(SpareRecordTest, NoLostPageCostsTheCheckpoint) {
  set_aside();
  for (size_t at = 0; at < good.size(); at += kPageBytes) {
    SCOPED_TRACE(at / kPageBytes);
    overwrite(quarantined, std::string(good).replace(at, kPageBytes, kPageBytes, '\0'));
    const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
    ASSERT_TRUE(damaged->checkpoint == last);
    EXPECT_FALSE(damaged->may_hold_old_nodes);
    EXPECT_LT(count_lost(*damaged), 20);
  }
}

TEST_P(LmdbSpareRecordTest, AnOldPageOfTheIndexDoesNotBringAnOldRecordBack) {
  const auto page_of = [&](const std::string& bytes, const std::string& blob) {
    size_t page = 0;
    for (size_t at = 0; (at = bytes.find(blob, at + 1)) != std::string::npos;) {
      const size_t begin = at / kPageBytes * kPageBytes;
      if (tree::load<lmdb::PageHeader>(&bytes[begin]).kind == lmdb::Kind::kLeaf) page = begin;
    }
    return page;
  };
  rig.checkpoint(*store, {.blob = "earlier"});
  const std::string earlier = contents_of(file);
  nodes[NodeId{1}] = make_node(1, 9);
  last = rig.checkpoint(*store, {.written = {*nodes.begin()}, .blob = "later"}).value;
  set_aside();
  std::string bytes = contents_of(quarantined);
  bytes.replace(page_of(bytes, "later"), kPageBytes, earlier, page_of(earlier, "earlier"),
                kPageBytes);
  overwrite(quarantined, bytes);
  const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
  EXPECT_EQ(damaged->checkpoint, last);
  EXPECT_EQ(count_lost(*damaged), 0);
}

TEST_P(SpareRecordTest, DamageToEitherCopyIsFoundByAScrubAndByAStart) {
  ASSERT_EQ(rig.open(store).value, last);
  for (size_t at = 0; (at = good.find("blob 5", at + 1)) != std::string::npos;) {
    store.reset();
    rig.destroy();
    std::ofstream(file) << good;
    ASSERT_TRUE(rig.open(store).ok());
    ASSERT_TRUE(scrub_one_pass().ok());
    std::string bytes = good;
    bytes[at] ^= 1;
    overwrite(file, bytes);
    EXPECT_EQ(scrub_one_pass().code, Status::kDamaged);
    EXPECT_EQ(rig.open(store).status.code, Status::kDamaged);
  }
}

TEST_P(EitherFileTest, ABadByteInAFilesOwnStructureNeverGivesAnOldNode) {
  set_aside();
  Random random(1);
  std::vector<size_t> pages;
  for (size_t at = 0; at < good.size(); at += kPageBytes) {
    constexpr size_t kKindAt = 10;
    if (good[at + kKindAt] != 4) pages.push_back(at);
  }
  for (int trial = 0; trial < 600; ++trial) {
    const size_t at = random.pick(pages) +
                      (random.chance(0.6) ? random.below(152) : kPageBytes - 1 - random.below(200));
    SCOPED_TRACE(at);
    std::string bytes = good;
    bytes[at] = static_cast<char>(bytes[at] ^ 1 << random.below(8));
    overwrite(quarantined, bytes);
    const std::unique_ptr<DamagedStore> damaged = quarantine().open(kId);
    ASSERT_TRUE(damaged->checkpoint);
    if (damaged->checkpoint != last) continue;
    EXPECT_LT(count_lost(*damaged), 20);
  }
}

TEST_P(EitherFileTest, AScrubFindsABadByteInAnyNodeOrInTheRecord) {
  std::vector<std::string> targets = {last.blob};
  for (uint64_t id = 2; id <= kNodes; id += 14) targets.emplace_back(nodes[NodeId{id}]->bytes());
  for (const std::string& target : targets) {
    store.reset();
    rig.destroy();
    std::ofstream(file) << good;
    ASSERT_TRUE(rig.open(store).ok());
    ASSERT_TRUE(scrub_one_pass().ok());
    std::string bytes = good;
    for (size_t at = 0; (at = good.find(target, at + 1)) != std::string::npos;) {
      bytes[at + target.size() - 1] ^= 1;
    }
    overwrite(file, bytes);
    EXPECT_EQ(scrub_one_pass().code, Status::kDamaged);
  }
}

TEST_P(EitherFileTest, CheckpointsBetweenItsStepsNeverAlarmAScrub) {
  Random random(1);
  for (uint64_t version = 5; version < 300; ++version) {
    Changes changes{.blob = std::string(random.below(10'000), 'b')};
    for (int i = 0; i < 20; ++i) {
      const uint64_t id = 1 + random.below(2 * kNodes);
      changes.written.emplace_back(NodeId{id}, make_node(id, version, random.below(6000)));
      changes.freed.push_back(NodeId{1 + random.below(2 * kNodes)});
    }
    store->checkpoint(changes, [](const auto&) {});
    const auto step = rig.await<Result<ScrubStep>>([&](auto done) { store->scrub(50'000, done); });
    ASSERT_EQ(step.status.sentence, "");
  }
}

class FileOnDiskTest : public DamagedFileTest, public testing::WithParamInterface<Format> {
 protected:
  FileOnDiskTest() : DamagedFileTest(testing::TempDir(), kPageBytes, GetParam()) {}

  size_t cached_pages() const {
    const File opened = File::open(file, O_RDONLY).value;
    void* map = ::mmap(nullptr, good.size(), PROT_READ, MAP_SHARED, opened.descriptor(), 0);
    std::vector<unsigned char> resident(good.size() / kPageBytes);
    RT_CHECK(::mincore(map, good.size(), resident.data()) == 0);
    ::munmap(map, good.size());
    return std::ranges::count_if(resident, [](unsigned char page) { return (page & 1) != 0; });
  }
};
INSTANTIATE_TEST_SUITE_P(Store, FileOnDiskTest, testing::Values(Format::kPages, Format::kLmdb));

TEST_P(FileOnDiskTest, AScrubBringsNothingIntoThePageCache) {
  // Only pages that LMDB has not mapped can be dropped.
  ASSERT_TRUE(rig.open(store).ok());
  File::open(file, O_RDONLY).value.settle();
  const size_t before = cached_pages();
  if (before == good.size() / kPageBytes)
    GTEST_SKIP() << "This file system keeps its files in memory.";
  ASSERT_TRUE(scrub_one_pass().ok());
  EXPECT_LE(cached_pages(), before);
}

}  // namespace
}  // namespace roamtree::store

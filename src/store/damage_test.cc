// Real node stores whose files are damaged. Each must either say so, or serve exactly its last
// checkpoint; and none may crash.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/uio.h>

#include <csignal>

#include "store/crash_guard.h"
#include "store/file.h"
#include "store/pages/version.h"
#include "store/test_disks.h"

namespace roamtree::store {
namespace {

using testing::AnyOf;
using testing::EndsWith;

constexpr size_t kPageBytes = 4096;

// A store with a history, so that its file holds old versions of nodes, a free list, and a branch.
class Damage : public testing::TestWithParam<Format> {
 protected:
  Damage() {
    rig.use(GetParam());
    rig.open(store);
    for (uint64_t id = 1; id <= 60; ++id) ids.push_back(NodeId{id});
    for (uint64_t version = 1; version <= 5; ++version) {
      earlier = contents_of(file);
      last = rig.checkpoint(*store, changes(version)).value;
    }
    nodes = rig.read(*store, ids).value;
    good = contents_of(file);
  }

  Changes changes(uint64_t version) const {
    Changes changes{.blob = std::string(5000, 'b') + std::to_string(version)};
    for (const NodeId id : ids) {
      const size_t bytes = raw(id) == 30 ? 9000 : raw(id) % 10 == 0 ? 3000 : 150;
      changes.written.emplace_back(id, make_node(raw(id), version, bytes));
    }
    return changes;
  }

  Result<Checkpoint> open_as(std::string_view bytes) {
    store.reset();
    rig.destroy();
    std::ofstream(file) << bytes;
    return rig.open(store);
  }

  bool notices_in_reading() {
    for (size_t i = 0; i < ids.size(); ++i) {
      const tree::NodeRef node = store->read_at_once(ids[i]);
      EXPECT_TRUE(!node || node->bytes() == nodes[i]->bytes());
    }
    const auto [status, read] = rig.read(*store, ids);
    if (!status.ok()) return is_damage(status);
    for (size_t i = 0; i < ids.size(); ++i) EXPECT_EQ(read[i]->bytes(), nodes[i]->bytes());
    return false;
  }

  bool notices_in_scrubbing() {
    const auto step =
        rig.await<Result<ScrubStep>>([&](auto done) { store->scrub(SIZE_MAX, done); });
    return !step.ok() && is_damage(step.status);
  }

  // Whether the open store reports damage while it is read, copied and written.
  bool notices_in_use() {
    if (notices_in_reading()) return true;
    std::unique_ptr<CopyReader> reader;
    if (const auto begun = rig.begin_copy(*store, reader); !begun.ok()) {
      return is_damage(begun.status);
    }
    if (const auto chunks = rig.read_chunks(*reader); !chunks.ok()) return is_damage(chunks.status);
    const Result<Checkpoint> written = rig.checkpoint(*store, changes(6));
    return !written.ok() && is_damage(written.status);
  }

  // Whether a start on the file as `bytes` reports damage before its replica could count as sound,
  // with no help from reads. If not, the store must be as good as new.
  bool notices_at_open(std::string_view bytes) {
    const Result<Checkpoint> opened = open_as(bytes);
    if (!opened.ok()) return is_damage(opened.status);
    EXPECT_EQ(opened.value, last);
    EXPECT_TRUE(GetParam() != Format::kLmdb || store->was_read_whole_at_open());
    if (!store->was_read_whole_at_open() && notices_in_scrubbing()) {
      // The replica serves until the scrub gets that far, and no read may give wrong bytes.
      EXPECT_TRUE(open_as(bytes).ok());
      notices_in_reading();
      return true;
    }
    EXPECT_FALSE(notices_in_use());
    EXPECT_TRUE(rig.open(store).ok());
    return false;
  }

  static bool is_damage(const Status& status) {
    EXPECT_EQ(status.code, Status::kDamaged) << status.sentence;
    return true;
  }

  std::string flipped(size_t at, int bit) const {
    std::string bytes = good;
    bytes[at] = static_cast<char>(bytes[at] ^ 1 << bit);
    return bytes;
  }

  // Thousands of syncs would take minutes on some disks, and these tests are not about them.
  RealTestDisk rig{{.least_bytes_to_save_fingerprints = 0},
                   std::filesystem::exists("/dev/shm") ? "/dev/shm/" : testing::TempDir()};
  const std::filesystem::path file = rig.path / "nodes/1.lmdb";
  std::unique_ptr<NodeStore> store;
  std::vector<NodeId> ids;
  std::vector<tree::NodeRef> nodes;
  Checkpoint last;
  std::string good;
  std::string earlier;
};

const auto kAllFormats =
    testing::Values(Format::kPages, Format::kLmdb, Format::kLmdbWithFingerprints);
INSTANTIATE_TEST_SUITE_P(Store, Damage, kAllFormats);

// LMDB believes its own pages, so a commit must first audit all that it may reach.
using LmdbDamage = Damage;
INSTANTIATE_TEST_SUITE_P(Store, LmdbDamage,
                         testing::Values(Format::kLmdb, Format::kLmdbWithFingerprints));
using PageDamage = Damage;
INSTANTIATE_TEST_SUITE_P(Store, PageDamage, testing::Values(Format::kPages));

TEST_P(Damage, EveryBitOfTheMetaPages) {
  constexpr size_t kMetaBytes = 152;
  ASSERT_FALSE(notices_at_open(good));
  for (const size_t page : {size_t{0}, kPageBytes}) {
    for (size_t bit = 0; bit < kMetaBytes * 8; ++bit) {
      notices_at_open(flipped(page + bit / 8, static_cast<int>(bit % 8)));
      ASSERT_FALSE(HasFailure()) << "byte " << page + bit / 8 << ", bit " << bit % 8;
    }
  }
}

TEST_P(Damage, BitsAtTheEdgesOfEveryPage) {
  // That is where either format keeps its own structure.
  Random random(1);
  int noticed = 0;
  for (size_t page = 2 * kPageBytes; page < good.size(); page += kPageBytes) {
    for (int i = 0; i < 40; ++i) {
      const size_t at = page + (i % 2 == 0 ? random.below(48) : kPageBytes - 1 - random.below(200));
      noticed += notices_at_open(flipped(at, static_cast<int>(random.below(8))));
      ASSERT_FALSE(HasFailure()) << "byte " << at;
    }
  }
  EXPECT_GT(noticed, 100);
}

TEST_P(Damage, PagesZeroedStaleMisplacedOrCutOff) {
  EXPECT_TRUE(notices_at_open(""));
  EXPECT_TRUE(notices_at_open(std::string(good.size(), '\0')));
  for (size_t at = 0; at < good.size(); at += kPageBytes) {
    SCOPED_TRACE(at);
    notices_at_open(good.substr(0, at + 100));
    notices_at_open(std::string(good).replace(at, kPageBytes, kPageBytes, '\0'));
    // A meta page that loses its last write is an old disk, which no store can tell by itself.
    if (at < 2 * kPageBytes) continue;
    notices_at_open(std::string(good).replace(at, kPageBytes, good, at - kPageBytes, kPageBytes));
    if (at < earlier.size()) {
      notices_at_open(std::string(good).replace(at, kPageBytes, earlier, at, kPageBytes));
    }
  }
}

TEST_P(Damage, AnOpenStoreThatIsRolledBackServesNoOldNode) {
  overwrite(file, earlier);
  EXPECT_EQ(rig.read(*store, {NodeId{1}}).status.code, Status::kDamaged);
}

TEST_P(Damage, AnOpenStoreThatLosesPages) {
  int noticed = 0;
  for (size_t at = 0; at < good.size(); at += kPageBytes) {
    SCOPED_TRACE(at);
    for (const std::string& bytes :
         {good.substr(0, at), std::string(good).replace(at, kPageBytes, kPageBytes, '\0')}) {
      ASSERT_TRUE(open_as(good).ok());
      overwrite(file, bytes);
      noticed += notices_in_use();
    }
  }
  EXPECT_GT(noticed, 20);
}

// With nothing read first, so that it is LMDB's writing that would meet the damage.
TEST_P(LmdbDamage, BitsThatFlipUnderAnOpenStoreCostAtMostThatStore) {
  constexpr size_t kHeaderBytes = 24;
  Random random(1);
  const Changes shrinking{.freed = {ids.begin(), ids.end() - 1}};
  int noticed = 0;
  for (size_t trial = 0; trial < 3000; ++trial) {
    const size_t page = random.below(good.size() / kPageBytes) * kPageBytes;
    const size_t at = page + (random.chance(0.5)   ? random.below(kHeaderBytes)
                              : random.chance(0.5) ? random.below(200)
                                                   : kPageBytes - 1 - random.below(200));
    ASSERT_TRUE(open_as(good).ok());
    overwrite(file, flipped(at, static_cast<int>(random.below(8))));
    for (const Changes& next : {changes(6), changes(7), shrinking}) {
      const Status status = rig.checkpoint(*store, next).status;
      if (status.ok()) continue;
      ASSERT_EQ(status.code, Status::kDamaged) << status.sentence << " Byte " << at;
      ++noticed;
      break;
    }
  }
  EXPECT_GT(noticed, 100);
}

// Two nodes fill a leaf of LMDB's, so its tree has three levels, and erasures merge pages at each.
TEST_P(LmdbDamage, ACheckpointUsesNoPageThatWasNotAudited) {
  Changes filling;
  Changes shrinking;
  for (uint64_t id = 100; id < 800; ++id) {
    filling.written.emplace_back(NodeId{id}, make_node(id, 1, id % 7 == 0 ? 1900 : 900));
    if (id % 100 == 0 || (id > 200 && id < 550)) shrinking.freed.push_back(NodeId{id});
  }
  ASSERT_TRUE(rig.checkpoint(*store, filling).ok());
  const std::string deep = contents_of(file);
  int spared = 0;
  for (size_t at = 0; at < deep.size(); at += kPageBytes) {
    ASSERT_TRUE(open_as(deep).ok());
    overwrite(file, std::string(deep).replace(at, kPageBytes, kPageBytes, '\xff'));
    const Status status = rig.checkpoint(*store, shrinking).status;
    spared += status.ok();
    ASSERT_THAT(status.sentence, AnyOf("", EndsWith("not sound."))) << "Byte " << at;
  }
  EXPECT_GT(spared, 20);
}

// Each commit replaces a few nodes, and fills the file so that it must clean. So it meets the
// damage in the table, in the meta pages and in what it copies, or else must leave it for the
// scrub.
TEST_P(PageDamage, ACheckpointNeitherSpreadsNorHidesABitThatFlipsUnderIt) {
  constexpr uint64_t kFillers = 200;
  Random random(1);
  std::vector<Changes> commits(10);
  for (uint64_t number = 0; number < commits.size(); ++number) {
    for (uint64_t id = 100; id < 100 + kFillers; ++id) {
      if (random.chance(0.4))
        commits[number].written.emplace_back(NodeId{id}, make_node(id, number));
    }
  }
  int noticed_by_commits = 0;
  for (size_t trial = 0; trial < 600; ++trial) {
    const size_t at = random.below(good.size());
    SCOPED_TRACE(at);
    ASSERT_TRUE(open_as(good).ok());
    overwrite(file, flipped(at, static_cast<int>(random.below(8))));
    const auto fails = [&](const Changes& next) {
      const Status status = rig.checkpoint(*store, next).status;
      return !status.ok() && is_damage(status);
    };
    if (std::ranges::any_of(commits, fails)) {
      ++noticed_by_commits;
      continue;
    }
    ASSERT_TRUE(rig.open(store).ok());
    if (!notices_in_scrubbing()) {
      ASSERT_FALSE(notices_in_reading());
    }
  }
  EXPECT_GT(noticed_by_commits, 20);
}

TEST_P(PageDamage, NoFlipInAMetaOrInANodeGoesUnnoticedByAStart) {
  std::vector<size_t> places;
  for (size_t at = 0; at < pages::Meta::encoded_bytes(); ++at) {
    places.insert(places.end(), {at, kPageBytes + at});
  }
  for (const tree::NodeRef& node : nodes) {
    const size_t at = good.rfind(node->bytes());
    places.insert(places.end(), {at - pages::kItemHeaderBytes, at - 1, at, at + node->size() - 1});
  }
  for (const size_t at : places) ASSERT_TRUE(notices_at_open(flipped(at, at % 8))) << at;
}

TEST_P(PageDamage, AMetaPageInTheOthersPlaceIsDamage) {
  for (const size_t to : {size_t{0}, kPageBytes}) {
    const size_t from = kPageBytes - to;
    EXPECT_TRUE(notices_at_open(std::string(good).replace(to, kPageBytes, good, from, kPageBytes)));
  }
}

TEST_P(Damage, ACrashInsideACheckpointCostsOneStore) {
  std::unique_ptr<NodeStore> other;
  rig.open(other, kTopGroup);
  overwrite(file, good.substr(0, 2 * kPageBytes));
  EXPECT_EQ(rig.checkpoint(*store, changes(6)).status.code, Status::kDamaged);
  EXPECT_EQ(rig.checkpoint(*store, changes(6)).status.code, Status::kDamaged);
  EXPECT_TRUE(rig.checkpoint(*other, changes(6)).ok());

  store.reset();
  EXPECT_TRUE(rig.destroy().ok());
  EXPECT_EQ(rig.open(store).value, Checkpoint{});
  EXPECT_TRUE(rig.checkpoint(*store, changes(6)).ok());
}

TEST(CrashGuardDeathTest, AFaultOutsideItStillEndsTheProcess) {
  EXPECT_TRUE(run_guarded([] {}));
  EXPECT_DEATH(raise(SIGSEGV), "");
}

class ReadingAtOnce : public testing::TestWithParam<Format> {};
INSTANTIATE_TEST_SUITE_P(Store, ReadingAtOnce, kAllFormats);

TEST_P(ReadingAtOnce, GivesANodeOnlyIfThePageCacheHoldsWhatWasLastWritten) {
  RealTestDisk rig({.least_bytes_to_save_fingerprints = 0});
  rig.use(GetParam());
  const Path path = rig.path / "nodes/1.lmdb";
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  char byte = 0;
  const iovec probe{&byte, 1};
  if (preadv2(File::open(path, O_RDONLY).value.descriptor(), &probe, 1, 0, RWF_NOWAIT) < 0) {
    GTEST_SKIP() << "This file system has no reads that never wait.";
  }

  const Changes changes{
      .written = {{NodeId{1}, make_node(1, 1)}, {NodeId{2}, make_node(2, 1, 9000)}}};
  rig.checkpoint(*store, changes);
  for (int opening = 0; opening < 2; ++opening) {
    for (const auto& [id, written] : changes.written) {
      const tree::NodeRef node = store->read_at_once(id);
      ASSERT_TRUE(node);
      EXPECT_EQ(node->bytes(), written->bytes());
    }
    rig.open(store);
  }

  // A sound node with the right ID, in the right place.
  std::string bytes = contents_of(path);
  const tree::NodeRef other = make_node(1, 2);
  bytes.replace(bytes.find(changes.written[0].second->bytes()), other->bytes().size(),
                other->bytes());
  overwrite(path, bytes);
  EXPECT_FALSE(store->read_at_once(NodeId{1}));
  EXPECT_TRUE(store->read_at_once(NodeId{2}));
  overwrite(path, "");
  EXPECT_FALSE(store->read_at_once(NodeId{2}));
}

}  // namespace
}  // namespace roamtree::store

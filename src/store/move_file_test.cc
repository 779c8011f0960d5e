// The quarantine, with one folder of the data directory on another file system.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "store/file.h"
#include "store/test_disks.h"

namespace roamtree::store {
namespace {

constexpr QuarantineId kId{kFirstGroup, 0};

class FolderElsewhere : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    struct stat here {};
    struct stat there {};
    ::stat(rig.path.c_str(), &here);
    ::stat(other.path.c_str(), &there);
    if (here.st_dev == there.st_dev) GTEST_SKIP() << "there is no second file system";
    rig.disk.reset();
    std::filesystem::remove_all(rig.path / GetParam());
    std::filesystem::create_directory(other.path / "target");
    std::filesystem::create_directory_symlink(other.path / "target", rig.path / GetParam());
    rig.restart();
  }

  void set_aside(uint64_t version) {
    std::unique_ptr<NodeStore> store;
    Changes changes{.blob = std::to_string(version)};
    changes.written.emplace_back(NodeId{1}, make_node(1, version));
    ASSERT_TRUE(rig.open(store).ok() && rig.checkpoint(*store, changes).ok());
    store.reset();
    EXPECT_EQ(rig.await<Status>([&](auto done) { quarantine().add(kId, "note", done); }).sentence,
              "");
    EXPECT_THAT(rig.disk->list_stores().value, testing::IsEmpty());
  }

  void remove(Quarantine::Fate fate) {
    EXPECT_EQ(rig.await<Status>([&](auto done) { quarantine().remove(kId, fate, done); }).sentence,
              "");
    EXPECT_THAT(quarantine().list().value, testing::IsEmpty());
  }

  size_t stores() const {
    size_t count = 0;
    for (const Path& root : {rig.path, other.path}) {
      for (const auto& file : std::filesystem::recursive_directory_iterator(root)) {
        if (!file.is_symlink() && file.path().string().find(".lmdb") != std::string::npos) count++;
      }
    }
    return count;
  }

  Quarantine& quarantine() const { return rig.disk->quarantine(); }

  RealTestDisk other{{}, "/dev/shm/"};
  RealTestDisk rig;
};

TEST_P(FolderElsewhere, AStoreIsReplacedAndDeletedWithoutRemains) {
  set_aside(1);
  set_aside(2);
  rig.restart();
  EXPECT_EQ(quarantine().open(kId)->checkpoint.value_or(Checkpoint{}).blob, "2");
  EXPECT_EQ(stores(), 1);
  remove(Quarantine::Fate::kDelete);
  EXPECT_EQ(stores(), 0);
}

TEST_P(FolderElsewhere, AnOrphanOutlivesLaterCopiesInItsSlot) {
  set_aside(1);
  remove(Quarantine::Fate::kLeaveToOperator);
  set_aside(2);
  remove(Quarantine::Fate::kDelete);
  rig.restart();
  const std::unique_ptr<DamagedStore> orphan = quarantine().open_orphan(kId);
  EXPECT_EQ(orphan->checkpoint.value_or(Checkpoint{}).blob, "1");
  EXPECT_EQ(orphan->note, "note");
  EXPECT_EQ(stores(), 1);
}

INSTANTIATE_TEST_SUITE_P(Linked, FolderElsewhere,
                         testing::Values("nodes", "quarantine", "orphans"));

}  // namespace
}  // namespace roamtree::store

// The faults themselves. A simulated disk that never lost anything would pass every other test.
#include "store/simulated/drive.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "store/test_disks.h"

namespace roamtree::store {
namespace {

constexpr FileId kFile{0};

void write_unsynced(SimulatedTestDisk& rig, uint64_t offset) {
  rig.await<Status>([&](auto done) {
    rig.disk->log_files().write(kFile, offset, std::string(kBlockBytes, 'x'), false, done);
  });
}

TEST(Drive, AKillKeepsUnsyncedWrites) {
  SimulatedTestDisk rig;
  write_unsynced(rig, 0);
  rig.restart();
  EXPECT_EQ(rig.disk->log_files().settle(kFile).value, kBlockBytes);
  EXPECT_EQ(rig.disk->log_files().read(kFile, 0, kBlockBytes).value, std::string(kBlockBytes, 'x'));
}

TEST(Drive, APowerCutKeepsDropsOrTearsEachUnsyncedWriteByItself) {
  SimulatedTestDisk rig;
  write_unsynced(rig, 0);
  write_unsynced(rig, kBlockBytes);
  std::set<std::string> fates;
  for (int i = 0; i < 300; ++i) {
    Drive drive = rig.drive;
    drive.cut_power(rig.random);
    std::string bytes = drive.log[kFile].durable;
    bytes.resize(2 * kBlockBytes);
    std::string fate;
    for (const size_t at : {size_t{0}, kBlockBytes}) {
      const size_t kept = std::ranges::count(bytes.substr(at, kBlockBytes), 'x');
      fate += kept == 0 ? "dropped " : kept == kBlockBytes ? "kept " : "torn ";
    }
    fates.insert(fate);
  }
  EXPECT_EQ(fates.size(), 3 * 3);
}

TEST(Drive, AKillLeavesACheckpointWholeOrAbsent) {
  std::set<uint64_t> counts;
  for (int steps = 0; steps < 2; ++steps) {
    SimulatedTestDisk rig;
    std::unique_ptr<NodeStore> store;
    rig.open(store);
    store->checkpoint({.written = {{NodeId{1}, make_node(1, 1)}, {NodeId{2}, make_node(2, 1)}}},
                      [](const auto&) { ADD_FAILURE() << "done too soon, or after the kill"; });
    for (int i = 0; i < steps; ++i) rig.step();
    store.reset();
    rig.restart();
    counts.insert(rig.open(store).value.node_count);
  }
  EXPECT_THAT(counts, testing::ElementsAre(0, 2));
}

TEST(Drive, ACopyThatIsSparedFindsNoRoomOnlyOnceItsStoreHasChanged) {
  SimulatedTestDisk rig;
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  rig.checkpoint(*store, {.written = {{NodeId{1}, make_node(1, 1)}}});
  DiskBehaviour& behaviour = static_cast<SimulatedDisk&>(*rig.disk).behaviour();
  behaviour.copy_expiry_chance = 1;
  std::unique_ptr<CopyReader> reader;
  rig.begin_copy(*store, reader);
  EXPECT_EQ(rig.read_chunks(*reader).status.code, Status::kAbandoned);

  behaviour.spares_copies_that_need_no_room = true;
  rig.begin_copy(*store, reader);
  EXPECT_TRUE(rig.read_chunks(*reader).ok());
  rig.begin_copy(*store, reader);
  rig.checkpoint(*store, {.written = {{NodeId{1}, make_node(1, 2)}}});
  EXPECT_EQ(rig.read_chunks(*reader).status.code, Status::kAbandoned);
}

TEST(Drive, RotIsFoundByReadsCopiesAndOpens) {
  SimulatedTestDisk rig;
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  rig.checkpoint(*store, {.written = {{NodeId{1}, make_node(1, 1)}}});
  rig.await<Status>([&](auto done) { rig.disk->save_identity("cluster", done); });
  ASSERT_TRUE(rig.drive.rot_store(rig.random) && rig.drive.rot_identity());

  EXPECT_EQ(rig.read(*store, {NodeId{1}}).status.code, Status::kDamaged);
  std::unique_ptr<CopyReader> reader;
  rig.begin_copy(*store, reader);
  EXPECT_EQ(rig.read_chunks(*reader).status.code, Status::kDamaged);
  reader.reset();
  EXPECT_EQ(rig.open(store).status.code, Status::kDamaged);
  EXPECT_EQ(rig.disk->load_identity().status.code, Status::kDamaged);
}

}  // namespace
}  // namespace roamtree::store

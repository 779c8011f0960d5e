#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "store/test_disks.h"

namespace roamtree::store {
namespace {

constexpr uint64_t kSegmentBytes = 1 << 20;

bool comes_to_hold(const LogFiles& files, uint64_t bytes) {
  for (int attempt = 0; attempt < 6000 && files.held_bytes() != bytes; ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return files.held_bytes() == bytes;
}

TEST(HeldRoom, DoesNotCountWhileItCannotBeHeldAgain) {
  RealTestDisk rig({.held_segment_bytes = kSegmentBytes});
  LogFiles& files = rig.disk->log_files();
  ASSERT_TRUE(rig.await<Status>([&](auto done) {
                   files.write(FileId{0}, 0, std::string(kBlockBytes, 'x'), true, done);
                 })
                  .ok());
  ASSERT_TRUE(comes_to_hold(files, 2 * kSegmentBytes));

  // No file can be made through this link.
  std::filesystem::create_symlink("no/such/folder", rig.path / "link");
  std::filesystem::rename(rig.path / "link", rig.path / "log/0.room");
  EXPECT_TRUE(comes_to_hold(files, kSegmentBytes));
  std::filesystem::remove(rig.path / "log/0.room");
  EXPECT_TRUE(comes_to_hold(files, 2 * kSegmentBytes));
}

}  // namespace
}  // namespace roamtree::store

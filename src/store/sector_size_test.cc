// Few machines can make a disk with large sectors, so this program has its own statx.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "store/test_disks.h"

namespace {

// Zero stands for the real size.
std::atomic<uint32_t> sector_bytes = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int statx(int folder, const char* path, int flags, unsigned mask,
                     struct statx* about) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_statx, folder, path, flags, mask, about));
  if (sector_bytes == 0) return result;
  about->stx_dio_offset_align = sector_bytes;
  return 0;
}

namespace roamtree::store {
namespace {

TEST(Directory, SectorsLargerThanABlockOfTheLogAreRefusedByName) {
  RealTestDisk rig;
  rig.disk.reset();
  sector_bytes = 4096;
  EXPECT_TRUE(open_directory(rig.path, rig.poster()).ok());
  sector_bytes = 16384;
  const Status status = open_directory(rig.path, rig.poster()).status;
  sector_bytes = 0;
  EXPECT_EQ(status.code, Status::kFatal);
  EXPECT_THAT(status.sentence, testing::HasSubstr("sectors of 16384 bytes"));
}

}  // namespace
}  // namespace roamtree::store

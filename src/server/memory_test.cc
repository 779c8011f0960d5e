#include "server/memory.h"

#include <gtest/gtest.h>

namespace roamtree::server {
namespace {

// docs/watching.md promises this.
TEST(Memory, StreamsShrinkInProportion) {
  ServerSettings settings;
  fit_in_memory(256 << 20, settings);
  EXPECT_EQ(settings.home.max_stream_bytes, 16 << 20);
}

TEST(Memory, MoreOfItLetsMoreNodesBeDirtyAndStaysWithinTheBudget) {
  const replica::Settings usual;
  for (const size_t mib : {2048, 6144, 65536}) {
    ServerSettings settings;
    fit_in_memory(mib << 20, settings);
    const replica::Settings& replica = settings.replica;
    EXPECT_GE(replica.max_dirty_bytes, 2 * usual.max_dirty_bytes);
    EXPECT_GE(replica.checkpoint_bytes, 2 * usual.checkpoint_bytes);
    EXPECT_LE((replica.cache_bytes - usual.cache_bytes) / 3 * 4 +
                  2 * (replica.max_dirty_bytes - usual.max_dirty_bytes),
              (mib << 20) - kUsualMemoryBytes);
  }
}

TEST(Memory, TheDisksThreadsFollowItAndTheCores) {
  const auto threads_for = [](size_t mib, size_t cores) {
    replica::Settings replica;
    store::DirectorySettings directory;
    fit_disk_work(mib << 20, cores, replica, directory);
    return std::array{directory.read_threads, directory.write_threads};
  };
  EXPECT_EQ(threads_for(192, 64), (std::array<size_t, 2>{4, 2}));
  EXPECT_EQ(threads_for(8192, 1), (std::array<size_t, 2>{4, 2}));
  EXPECT_EQ(threads_for(1024, 8), (std::array<size_t, 2>{16, 4}));
  EXPECT_EQ(threads_for(8192, 64), (std::array<size_t, 2>{32, 8}));
}

}  // namespace
}  // namespace roamtree::server

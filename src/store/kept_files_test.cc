#include "store/kept_files.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <filesystem>

namespace roamtree::store {
namespace {

void limit_files_to(rlim_t bytes) {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  limit.rlim_cur = std::min(bytes, limit.rlim_max);
  setrlimit(RLIMIT_FSIZE, &limit);
}

// As on a disk that is full after 64 KiB of the copy, for so many writes.
Result<bool> put_back_despite(int failures, const File& file, const Path& path) {
  static std::atomic<int> failures_left;
  failures_left = failures;
  const auto handler = std::signal(SIGXFSZ, [](int) {
    if (--failures_left == 0) limit_files_to(RLIM_INFINITY);
  });
  limit_files_to(64 << 10);
  Result<bool> result = put_back_if_lost(file, path);
  limit_files_to(RLIM_INFINITY);
  std::signal(SIGXFSZ, handler);
  return result;
}

TEST(KeptFiles, ACopyThatIsCutShortDoesNotTakeTheName) {
  const Path folder = testing::TempDir() + "kept-files-" + std::to_string(getpid());
  std::filesystem::create_directory(folder);
  const Path path = folder / "store";
  const Result<File> file = File::open(path, O_RDWR | O_CREAT);
  ASSERT_TRUE(file.value.write(0, std::string(1 << 20, 'x')).ok());
  for (int failures = 1; failures <= 4; failures++) {
    std::filesystem::remove(path);
    if (!put_back_despite(failures, file.value, path).ok()) {
      EXPECT_FALSE(std::filesystem::exists(path));
      ASSERT_TRUE(put_back_if_lost(file.value, path).ok());
    }
    EXPECT_EQ(std::filesystem::file_size(path), 1 << 20) << failures;
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace roamtree::store

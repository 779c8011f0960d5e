#include "store/kept_files.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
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

// As on a disk that fills during the copy, gets a little room, and fills again.
Result<bool> put_back_on_a_filling_disk(const File& file, const Path& path, DataFolder& folder) {
  const auto handler = std::signal(SIGXFSZ, [](int) { limit_files_to(128 << 10); });
  limit_files_to(64 << 10);
  Result<bool> result = put_back_if_lost(file, path, folder);
  limit_files_to(RLIM_INFINITY);
  std::signal(SIGXFSZ, handler);
  return result;
}

TEST(KeptFiles, ACopyThatIsCutShortDoesNotTakeTheName) {
  const Path folder = testing::TempDir() + "kept-files-" + std::to_string(getpid());
  const std::unique_ptr<DataFolder> taken = DataFolder::take(folder).value;
  const Path path = folder / "store";
  const Result<File> file = File::open(path, O_RDWR | O_CREAT);
  ASSERT_TRUE(file.value.write(0, std::string(1 << 20, 'x')).ok());
  std::filesystem::remove(path);

  EXPECT_FALSE(put_back_on_a_filling_disk(file.value, path, *taken).ok());
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_TRUE(put_back_if_lost(file.value, path, *taken).value);
  EXPECT_EQ(std::filesystem::file_size(path), 1 << 20);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace roamtree::store

#include "store/token_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

namespace roamtree::store {
namespace {

namespace fs = std::filesystem;

class TokenFileTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = "/dev/shm/roamtree-test-XXXXXX";
    if (::mkdtemp(name.data()) == nullptr) GTEST_SKIP() << "There is no /dev/shm.";
    root = name;
    folder = root / "tokens";
    lock = make_lock("lock");
    TokenFile(folder, lock).save("token");
    if (!fs::is_empty(folder)) return;
    GTEST_SKIP() << "/dev/shm is not on tmpfs.";
  }
  void TearDown() override {
    if (!root.empty()) fs::remove_all(root);
  }

  File make_lock(const std::string& name) const {
    return std::move(File::open(root / name, O_RDWR | O_CREAT).value);
  }

  Path root;
  Path folder;
  File lock;
};

TEST_F(TokenFileTest, GivesBackTheLastTokenToItsOwnDirectoryAlone) {
  EXPECT_EQ(TokenFile(folder, lock).load(), "token");
  EXPECT_EQ(TokenFile(folder, make_lock("a copy")).load(), "");
  TokenFile(folder, lock).save("new");
  EXPECT_EQ(TokenFile(folder, lock).load(), "new");
}

TEST_F(TokenFileTest, IgnoresAFolderThatAnotherUserCouldHaveWritten) {
  fs::create_directory_symlink(folder, root / "link");
  EXPECT_EQ(TokenFile(root / "link", lock).load(), "");
  fs::permissions(folder, fs::perms::others_write, fs::perm_options::add);
  EXPECT_EQ(TokenFile(folder, lock).load(), "");
  fs::permissions(folder, fs::perms::owner_all);
  if (::chown(folder.c_str(), ::geteuid() + 1, ::getegid()) != 0) return;
  EXPECT_EQ(TokenFile(folder, lock).load(), "");
}

TEST_F(TokenFileTest, DeletesTheOldestTokensThatAreNotInUse) {
  const TokenFile in_use(folder, lock);
  const Path oldest = fs::directory_iterator(folder)->path();
  fs::last_write_time(oldest, fs::last_write_time(oldest) - std::chrono::hours(1));
  for (size_t number = 0; number < 2 * TokenFile::kMostKept; ++number) {
    ASSERT_TRUE(write_file(folder / fmt::format("{}.token", number), "").ok());
  }
  const TokenFile next(folder, make_lock("another"));
  EXPECT_LE(std::distance(fs::directory_iterator(folder), {}), TokenFile::kMostKept + 2);
  EXPECT_TRUE(fs::exists(oldest));
}

}  // namespace
}  // namespace roamtree::store

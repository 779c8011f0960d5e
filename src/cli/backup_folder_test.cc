#include "cli/backup_folder.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "cli/failure.h"
#include "net/system_clock.h"

namespace roamtree::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kHourMs = 3'600'000;

class FolderOfInstants : public testing::Test {
 protected:
  FolderOfInstants() { fs::create_directories(path_); }
  ~FolderOfInstants() override {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }

  // Adds an instant whose files were written `age` ago.
  void add(uint64_t time_ms, bool has_whole = false, Duration age = 0s, uint32_t rollbacks = 0) {
    pb::BackupHeader header;
    header.set_number(++count_);
    const uint64_t since_ms = latest_.time_ms();
    latest_.set_time_ms(time_ms);
    latest_.set_rollbacks(rollbacks);
    if (has_whole || count_ == 1) write(header, age);
    header.set_since_ms(since_ms);
    if (count_ > 1) write(header, age);
  }

  BackupFolder folder() const { return BackupFolder(path_); }

  std::vector<uint64_t> left_after_keeping(Duration age,
                                           const std::vector<uint64_t>& needed = {}) const {
    folder().remove_older_than(age, latest_, needed);
    std::vector<uint64_t> left;
    for (uint64_t number = 1; number <= count_; number++) {
      if (folder().has(number)) left.push_back(number);
    }
    return left;
  }

  const uint64_t now_ms = to_unix_ms(net::SystemClock().wall());

 private:
  void write(const pb::BackupHeader& header, Duration age) const {
    const fs::path name = path_ / file_name_of(header, latest_.time_ms());
    std::ofstream file(name);
    pb::BackupBlock block;
    *block.mutable_instant() = latest_;
    InstantWriter([&](std::string_view bytes) { file << bytes; }, header).add(block);
    file.close();
    fs::last_write_time(name, fs::file_time_type::clock::now() - age);
  }

  const fs::path path_ = fs::path(testing::TempDir()) / fmt::format("instants-{}", getpid());
  uint64_t count_ = 0;
  pb::BackupInstant latest_;
};

TEST_F(FolderOfInstants, RefusesATimeThatHasNotCome) {
  add(now_ms - kHourMs);
  EXPECT_EQ(folder().latest(now_ms), 1);
  EXPECT_THROW(folder().latest(now_ms + kHourMs), Failure);
}

TEST_F(FolderOfInstants, TakesATimeThatCameTwiceOnlyIfItIsAnInstants) {
  for (const uint64_t time_ms : {1000, 3000, 5000, 7000, 4000, 6000}) add(time_ms);
  EXPECT_EQ(folder().latest(3500), 2);
  EXPECT_EQ(folder().latest(5000), 3);
  EXPECT_EQ(folder().latest(7000), 4);
  EXPECT_EQ(folder().latest(4000), 5);
  EXPECT_EQ(folder().latest(), 6);
  EXPECT_THROW(folder().latest(5500), Failure);
  EXPECT_THROW(folder().latest(6500), Failure);
}

TEST_F(FolderOfInstants, RemovesOnlyWhatIsOldByBothClocks) {
  add(now_ms, true, 5h);
  add(now_ms + kHourMs, true, 4h);
  add(now_ms + 5 * kHourMs, true);
  EXPECT_EQ(left_after_keeping(10h), std::vector<uint64_t>({1, 2, 3}));
  add(now_ms + 100 * kHourMs);
  EXPECT_EQ(left_after_keeping(10h), std::vector<uint64_t>({1, 2, 3, 4}));
  EXPECT_EQ(left_after_keeping(3h), std::vector<uint64_t>({2, 3, 4}));
}

TEST_F(FolderOfInstants, KeepsTheInstantsOnBothSidesOfARollback) {
  for (uint64_t number = 1; number <= 9; number++) {
    add(number * kHourMs, /*has_whole=*/number % 2 == 1, 1h, /*rollbacks=*/number < 5 ? 0 : 1);
  }
  for (int pass = 0; pass < 2; pass++) {
    EXPECT_EQ(left_after_keeping(0h), std::vector<uint64_t>({3, 4, 5, 9}));
    EXPECT_EQ(folder().last_before_rollback(), 4);
  }
}

TEST_F(FolderOfInstants, KeepsTheInstantsThatAreBeingRestored) {
  for (uint64_t number = 1; number <= 7; number++) add(number * kHourMs, number % 2 == 1, 1h);
  std::unique_ptr<CheckedBackup> being_read = folder().check(2);
  EXPECT_EQ(left_after_keeping(0h, /*needed=*/{6}), std::vector<uint64_t>({1, 2, 5, 6, 7}));
  being_read.reset();
  EXPECT_EQ(left_after_keeping(0h), std::vector<uint64_t>({7}));
}

}  // namespace
}  // namespace roamtree::cli

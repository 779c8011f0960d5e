#include "store/log_end_note.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "base/known_issue.h"
#include "store/log.h"
#include "store/log_block.h"
#include "store/test_disks.h"

namespace roamtree::store {
namespace {

namespace fs = std::filesystem;

class MovedLog : public testing::Test {
 protected:
  Status write_block(uint32_t file, uint64_t offset) {
    return rig.await<Status>([&](auto done) {
      rig.disk->log_files().write(FileId{file}, offset, std::string(kBlockBytes, 'x'), true, done);
    });
  }

  // Returns whether the log was found whole.
  bool start() {
    rig.restart();
    log.emplace(*rig.disk, LogSettings{}, [](const Status&) {});
    const bool is_whole = log->recover([](auto...) {}).ok();
    while (log->is_writing()) rig.step();
    return is_whole;
  }

  void append() {
    log->append(kFirstGroup, "a sale");
    log->flush();
    while (log->is_writing()) rig.step();
  }

  void stop() {
    log.reset();
    rig.disk.reset();
  }

  // Leaves a log that lacks one batch in `moved`, and the one that was put back in `true`.
  void move_and_append_once() {
    ASSERT_TRUE(start());
    append();
    stop();
    fs::copy(rig.path / "log", rig.path / "moved");
    ASSERT_TRUE(start());
    fs::remove(rig.path / "log/0.segment");
    append();
    stop();
    fs::rename(rig.path / "log", rig.path / "true");
  }

  bool is_whole(const char* name) {
    fs::rename(rig.path / name, rig.path / "log");
    const bool was_whole = start();
    append();
    stop();
    fs::rename(rig.path / "log", rig.path / name);
    return was_whole;
  }

  RealTestDisk rig;
  std::optional<Log> log;
};

TEST_F(MovedLog, ACutNeedsNoRoomForANote) {
  for (int block = 0; block < 4; ++block) ASSERT_TRUE(write_block(0, block * kBlockBytes).ok());
  fs::resize_file(rig.path / "log/0.segment", 0);
  EXPECT_EQ(write_block(0, kBlockBytes).code, Status::kDamaged);
  stop();
  EXPECT_FALSE(fs::exists(rig.path / LogEndNote::kFile));
}

TEST_F(MovedLog, TheNoteIsThereBeforeAnyFileIsBack) {
  ASSERT_TRUE(write_block(0, 0).ok() && write_block(1, 0).ok());
  fs::rename(rig.path / "log", rig.path / "moved");
  // This holds the writer up after the first file.
  fs::create_directories(rig.path / "log/1.segment.back");
  std::thread writer([&] { EXPECT_TRUE(write_block(1, kBlockBytes).ok()); });
  while (!fs::exists(rig.path / "log/0.segment")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_TRUE(fs::exists(rig.path / LogEndNote::kFile));
  fs::remove(rig.path / "log/1.segment.back");
  writer.join();
}

TEST_F(MovedLog, AMistakenStartDoesNotMakeTheTrueLogLookOld) {
  move_and_append_once();
  EXPECT_FALSE(is_whole("moved"));
  EXPECT_TRUE(is_whole("true"));
}

TEST_F(MovedLog, TwoMistakenStartsDoNotMakeTheTrueLogLookOld) {
  move_and_append_once();
  EXPECT_FALSE(is_whole("moved"));
  is_whole("moved");
  EXPECT_KNOWN_ISSUE("F59", is_whole("true"));
}

TEST_F(MovedLog, AStartOnAnEmptyLogLeavesTheNoteToTheTrueOne) {
  move_and_append_once();
  fs::copy(rig.path / "true", rig.path / "twin");
  fs::create_directory(rig.path / "empty");
  EXPECT_FALSE(is_whole("empty"));
  EXPECT_TRUE(is_whole("true"));
  EXPECT_FALSE(is_whole("twin"));
}

}  // namespace
}  // namespace roamtree::store

// A write or a sync that has failed may succeed when it is repeated, though its bytes are lost. So
// nothing may be confirmed after it, however well the disk works from then on.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

#include "store/log.h"
#include "store/test_disks.h"

namespace {

// Unless it is zero, the next such call of any thread fails with this error.
std::atomic<int> next_sync_error = 0;
std::atomic<int> next_write_error = 0;

bool fails_with(std::atomic<int>& next_error) {
  const int error = next_error.exchange(0);
  if (error != 0) errno = error;
  return error != 0;
}

}  // namespace

// These two replace the C library's, in this program alone.
extern "C" int fdatasync(int descriptor) {  // NOLINT(readability-inconsistent-*)
  return fails_with(next_sync_error) ? -1 : static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

// NOLINTNEXTLINE(readability-inconsistent-*)
extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return fails_with(next_write_error) ? -1 : syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

namespace roamtree::store {
namespace {

Changes one_node(uint64_t version) {
  return {.written = {{NodeId{1}, make_node(1, version)}}, .blob = std::to_string(version)};
}

class FatalFailureInAStore : public testing::TestWithParam<Format> {};
INSTANTIATE_TEST_SUITE_P(Store, FatalFailureInAStore,
                         testing::Values(Format::kPages, Format::kLmdb));

// A sync that finds no room has failed like any other.
TEST_P(FatalFailureInAStore, IsFinal) {
  for (const auto& [next_error, error] :
       {std::pair(&next_sync_error, EIO), {&next_sync_error, ENOSPC}, {&next_write_error, EIO}}) {
    SCOPED_TRACE(testing::Message()
                 << (next_error == &next_sync_error ? "sync " : "write ") << error);
    RealTestDisk rig;
    rig.use(GetParam());
    std::unique_ptr<NodeStore> store;
    ASSERT_TRUE(rig.open(store).ok());
    ASSERT_TRUE(rig.checkpoint(*store, one_node(1)).ok());

    *next_error = error;
    EXPECT_EQ(rig.checkpoint(*store, one_node(2)).status.code, Status::kFatal);
    ASSERT_EQ(next_error->exchange(0), 0);
    for (const uint64_t version : {2, 3}) {
      EXPECT_EQ(rig.checkpoint(*store, one_node(version)).status.code, Status::kFatal);
    }
    EXPECT_EQ(rig.read(*store, {NodeId{1}}).status.code, Status::kFatal);
    EXPECT_FALSE(store->read_at_once(NodeId{1}));
    std::unique_ptr<CopyReader> reader;
    EXPECT_EQ(rig.begin_copy(*store, reader).status.code, Status::kFatal);

    reader.reset();
    store.reset();
    rig.restart();
    const Result<Checkpoint> found = rig.open(store);
    ASSERT_TRUE(found.ok()) << found.status.sentence;
    EXPECT_TRUE(found.value.blob == "1" || found.value.blob == "2") << found.value.blob;
  }
}

// LMDB's commit of one node calls pwrite for its meta page alone.
TEST_P(FatalFailureInAStore, IsNoneIfAWriteIsOnlyInterrupted) {
  RealTestDisk rig;
  rig.use(GetParam());
  std::unique_ptr<NodeStore> store;
  ASSERT_TRUE(rig.open(store).ok());
  ASSERT_TRUE(rig.checkpoint(*store, one_node(1)).ok());
  next_write_error = EINTR;
  ASSERT_TRUE(rig.checkpoint(*store, one_node(2)).ok());
  ASSERT_EQ(next_write_error.exchange(0), 0);
  store.reset();
  rig.restart();
  EXPECT_EQ(rig.open(store).value.blob, "2");
}

// The write that fails is that of a batch, or of the zeros with which the next file is prepared.
TEST(FatalFailure, OfTheLogIsFinal) {
  for (int sound_batches = 0; sound_batches < 8; sound_batches++) {
    SCOPED_TRACE(sound_batches);
    RealTestDisk rig;
    std::vector<Status::Code> reports;
    Log log(*rig.disk, {}, [&](const Status& status) { reports.push_back(status.code); });
    ASSERT_TRUE(log.recover([](auto...) {}).ok());
    const auto write_batch = [&] {
      log.append(kFirstGroup, std::string(50'000, 'r'));
      log.flush();
    };
    for (int batch = 0; reports.empty() || reports.back() != Status::kFatal; batch++) {
      ASSERT_LT(batch, 1000);
      if (batch == sound_batches) next_write_error = EIO;
      write_batch();
      for (reports.clear(); reports.empty();) rig.step();
    }

    const LogPosition durable = log.durable();
    for (int attempt = 0; attempt < 3; attempt++) {
      write_batch();
      log.retry();
      // This follows any batch that the log has sent.
      const Status probe = rig.await<Status>([&](auto done) {
        rig.disk->log_files().write(FileId{999}, 0, std::string(kBlockBytes, '\0'), true, done);
      });
      ASSERT_TRUE(probe.ok());
    }
    EXPECT_EQ(log.durable(), durable);
    EXPECT_EQ(reports.size(), 1);
  }
}

}  // namespace
}  // namespace roamtree::store

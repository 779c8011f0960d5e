// Makes LMDB's sync leave room for the log's.
//
// A commit writes all its pages to the page cache, and then syncs them in one call. The disk's
// queue fills with megabytes, and the log's next write waits behind them all. LMDB has no way to do
// it in steps, so the linker sends its calls of fdatasync here (journal/checkpoints.md).
#include "store/gentle_sync.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

namespace {

// The most that a log's write can find ahead of it from one store: a fraction of a millisecond.
constexpr off_t kStepBytes = 256 << 10;
constexpr unsigned kWriteAndWait =
    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;

thread_local bool at_once = false;
thread_local uint64_t syncs_begun = 0;

}  // namespace

uint64_t roamtree::store::lmdb_syncs_begun() { return syncs_begun; }

roamtree::store::SyncAtOnce::SyncAtOnce() { at_once = true; }
roamtree::store::SyncAtOnce::~SyncAtOnce() { at_once = false; }

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_fdatasync(int file);

extern "C" int __wrap_fdatasync(int file) {
  ++syncs_begun;
  if (at_once) return __real_fdatasync(file);
  struct stat about {};
  if (::fstat(file, &about) != 0) return -1;
  for (off_t at = 0; at < about.st_size; at += kStepBytes) {
    if (::sync_file_range(file, at, kStepBytes, kWriteAndWait) == 0) continue;
    // Some sandboxes have no such call.
    if (errno == ENOSYS || errno == EPERM) break;
    // The kernel reports a lost write only once, so the sync would not.
    return -1;
  }
  return __real_fdatasync(file);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

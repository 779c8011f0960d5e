// Makes LMDB's commit leave the disk to the log, and the core to the loop.
//
// A commit writes all its pages to the page cache, and then syncs them in one call. The disk's
// queue fills with megabytes, and the log's next write waits behind them all. LMDB has no way to do
// it in steps, so the linker sends its calls of pwrite, writev and fdatasync here
// (journal/checkpoints.md).
//
// LMDB reports a short write as EIO, which would make a full disk look like a failed one. So a
// write is carried on here until it is whole, or the kernel says why it cannot be.
//
// If the write of a meta page fails, LMDB undoes it with a blend of two commits, which an audit
// (store/lmdb_audit.h) takes for damage. So the page's true former bytes are written in its place.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <string>
#include <vector>

namespace roamtree::store {

// While one exists, its thread's writes are noted, and its sync sends them to the disk a few at a
// time. They must all be to one file. If the work can wait (workers.h), the sync rests between its
// steps: the longer, the busier the disk.
class GentleSync {
 public:
  GentleSync();
  GentleSync(const GentleSync&) = delete;
  GentleSync& operator=(const GentleSync&) = delete;
  ~GentleSync();

  bool has_begun_sync() const { return synced_file_ >= 0; }

  // For the wrapped calls. The second returns false, with errno set, if a write was lost.
  void note_write(off_t offset, ssize_t bytes);
  bool write_out(int file);
  // The only writes that follow the sync are that of a meta page, and its undoing. Returns what to
  // write.
  const void* choose_meta(const void* bytes, size_t size, off_t offset);

 private:
  struct Step {
    off_t begin = 0;
    off_t end = 0;
    ssize_t bytes = 0;
    size_t writes = 0;
  };

  int synced_file_ = -1;
  std::vector<Step> steps_;
  std::string former_meta_;
};

}  // namespace roamtree::store

// A server's hold on its data directory: the folder itself, and the lock that keeps others out.
//
// If another program deletes the whole directory, the server's open files may be the last copy of
// its data (store/kept_files.h). So it makes the directory again, and locks it before it puts
// anything there. It does not if the directory has only been renamed, or its disk unmounted: later
// writes would then go where the next start may not look.
//
// Files that vanish may also have been moved, and the next start may be on those. One *part* of the
// directory (the identity, the lock, the log or the stores) is nothing to start on, and is simply
// put back. Once two have gone, the directory only preserves what the server had: its log confirms
// no more. A move of `DIR/*` takes the identity and the lock before it begins to copy the log.
//
// A folder within it that is a link or a mount point *stands apart*: the next start may find other
// files there though the rest is unchanged. So it is treated as a whole directory is. It is awaited
// if it was renamed or unmounted, and after any other loss the log confirms no more.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "store/file.h"

namespace roamtree::store {

// Any thread may call these.
class DataFolder {
 public:
  // Creates the directory if it must, and locks it. `path` is absolute.
  static Result<std::unique_ptr<DataFolder>> take(const Path& path);
  explicit DataFolder(Path path) : path_(std::move(path)) {}

  // The lock file that `take` found.
  const File& first_lock() const { return first_lock_; }
  // Notes where a folder within it leads, if that stands apart. Call it once, at the start.
  Status hold(const Path& folder);
  // Makes sure that the directory is there, and is this server's. Returns kNoRoom if that must
  // wait.
  Status keep();
  // For a folder within it that has lost a file. Does the same, notes the loss, and durably makes
  // the folder unless that is there.
  Status ensure(const Path& folder);
  // Call it before any file of that part is put back.
  void note_loss(const Path& part);
  bool has_lost_a_part() const { return lost_count_ > 0; }
  bool may_have_moved() const { return lost_count_ > 1; }

 private:
  struct Apart {
    Path real_path;
    File folder;
  };

  Status lock();
  Status make_again();
  Status ensure_if_apart(const Path& folder);

  const Path path_;
  // Where `path_` led at first, through any symbolic links.
  Path real_path_;
  std::mutex lost_mutex_;
  std::set<Path> lost_parts_;
  // Their number, which each write to the log reads.
  std::atomic<size_t> lost_count_ = 0;
  File first_lock_;
  std::mutex mutex_;
  File folder_;
  File lock_;
  std::map<Path, Apart> apart_;
};

// Durably creates a folder, with any parents that are missing. `path` is absolute.
Status make_folder(const Path& path);

}  // namespace roamtree::store

// Guards a running server's files against other programs, such as jobs that tidy or rotate logs.
//
// A write to an open file succeeds though the file has been deleted, renamed or emptied, and the
// next start does not find it. So a write counts only if, once it is durable, the files that it
// depends on still have their names and their lengths. A file that has lost its name is copied back
// from its descriptor. That may be the last copy, so it stays open until this has succeeded,
// however long that takes.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include <absl/functional/function_ref.h>

#include "store/data_folder.h"
#include "store/file.h"

namespace roamtree::store {

// False if either length cannot be told.
bool is_as_long_as(const File& copy, const File& original);

// Unless `path` still names the file, durably puts a copy of it there, and returns true. Returns
// kNoRoom if that must wait: for room, or for another program to leave the folder alone.
// `before_naming` is called when the copy is whole, and has yet to take the name.
Result<bool> put_back_if_lost(const File& file, const Path& path, DataFolder& data_folder,
                              const std::function<void()>& before_naming = {});

// The files of the log. Any thread may call these.
class KeptFiles {
 public:
  struct Findings {
    // Some file has been mended, so the last write may have missed it.
    bool has_changed = false;
    // Some file had been cut short. It has its length again, but not its contents.
    bool has_lost_bytes = false;
  };

  // `mend_others` is part of each `mend`, for files without which the log is of no use.
  // `before_naming` is as for `put_back_if_lost`.
  KeptFiles(DataFolder& data_folder, std::function<Status()> mend_others,
            std::function<void()> before_naming)
      : data_folder_(data_folder),
        mend_others_(std::move(mend_others)),
        before_naming_(std::move(before_naming)) {}

  // Does nothing if the file is kept already.
  Status keep(const Path& path);
  // Call it before the file is removed, renamed or cut on purpose.
  void release(const Path& path);
  // Checks every file, mends it if need be, and adds to `findings`. Blocks while that must wait,
  // and until `stop_waiting` if the data directory may have moved (store/data_folder.h).
  Status mend(Findings& findings);
  // Repeats `work` while it finds a file missing, and makes `folder` again if that has gone.
  Status repeat_while_missing(const Path& folder, absl::FunctionRef<Status()> work);
  // From now on, whatever would wait fails instead.
  void stop_waiting() { waits_ = false; }

 private:
  struct Kept {
    File file;
    ino_t inode = 0;
    off_t bytes = 0;
  };

  static Result<Kept> open(const Path& path);
  Status mend_one(const Path& path, Kept& kept, Findings& findings);
  bool wait_after(const Status& failure, int attempts) const;
  bool wait(std::string_view warning, int attempts) const;

  DataFolder& data_folder_;
  const std::function<Status()> mend_others_;
  const std::function<void()> before_naming_;
  std::atomic<bool> waits_ = true;
  std::mutex mutex_;
  std::map<Path, Kept> files_;
};

}  // namespace roamtree::store

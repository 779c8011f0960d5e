// Keeps a DiskImage up to date while this process, LMDB included, works on real files.
//
// Linking it replaces the C library's calls that write, sync, rename and remove. Around each, the
// recorder reads the whole tree and notes what has changed. So a change that is made by any other
// means is seen too, and counts as unsynced. Only fsync, fdatasync and a write with O_DSYNC make
// anything durable. One recorder may exist at a time, and must outlive the threads that it watches.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <optional>

#include <absl/functional/function_ref.h>

#include "store/crash/disk_image.h"

namespace roamtree::store {

class Recorder {
 public:
  // Called whenever the image has changed, on the thread that changed it.
  using Observer = std::function<void(const DiskImage&)>;
  // Whether the syncs of this file or directory are to have no effect.
  using SyncFilter = std::function<bool(const Path&)>;

  // Writes the image under `root`, and watches it from there.
  Recorder(DiskImage image, Path root, Observer observer, SyncFilter ignores_sync);
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder();

  // Runs `change` while no other thread can touch the files, and then calls the observer.
  void between_steps(absl::FunctionRef<void()> change);

  // ---- For the replaced calls. Each makes `call`, and returns its result ----

  static ssize_t change(absl::FunctionRef<ssize_t()> call);
  static ssize_t write(int descriptor, off_t offset, absl::FunctionRef<ssize_t()> call);
  static ssize_t sync(int descriptor, absl::FunctionRef<ssize_t()> call);

 private:
  struct Watched {
    DiskImage::InodeNumber number;
    // Keeps the system from giving its inode to another file.
    File file;
  };

  static ssize_t watch(absl::FunctionRef<ssize_t(Recorder*)> work);
  void scan();
  std::optional<DiskImage::InodeNumber> scan(const Path& path, bool& changed);
  DiskImage::Inode* inode_to_sync(int descriptor);

  DiskImage image_;
  const Path root_;
  const Observer observer_;
  const SyncFilter ignores_sync_;
  std::map<ino_t, Watched> watched_;
};

}  // namespace roamtree::store

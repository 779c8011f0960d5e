// A tree of real files at one moment, with all that a power cut could still take back.
//
// It assumes no more than POSIX does. Syncing a file makes its bytes and its length durable, and
// not its name; syncing a directory makes its names durable, and not its own. Until then each
// sector, each length and each change of names may be lost by itself, in any order. A rename within
// one directory is a single change.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/random.h"
#include "store/file.h"

namespace roamtree::store {

struct DiskImage {
  // An index into `inodes`. The root directory's is zero.
  using InodeNumber = size_t;
  using Names = std::map<std::string, InodeNumber>;
  using Bytes = std::shared_ptr<const std::string>;

  // A directory or a file, and each state that it has had since it was last synced, oldest first.
  // So the first is durable, and the last is what a running program sees.
  struct Inode {
    bool is_directory() const { return !names.empty(); }

    std::vector<Names> names;
    std::vector<Bytes> bytes;
  };

  // The chance that each unsynced change run_guarded a power cut.
  struct Survival {
    double of_names;
    double of_sectors;
  };

  DiskImage after_power_cut(Survival survival, Random& random) const;
  // Creates what a running program sees, under `root`, which must not exist. Returns a path for
  // each inode that has a name.
  std::map<InodeNumber, Path> write_to(const Path& root) const;

  std::vector<Inode> inodes = {{.names = {Names{}}}};
};

}  // namespace roamtree::store

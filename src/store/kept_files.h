// Holds files open, so that one which another program deletes can be put back. A write to a deleted
// file succeeds, and is gone when the process ends. Any thread may call these.
#pragma once

#include <map>
#include <mutex>

#include "store/file.h"

namespace roamtree::store {

class KeptFiles {
 public:
  Status keep(const Path& path);
  // Call it before the file is removed or renamed on purpose.
  void release(const Path& path);
  // Durably writes again each file that has lost its name.
  Status put_back_deleted();

 private:
  std::mutex mutex_;
  std::map<Path, File> files_;
};

}  // namespace roamtree::store

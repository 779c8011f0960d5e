// Keeps a data directory's restart token (replica/restart_token.h) in a file on tmpfs, which a
// reboot empties. See docs/formats/data-directory.md.
//
// The file is named after the inode of the directory's lock, so a copy of the directory finds no
// token, and only the process that holds the lock uses it. Whatever goes wrong, the token is lost
// and never stale. That costs only what a reboot would.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "store/file.h"

namespace roamtree::store {

// The service's runtime directory under systemd, and otherwise this user's folder in /dev/shm.
Path usual_token_folder();

class TokenFile {
 public:
  // Opening a token deletes the oldest of those that no process has open, beyond this many. Each
  // takes a page of memory.
  static constexpr size_t kMostKept = 1024;

  // Creates `folder` if it must. Keeps nothing, and logs why, unless the folder is on tmpfs,
  // belongs to this user, and is closed to all others. A `tag` names a further file of the same
  // directory, which logs nothing.
  TokenFile(const Path& folder, const File& lock, std::string_view tag = "");
  TokenFile(const TokenFile&) = delete;
  TokenFile& operator=(const TokenFile&) = delete;
  ~TokenFile();

  std::string load() const;
  void save(std::string_view bytes);

 private:
  int descriptor_ = -1;
};

}  // namespace roamtree::store

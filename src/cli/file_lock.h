// By a lock, a process tells others that it still needs a file. The lock ends with the process.
#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>

#include "net/socket.h"

namespace roamtree::cli {

// Any number of processes may hold one file. Where there are no locks, this does nothing.
inline net::Descriptor hold_file(const std::filesystem::path& path) {
  net::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file) flock(file.get(), LOCK_SH);
  return file;
}

inline bool is_held(const std::filesystem::path& path) {
  const net::Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  return file && flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace roamtree::cli

#include "store/sparse_copy.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

namespace roamtree::store {

Status copy_sparsely(const Path& from, const Path& to) {
  constexpr off_t kStepBytes = 1 << 20;
  const auto [opened, original] = File::open(from, O_RDONLY);
  if (!opened.ok()) return opened;
  const Result<uint64_t> size = original.size();
  if (!size.ok()) return size.status;
  auto [status, copy] = File::open(to, O_WRONLY | O_CREAT | O_TRUNC);
  std::string bytes;
  for (off_t end = 0; status.ok();) {
    off_t next = ::lseek(original.descriptor(), end, SEEK_DATA);
    if (next < 0 && errno == ENXIO) return copy.truncate(size.value);
    if (next >= 0) end = ::lseek(original.descriptor(), next, SEEK_HOLE);
    if (next < 0 || end < 0) return cannot("read", from, errno);
    for (; next < end && status.ok(); next += kStepBytes) {
      status = original.read(next, std::min(end - next, kStepBytes), bytes);
      if (status.ok()) status = copy.write(next, bytes);
    }
  }
  return status;
}

}  // namespace roamtree::store

#include "store/gentle_sync.h"

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <span>
#include <utility>

#include "store/file.h"
#include "store/workers.h"

namespace roamtree::store {
namespace {

// The most that a log's write can find ahead of it from one store: a fraction of a millisecond.
constexpr ssize_t kStepBytes = 256 << 10;
constexpr size_t kWritesPerStep = 32;

thread_local GentleSync* current = nullptr;

}  // namespace

GentleSync::GentleSync() { current = this; }
GentleSync::~GentleSync() { current = nullptr; }

void GentleSync::note_write(off_t offset, ssize_t bytes) {
  if (steps_.empty() || offset < steps_.back().end || steps_.back().bytes + bytes > kStepBytes ||
      steps_.back().writes == kWritesPerStep) {
    steps_.push_back({.begin = offset});
  }
  Step& step = steps_.back();
  step.end = offset + bytes;
  step.bytes += bytes;
  step.writes++;
  give_way();
}

bool GentleSync::write_out(int file) {
  synced_file_ = file;
  return std::ranges::all_of(std::exchange(steps_, {}), [&](const Step& step) {
    return store::write_out(file, step.begin, step.end - step.begin);
  });
}

const void* GentleSync::choose_meta(const void* bytes, size_t size, off_t offset) {
  if (former_meta_.size() == size) return former_meta_.data();
  former_meta_.resize(size);
  if (std::cmp_not_equal(::pread(synced_file_, former_meta_.data(), size, offset), size))
    former_meta_.clear();
  return bytes;
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

int __real_fdatasync(int file);
ssize_t __real_pwrite(int file, const void* bytes, size_t size, off_t offset);
ssize_t __real_writev(int file, const iovec* parts, int count);

int __wrap_fdatasync(int file) {
  return current == nullptr || current->write_out(file) ? __real_fdatasync(file) : -1;
}

ssize_t __wrap_pwrite(int file, const void* bytes, size_t size, off_t offset) {
  if (current == nullptr) return __real_pwrite(file, bytes, size, offset);
  if (current->has_begun_sync()) bytes = current->choose_meta(bytes, size, offset);
  ssize_t done = 0;
  while (std::cmp_less(done, size)) {
    const ssize_t written =
        __real_pwrite(file, static_cast<const char*>(bytes) + done, size - done, offset + done);
    // LMDB would write its meta page again, and that would pass for the undoing.
    if (written < 0 && errno == EINTR) continue;
    if (written <= 0) return written;
    current->note_write(offset + done, written);
    done += written;
  }
  return done;
}

ssize_t __wrap_writev(int file, const iovec* parts, int count) {
  ssize_t written = __real_writev(file, parts, count);
  if (current == nullptr || written <= 0) return written;
  const off_t end = ::lseek(file, 0, SEEK_CUR);
  if (end < 0) return -1;
  const off_t begin = end - written;
  current->note_write(begin, written);
  // LMDB seeks before each call, so the rest need not move the file's position.
  ssize_t wanted = 0;
  for (const iovec& part : std::span(parts, count)) {
    wanted += static_cast<ssize_t>(part.iov_len);
    const ssize_t left = wanted - written;
    if (left <= 0) continue;
    const char* rest = static_cast<const char*>(part.iov_base) + part.iov_len - left;
    if (const ssize_t more = __wrap_pwrite(file, rest, left, begin + written); more != left) {
      return more;
    }
    written = wanted;
  }
  return written;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace roamtree::store

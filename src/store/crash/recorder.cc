#include "store/crash/recorder.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <mutex>

#include "base/check.h"

namespace roamtree::store {
namespace {

// Held for the whole of each replaced call, so that they happen one at a time.
std::mutex mutex;
Recorder* current = nullptr;
// The calls that the recorder itself makes are passed on.
thread_local bool is_inside = false;

struct stat about(int descriptor) {
  struct stat found {};
  RT_CHECK(::fstat(descriptor, &found) == 0);
  return found;
}

}  // namespace

Recorder::Recorder(DiskImage image, Path root, Observer observer, SyncFilter ignores_sync)
    : image_(std::move(image)),
      root_(std::move(root)),
      observer_(std::move(observer)),
      ignores_sync_(std::move(ignores_sync)) {
  for (const auto& [number, path] : image_.write_to(root_)) {
    File file = std::move(File::open(path, O_RDONLY).value);
    const ino_t inode = about(file.descriptor()).st_ino;
    watched_[inode] = {number, std::move(file)};
  }
  const std::lock_guard lock(mutex);
  RT_CHECK(std::exchange(current, this) == nullptr);
}

Recorder::~Recorder() {
  const std::lock_guard lock(mutex);
  current = nullptr;
}

// `work` is given null if nothing is being recorded.
ssize_t Recorder::watch(absl::FunctionRef<ssize_t(Recorder*)> work) {
  if (is_inside) return work(nullptr);
  const std::lock_guard lock(mutex);
  is_inside = true;
  if (current != nullptr) current->scan();
  const ssize_t result = work(current);
  const int error = errno;
  if (current != nullptr) current->scan();
  is_inside = false;
  errno = error;
  return result;
}

void Recorder::between_steps(absl::FunctionRef<void()> change) {
  watch([&](Recorder* /*self*/) {
    change();
    observer_(image_);
    return 0;
  });
}

ssize_t Recorder::change(absl::FunctionRef<ssize_t()> call) {
  return watch([&](Recorder* /*recorder*/) { return call(); });
}

// With O_DSYNC the write may be torn while it runs. Afterwards its bytes, and no others, are
// durable.
ssize_t Recorder::write(int descriptor, off_t offset, absl::FunctionRef<ssize_t()> call) {
  return watch([&](Recorder* recorder) {
    const ssize_t count = call();
    if (recorder == nullptr || count <= 0 || (::fcntl(descriptor, F_GETFL) & O_DSYNC) == 0) {
      return count;
    }
    recorder->scan();
    DiskImage::Inode* inode = recorder->inode_to_sync(descriptor);
    if (inode == nullptr) return count;
    const std::string written = inode->bytes.back()->substr(offset, count);
    for (DiskImage::Bytes& state : inode->bytes) {
      std::string bytes = *state;
      bytes.resize(std::max<size_t>(bytes.size(), offset + count));
      state = std::make_shared<const std::string>(std::move(bytes.replace(offset, count, written)));
    }
    const auto repeats =
        std::ranges::unique(inode->bytes, [](auto& a, auto& b) { return *a == *b; });
    inode->bytes.erase(repeats.begin(), repeats.end());
    recorder->observer_(recorder->image_);
    return count;
  });
}

ssize_t Recorder::sync(int descriptor, absl::FunctionRef<ssize_t()> call) {
  return watch([&](Recorder* recorder) {
    const ssize_t result = call();
    if (recorder == nullptr || result != 0) return result;
    DiskImage::Inode* inode = recorder->inode_to_sync(descriptor);
    if (inode == nullptr || inode->names.size() + inode->bytes.size() == 1) return result;
    if (inode->is_directory()) {
      inode->names = {inode->names.back()};
    } else {
      inode->bytes = {inode->bytes.back()};
    }
    recorder->observer_(recorder->image_);
    return result;
  });
}

DiskImage::Inode* Recorder::inode_to_sync(int descriptor) {
  const struct stat file = about(descriptor);
  const auto found = watched_.find(file.st_ino);
  if (found == watched_.end() || about(found->second.file.descriptor()).st_dev != file.st_dev) {
    return nullptr;
  }
  const Path path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  return ignores_sync_(path) ? nullptr : &image_.inodes[found->second.number];
}

void Recorder::scan() {
  bool changed = false;
  scan(root_, changed);
  if (changed) observer_(image_);
}

std::optional<DiskImage::InodeNumber> Recorder::scan(const Path& path, bool& changed) {
  auto [opened, file] = File::open(path, O_RDONLY);
  if (!opened.ok()) return std::nullopt;
  const struct stat found = about(file.descriptor());
  if (!watched_.contains(found.st_ino)) {
    watched_[found.st_ino] = {image_.inodes.size(), std::move(file)};
    DiskImage::Inode& inode = image_.inodes.emplace_back();
    if (S_ISDIR(found.st_mode)) {
      inode.names.emplace_back();
    } else {
      inode.bytes.push_back(std::make_shared<const std::string>());
    }
  }
  const auto& [number, held] = watched_[found.st_ino];

  if (!S_ISDIR(found.st_mode)) {
    std::string bytes;
    std::vector<DiskImage::Bytes>& states = image_.inodes[number].bytes;
    if (!held.read(0, found.st_size, bytes).ok() || bytes == *states.back()) return number;
    states.push_back(std::make_shared<const std::string>(std::move(bytes)));
    changed = true;
    return number;
  }
  DiskImage::Names names;
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (const auto child = scan(entry.path(), changed)) names[entry.path().filename()] = *child;
  }
  if (names == image_.inodes[number].names.back()) return number;
  image_.inodes[number].names.push_back(std::move(names));
  changed = true;
  return number;
}

}  // namespace roamtree::store

// These are in this file so that the linker takes them whenever it takes the recorder.
using roamtree::store::Recorder;
#define REAL(name) reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name))

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  return Recorder::write(file, offset, [&] { return REAL(pwrite)(file, bytes, size, offset); });
}

ssize_t writev(int file, const iovec* pieces, int count) {
  return Recorder::change([&] { return REAL(writev)(file, pieces, count); });
}

int ftruncate(int file, off_t size) noexcept {
  return static_cast<int>(Recorder::change([&] { return REAL(ftruncate)(file, size); }));
}

int mkdir(const char* path, mode_t mode) noexcept {
  return static_cast<int>(Recorder::change([&] { return REAL(mkdir)(path, mode); }));
}

int rename(const char* from, const char* to) noexcept {
  return static_cast<int>(Recorder::change([&] { return REAL(rename)(from, to); }));
}

int unlink(const char* path) noexcept {
  return static_cast<int>(Recorder::change([&] { return REAL(unlink)(path); }));
}

int fsync(int file) {
  return static_cast<int>(Recorder::sync(file, [&] { return REAL(fsync)(file); }));
}

int fdatasync(int file) {
  return static_cast<int>(Recorder::sync(file, [&] { return REAL(fdatasync)(file); }));
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

#include "store/data_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include <fmt/format.h>

namespace roamtree::store {
namespace {

constexpr const char* kLockFile = "lock";

// The kernel releases the lock when the process ends, however that happens.
Result<File> take_lock(const Path& directory) {
  Result<File> lock = File::open(directory / kLockFile, O_RDWR | O_CREAT);
  if (!lock.ok()) return lock;
  if (::flock(lock.value.descriptor(), LOCK_EX | LOCK_NB) == 0) {
    // Jobs that tidy take empty files. Nothing else depends on this.
    if (lock.value.size().value == 0) lock.value.truncate(1);
    return lock;
  }
  if (errno != EWOULDBLOCK) return cannot("lock", directory, errno);
  return Status{Status::kFatal,
                fmt::format("Another server is using {}; stop it, or give this one a directory of "
                            "its own.",
                            directory.string())};
}

bool is_named(const File& file, const Path& path) {
  struct stat held {};
  struct stat named {};
  return ::fstat(file.descriptor(), &held) == 0 && ::stat(path.c_str(), &named) == 0 &&
         held.st_ino == named.st_ino && held.st_dev == named.st_dev;
}

// Only newer kernels tell of a mount that is on its parent's device.
bool is_mount_point(const Path& folder) {
  struct statx own {};
  struct statx parent {};
  return ::statx(AT_FDCWD, folder.c_str(), 0, 0, &own) == 0 &&
         ::statx(AT_FDCWD, folder.parent_path().c_str(), 0, 0, &parent) == 0 &&
         ((own.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ||
          own.stx_dev_major != parent.stx_dev_major || own.stx_dev_minor != parent.stx_dev_minor);
}

// `file` is the folder that was at `real_path`. `path` leads there.
Status check_that_it_was_deleted(const File& file, const Path& path, const Path& real_path) {
  struct stat held {};
  if (::fstat(file.descriptor(), &held) != 0) return cannot("examine", path, errno);
  struct stat nearest {};
  for (Path next = real_path; ::stat(next.c_str(), &nearest) != 0; next = next.parent_path()) {
    if (errno != ENOENT || !next.has_relative_path()) return cannot("examine", next, errno);
  }
  if (held.st_nlink == 0 && nearest.st_dev == held.st_dev) return {};
  return {Status::kFatal,
          fmt::format("{} has been renamed, or its disk unmounted; put it back.", path.string())};
}

// Where the path leads, though nothing be there.
Path follow_links(Path path) {
  // As in the kernel.
  constexpr int kMostLinks = 40;
  for (int links = 0; links < kMostLinks; links++) {
    std::error_code error;
    const Path target = std::filesystem::read_symlink(path, error);
    if (error) break;
    path = path.parent_path() / (target.has_filename() ? target : target.parent_path());
  }
  return path;
}

}  // namespace

Status make_folder(const Path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) {
    // An earlier process may have been killed between making it and syncing its name, unless the
    // parent is closed to this user.
    const Path parent = path / "..";
    return ::access(parent.c_str(), R_OK | W_OK) == 0 ? sync_directory(parent) : Status{};
  }
  if (Status status = make_folder(path.parent_path()); !status.ok()) return status;
  std::filesystem::create_directory(path, error);
  if (error) return cannot("create the directory", path, error.value());
  return sync_directory(path.parent_path());
}

Result<std::unique_ptr<DataFolder>> DataFolder::take(const Path& path) {
  auto folder = std::make_unique<DataFolder>(path);
  if (Status status = folder->lock(); !status.ok()) return status;
  Result<File> lock = File::open(path / kLockFile, O_RDWR);
  if (!lock.ok()) return lock.status;
  folder->first_lock_ = std::move(lock.value);
  std::error_code error;
  folder->real_path_ = std::filesystem::canonical(path, error);
  if (error) return cannot("find the directory", path, error.value());
  return folder;
}

Status DataFolder::hold(const Path& folder) {
  std::error_code error;
  const Path real_path = std::filesystem::canonical(folder, error);
  if (error) return cannot("find the directory", folder, error.value());
  if (real_path == real_path_ / folder.filename() && !is_mount_point(real_path)) return {};
  Result<File> opened = File::open(real_path, O_RDONLY | O_DIRECTORY);
  const std::lock_guard guard(mutex_);
  if (opened.ok()) apart_[folder] = {real_path, std::move(opened.value)};
  return opened.status;
}

Status DataFolder::keep() {
  const std::lock_guard guard(mutex_);
  if (is_named(lock_, path_ / kLockFile)) return {};
  Status status = is_named(folder_, path_) ? Status{} : make_again();
  if (status.ok()) {
    note_loss(path_ / kLockFile);
    status = lock();
  }
  // To stop the server would destroy its open files.
  if (!status.ok()) status.code = Status::kNoRoom;
  return status;
}

Status DataFolder::ensure(const Path& folder) {
  Status status = keep();
  if (status.ok()) status = ensure_if_apart(folder);
  if (!status.ok()) return status;
  note_loss(folder);
  return ensure_folder(folder);
}

Status DataFolder::ensure_if_apart(const Path& folder) {
  const std::lock_guard guard(mutex_);
  const auto found = apart_.find(folder);
  if (found == apart_.end()) return {};
  auto& [real_path, held] = found->second;
  if (!is_named(held, real_path)) {
    Status status = check_that_it_was_deleted(held, folder, real_path);
    if (status.ok()) status = make_folder(real_path);
    if (!status.ok()) return status;
    Result<File> made = File::open(real_path, O_RDONLY | O_DIRECTORY);
    if (!made.ok()) return made.status;
    held = std::move(made.value);
  }
  // With the folder, that makes two parts.
  note_loss(folder / ".");
  note_loss(folder);
  // A link on the way may have gone too.
  return is_there(folder / ".").value ? Status{} : make_folder(follow_links(folder));
}

void DataFolder::note_loss(const Path& part) {
  const std::lock_guard guard(lost_mutex_);
  lost_parts_.insert(part);
  lost_count_ = lost_parts_.size();
}

Status DataFolder::lock() {
  if (Status status = make_folder(path_); !status.ok()) return status;
  Result<File> folder = File::open(path_, O_RDONLY | O_DIRECTORY);
  if (!folder.ok()) return folder.status;
  Result<File> taken = take_lock(path_);
  if (!taken.ok()) return taken.status;
  folder_ = std::move(folder.value);
  lock_ = std::move(taken.value);
  return {};
}

Status DataFolder::make_again() {
  if (Status status = check_that_it_was_deleted(folder_, path_, real_path_); !status.ok()) {
    return status;
  }
  note_loss(path_);
  return make_folder(real_path_);
}

}  // namespace roamtree::store

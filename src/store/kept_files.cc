#include "store/kept_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <thread>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace roamtree::store {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{50};
constexpr int kAttemptsPerWarning = 200;
constexpr const char* kRestartNeeded =
    "The data directory's files were deleted or moved, so this server confirms no more writes; "
    "stop it with SIGTERM, and start it again on the files that it has put back.";

// Another file may have taken the name, and nobody knows what that holds.
Status move_aside(const Path& path) {
  struct stat other {};
  if (::stat(path.c_str(), &other) != 0 || other.st_size == 0) return {};
  return rename_file(path, fmt::format("{}.displaced-{}", path.string(), other.st_ino));
}

// A crash must not leave part of the file under its name.
Status copy_back(const File& file, const Path& draft, const Path& path,
                 const std::function<void()>& before_naming) {
  std::error_code error;
  std::filesystem::copy_file(fmt::format("/proc/self/fd/{}", file.descriptor()), draft,
                             std::filesystem::copy_options::overwrite_existing, error);
  if (error) return cannot("put back", path, error.value());
  const Result<File> copy = File::open(draft, O_RDONLY);
  Status status = copy.ok() ? copy.value.sync() : copy.status;
  // The library reports no error if the disk fills midway.
  if (status.ok() && !is_as_long_as(copy.value, file)) status = cannot("put back", path, ENOSPC);
  if (status.ok() && before_naming) before_naming();
  if (status.ok()) status = move_aside(path);
  return status.ok() ? rename_file(draft, path) : status;
}

}  // namespace

bool is_as_long_as(const File& copy, const File& original) {
  const Result<uint64_t> copied = copy.size();
  const Result<uint64_t> wanted = original.size();
  return copied.ok() && wanted.ok() && copied.value >= wanted.value;
}

Result<bool> put_back_if_lost(const File& file, const Path& path, DataFolder& data_folder,
                              const std::function<void()>& before_naming) {
  struct stat held {};
  struct stat named {};
  if (::fstat(file.descriptor(), &held) != 0) return cannot("examine", path, errno);
  if (::stat(path.c_str(), &named) != 0 && errno != ENOENT) return cannot("examine", path, errno);
  if (named.st_ino == held.st_ino && named.st_dev == held.st_dev) return false;
  const Path draft = path.string() + ".back";
  Status status = data_folder.ensure(path.parent_path());
  if (status.ok()) status = copy_back(file, draft, path, before_naming);
  if (!status.ok()) {
    ::unlink(draft.c_str());
    // To stop the server would destroy the file.
    status.code = Status::kNoRoom;
    return status;
  }
  spdlog::warn(
      "Another program deleted or renamed {}, which holds data, and it has been put back; stop "
      "that program.",
      path.string());
  return true;
}

Result<KeptFiles::Kept> KeptFiles::open(const Path& path) {
  Result<File> opened = File::open(path, O_RDWR);
  if (!opened.ok()) return opened.status;
  struct stat about {};
  if (::fstat(opened.value.descriptor(), &about) != 0) return cannot("examine", path, errno);
  return Kept{std::move(opened.value), about.st_ino, about.st_size};
}

Status KeptFiles::keep(const Path& path) {
  const std::lock_guard lock(mutex_);
  if (files_.contains(path)) return {};
  Result<Kept> opened = open(path);
  if (opened.ok()) files_[path] = std::move(opened.value);
  return opened.status;
}

void KeptFiles::release(const Path& path) {
  const std::lock_guard lock(mutex_);
  files_.erase(path);
}

Status KeptFiles::mend(Findings& findings) {
  for (int attempts = 0;; attempts++) {
    Status status = mend_others_();
    if (status.code == Status::kFatal) return status;
    {
      const std::lock_guard lock(mutex_);
      // One that is put back may free the room that another lacks.
      for (auto& [path, kept] : files_) {
        Status own = mend_one(path, kept, findings);
        if (own.ok()) continue;
        if (own.code != Status::kNoRoom && !own.is_missing) return own;
        status = std::move(own);
      }
    }
    if (status.ok() && !data_folder_.may_have_moved()) return status;
    if (status.ok()) {
      if (!wait(kRestartNeeded, attempts))
        return {Status::kFatal, kRestartNeeded, /*may_pass=*/true};
    } else if (!wait_after(status, attempts)) {
      return {Status::kFatal, status.sentence, /*may_pass=*/true};
    }
  }
}

Status KeptFiles::mend_one(const Path& path, Kept& kept, Findings& findings) {
  struct stat named {};
  if (::stat(path.c_str(), &named) == 0 && named.st_ino == kept.inode &&
      named.st_size >= kept.bytes) {
    kept.bytes = named.st_size;
    return {};
  }
  findings.has_changed = true;
  if (Status status = put_back_if_lost(kept.file, path, data_folder_, before_naming_).status;
      !status.ok())
    return status;
  auto [status, found] = open(path);
  if (status.ok() && found.bytes < kept.bytes) {
    findings.has_lost_bytes = true;
    found.bytes = kept.bytes;
    status = found.file.allocate(kept.bytes);
    if (status.ok()) status = found.file.truncate(kept.bytes);
    if (status.ok()) status = found.file.sync();
  }
  if (status.ok()) kept = std::move(found);
  return status;
}

Status KeptFiles::repeat_while_missing(const Path& folder, absl::FunctionRef<Status()> work) {
  for (int attempts = 0;; attempts++) {
    Status status = work();
    if (!status.is_missing || !wait_after(status, attempts)) return status;
    data_folder_.ensure(folder);
  }
}

bool KeptFiles::wait_after(const Status& failure, int attempts) const {
  return wait(
      fmt::format(
          "{}. Another program has removed files that hold data. Do not stop this server until it "
          "has put them back, for which it needs its data directory, and room on that disk.",
          failure.sentence.substr(0, failure.sentence.rfind(';'))),
      attempts);
}

bool KeptFiles::wait(std::string_view warning, int attempts) const {
  if (!waits_) return false;
  if (attempts % kAttemptsPerWarning == 1) spdlog::warn("{}", warning);
  std::this_thread::sleep_for(kRetryInterval);
  return true;
}

}  // namespace roamtree::store

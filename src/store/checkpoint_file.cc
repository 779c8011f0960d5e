#include "store/checkpoint_file.h"

#include <fmt/format.h>

namespace roamtree::store {

Result<Checkpoint> CheckpointFile::commit(const Changes& changes, bool with_spare_record) {
  Result<Checkpoint> committed = commit_if_room(changes, with_spare_record);
  if (committed.status.code != Status::kNoRoom) return committed;
  committed.status.code = Status::kFatal;
  return fail(committed.status);
}

Status CheckpointFile::with_retries(absl::FunctionRef<Status()> attempt) const {
  for (int attempts = 1;; attempts++) {
    Status status = attempt();
    if (status.code != Status::kDamaged || attempts == kReadAttempts) return status;
    if (Status disk = check_that_disk_reads(path_); !disk.ok()) return disk;
  }
}

Status CheckpointFile::fail(Status status) {
  if (status.code == Status::kDamaged) {
    if (Status disk = check_that_disk_reads(path_); !disk.ok()) status = std::move(disk);
  }
  const std::lock_guard lock(mutex_);
  // Damage costs a replica and kFatal the server, so the one never hides the other.
  if (failure_.ok() || status.code == Status::kFatal) failure_ = std::move(status);
  return failure_;
}

Status CheckpointFile::damaged(std::string_view why) const {
  return {Status::kDamaged, fmt::format("{} is damaged: {}.", path_.string(), why)};
}

}  // namespace roamtree::store

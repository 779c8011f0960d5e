// The log's real files. They are written past the page cache, with O_DIRECT and O_DSYNC, so a
// commit is one system call on a thread that does nothing else (journal/shared-log.md).
#pragma once

#include <optional>
#include <string>

#include "store/disk.h"
#include "store/file.h"
#include "store/workers.h"

namespace roamtree::store {

class DirectLogFiles final : public LogFiles {
 public:
  DirectLogFiles(Path directory, Path operators_folder, const CompletionQueue& completion_queue)
      : directory_(std::move(directory)),
        operators_folder_(std::move(operators_folder)),
        completion_queue_(completion_queue) {}

  Result<std::vector<FileId>> list() override;
  Result<uint64_t> settle(FileId file) override;
  Result<std::string> read(FileId file, uint64_t offset, size_t size) override;
  Status cut(FileId file, uint64_t size) override;
  void write(FileId file, uint64_t offset, std::string bytes, bool sync,
             Done<Status> done) override;
  void reserve(FileId file, uint64_t size, Done<Status> done) override;
  void remove(FileId file, Done<Status> done) override;
  void set_aside(FileId file, Done<Status> done) override;

 private:
  Path path_of(FileId file) const;
  Result<File> open_for_writing(FileId file, bool sync) const;
  Status write_now(FileId file, uint64_t offset, std::string_view bytes, bool sync);
  Status reserve_now(FileId file, uint64_t size) const;
  Status set_aside_now(FileId file) const;

  const Path directory_;
  const Path operators_folder_;
  const CompletionQueue& completion_queue_;

  // Used only by the committing thread: the file that it last wrote, and whether that was opened
  // with O_DSYNC.
  File tail_;
  std::optional<std::pair<FileId, bool>> tail_is_;

  Workers committer_{"log-commit", 1, ThreadPriority::kPrompt};
  Workers preparer_{"log-prepare", 1, ThreadPriority::kBackground};
};

}  // namespace roamtree::store

// The log's real files. They are written past the page cache, with O_DIRECT and O_DSYNC, so a
// commit is one system call on a thread that does nothing else (journal/shared-log.md).
//
// A file's room is allocated before it is written, so a full disk fails no write and no sync. Free
// space is any program's to take. So two files hold room of their own, and become segments once no
// other can be made. The log needs two, since it frees one only while it writes another.
//
// Jobs that tidy take empty files, so these are padded with one block of zeros, once no older
// release may have to use them. If one is lost all the same, it stops counting and is made again.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "store/disk.h"
#include "store/file.h"
#include "store/kept_files.h"
#include "store/log_end_note.h"
#include "store/workers.h"

namespace roamtree::store {

class DirectLogFiles final : public LogFiles {
 public:
  DirectLogFiles(Path directory, Path operators_folder, const CompletionQueue& completion_queue,
                 uint64_t held_segment_bytes, DataFolder& data_folder,
                 std::function<Status()> mend_others)
      : directory_(std::move(directory)),
        operators_folder_(std::move(operators_folder)),
        completion_queue_(completion_queue),
        held_segment_bytes_(held_segment_bytes),
        end_note_(directory_.parent_path()),
        kept_(
            data_folder,
            [this, mend_others = std::move(mend_others)] {
              const Status status = mend_others();
              return status.ok() ? end_note_.keep() : status;
            },
            [this] { end_note_.note_second_log(); }) {}

  ~DirectLogFiles() override;

  Result<std::vector<FileId>> list() override;
  Result<uint64_t> least_end() override { return end_note_.load(); }
  Result<uint64_t> settle(FileId file) override;
  Result<std::string> read(FileId file, uint64_t offset, size_t size) override;
  Status cut(FileId file, uint64_t size) override;
  void write(FileId file, uint64_t offset, std::string bytes, bool sync,
             Done<Status> done) override;
  void read_back(FileId file, uint64_t offset, size_t size,
                 Done<Result<std::string>> done) override;
  void reserve(FileId file, uint64_t size, Done<Result<uint64_t>> done) override;
  uint64_t held_bytes() const override { return held_bytes_; }
  void pad_held_files() override;
  // Any thread may call this, and one should every few seconds.
  void check_held_files();
  void remove(FileId file, Done<Status> done) override;
  void set_aside(FileId file, Done<Status> done) override;

 private:
  Path path_of(FileId file) const;
  Result<File> open_for_writing(FileId file, bool sync) const;
  Status write_now(FileId file, uint64_t offset, std::string_view bytes, bool sync);
  Status write_tail(FileId file, uint64_t offset, std::string_view bytes, bool sync);
  bool was_tail_cut_before(uint64_t offset) const;
  Result<uint64_t> reserve_now(FileId file, uint64_t size);
  Status extend(FileId file, uint64_t size, bool is_allocated) const;
  Path path_of_held(int number) const;
  bool is_held(int number) const;
  uint64_t count_held_bytes() const;
  void hold_room();
  void mend_held_files();
  void pad_held_files_now() const;
  Status set_aside_now(FileId file) const;

  const Path directory_;
  const Path operators_folder_;
  const CompletionQueue& completion_queue_;
  const uint64_t held_segment_bytes_;
  std::atomic<uint64_t> held_bytes_ = 0;
  std::atomic<bool> pads_held_files_ = false;
  std::atomic<bool> is_check_queued_ = false;
  // Used only by the preparing thread: another program took a held file, which is not back yet.
  bool has_lost_room_ = false;
  LogEndNote end_note_;
  // Every segment that this process has replayed, prepared or written.
  KeptFiles kept_;
  // Used only by the loop's thread.
  std::optional<FileId> last_written_;

  // Used only by the committing thread: the file that it last wrote, and whether that was opened
  // with O_DSYNC.
  File tail_;
  std::optional<std::pair<FileId, bool>> tail_is_;
  // The tail has at least this much room.
  uint64_t tail_bytes_ = 0;
  // No write has reported that yet.
  bool has_lost_bytes_ = false;

  Workers committer_{"log-commit", 1, ThreadPriority::kPrompt};
  Workers preparer_{"log-prepare", 1, ThreadPriority::kBackground};
};

}  // namespace roamtree::store

// A file beside the log's folder, which says how far the log is known to have reached.
//
// A server cannot tell whether files of its log were deleted or moved. It puts them back and
// carries on (store/kept_files.h), so there may then be two logs, of which the moved one lacks
// every later write. No such write is confirmed until the note names a position that only the true
// log has reached. A start takes a shorter log for one that has lost records
// (store/log_recovery.h).
//
// The write that meets the loss may be in both logs. So the first two after each loss are noted, by
// a later process if this one makes fewer. A directory whose log was never put back has no note.
//
// So the note is stored before a second log exists, and a process that was started on an older
// log does not raise it.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "store/file.h"

namespace roamtree::store {

// After `load`, only the thread that writes the log may call these.
class LogEndNote {
 public:
  static constexpr const char* kFile = "log.end";

  explicit LogEndNote(const Path& data_directory) : path_(data_directory / kFile) {}

  // Returns the position, or zero if there is no note.
  Result<uint64_t> load();
  // A copy is about to take the name of a file of the log. That may be the last copy, so this does
  // not wait for room. An empty note takes none, and tells the next start as much.
  void note_second_log();
  // These blocks are durable, and `keep` must succeed before they are confirmed.
  void note_written(std::string_view blocks);
  // Durably writes the note if it has changed, or another program has removed or cut it. Returns
  // kNoRoom if that must wait.
  Status keep();

 private:
  void note_loss();

  const Path path_;
  uint64_t end_ = 0;
  uint32_t batches_to_note_ = 0;
  // Of the block before `end_`.
  uint64_t last_checksum_ = 0;
  // Whether this process's log is the one that the note describes. Its first batch shows that.
  std::optional<bool> is_noted_log_;
  bool is_needed_ = false;
  bool is_stored_ = false;
};

}  // namespace roamtree::store

// A backup whose files have been read to their ends, and found sound. A later reading gives no row
// that differs from the first, and throws a Failure instead.
#pragma once

#include <fstream>
#include <string>
#include <vector>

#include "backup/overlay.h"
#include "cli/backup_file.h"
#include "cli/file_lock.h"
#include "cli/lanes.h"
#include "cli/spool.h"
#include "cli/terminal.h"

namespace roamtree::cli {

// The part of `wanted` that was backed up. Throws a Failure if there is none.
KeyRange clip(const pb::BackupHeader& header, const KeyRange& wanted);

class CheckedBackup {
 public:
  // Each file but the first must hold the changes since the one before. A lone "-" is standard
  // input.
  explicit CheckedBackup(std::vector<std::string> paths, bool shows_progress = true);
  // For a file without a name, which has just been written.
  explicit CheckedBackup(std::fstream file);
  CheckedBackup(const CheckedBackup&) = delete;

  // That of the first file.
  const pb::BackupHeader& header() const { return header_; }
  // These three are of the last file.
  uint64_t number() const { return header_.number() + names_.size() - 1; }
  const pb::BackupInstant& instant() const { return instant_; }
  const std::vector<pb::Patch>& later_patches() const { return later_patches_; }
  // Tells this backup from all others. For an instant, it is the sum of its series and its number.
  uint64_t id() const { return id_; }

  // Later readings give this row instead of the files' row of that key.
  void amend(const tree::Row& row);

  RowSource rows(const KeyRange& range);
  uint64_t bytes() const { return checked_bytes_; }
  // Visits, in order, each key of the range that the index or the backup holds. The row of
  // whichever does not hold it is null.
  using Visitor = std::function<void(const Row* present, const Row* saved)>;
  void compare(Client& client, const KeyRange& range, const Visitor& visit);
  // These two also tell what was erased, for files that hold only changes.
  backup::Overlay::Reading read(const KeyRange& range);
  KeyRanges cleared() const { return overlay_.cleared(); }

 private:
  struct Source {
    size_t file = 0;
    BackupReader::Place place;
  };

  void open(size_t file);
  void check(std::istream& input, std::ostream* copy, ProgressLine* progress);
  bool follows(const pb::BackupHeader& next) const;
  std::string load(size_t patch);

  std::vector<std::string> names_;
  // On the first file, so that no follower removes these.
  net::Descriptor lock_;
  // One file is open at a time.
  std::fstream file_;
  size_t open_file_ = 0;
  uint64_t checked_bytes_ = 0;

  pb::BackupHeader header_;
  pb::BackupInstant instant_;
  std::vector<pb::Patch> later_patches_;
  uint64_t id_ = 0;
  backup::Overlay overlay_;
  // Where each of its patches is.
  std::vector<Source> sources_;
  // The rows of the patches that follow those.
  std::vector<std::string> amendments_;
};

}  // namespace roamtree::cli

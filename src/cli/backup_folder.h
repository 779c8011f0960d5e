// The folder that `backup --follow` writes, as its files' names show it at one time.
//
// Each instant is one file, which is never changed. The first holds every row, and each later one
// the changes since the one before. Now and then an instant gets a *whole* file as well, so that
// the files before it are needed only for earlier instants.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "cli/checked_backup.h"

namespace roamtree::cli {

// As in 2027-01-08T19:45:00.123Z.
std::string format_time(uint64_t time_ms);
// For a flag: that form, with any zone, or seconds since 1970.
uint64_t parse_time(std::string_view flag, const std::string& text);
// Throws a Failure if --at is after a backup's last instant, and has not come yet.
void require_past(uint64_t at_ms, uint64_t last_instant_ms);

// The name of a file with this header and an instant of this time.
std::string file_name_of(const pb::BackupHeader& header, uint64_t time_ms);

// All that finds the folder unsound, or without what it wants, throws a Failure.
class BackupFolder {
 public:
  explicit BackupFolder(std::filesystem::path path);

  bool empty() const { return instants_.empty(); }
  bool has(uint64_t number) const { return instants_.contains(number); }
  bool has_changes(uint64_t number) const {
    return has(number) && !instants_.at(number).changes.empty();
  }
  std::string name() const { return path_; }
  uint64_t time_of(uint64_t number) const { return instants_.at(number).time_ms; }
  // These two give zero if there is none. A *rollback* is as in pb::BackupInstant.
  uint64_t first_after(uint64_t number) const;
  uint64_t last_before_rollback() const;
  // The number of the latest instant, or of the latest up to a time. Times fall where the cluster's
  // was reset. One that has then come twice is refused, unless it is exactly an instant's.
  uint64_t latest(std::optional<uint64_t> up_to_ms = {}) const;
  // That of its latest file.
  pb::BackupHeader header() const;

  // The smallest file that ends in this instant.
  std::string file_of(uint64_t number) const;
  pb::BackupInstant instant_of(uint64_t number) const;
  // The files that make up an instant: a whole one, and the changes since.
  std::vector<std::string> files_of(uint64_t number) const;
  // The changes that lead from one instant to a later one.
  std::vector<std::string> files_between(uint64_t earlier, uint64_t later) const;
  std::unique_ptr<CheckedBackup> check(uint64_t number) const;
  // Removes the files that only older instants need. An instant must be that old by this machine's
  // clock, and also by the cluster's. It keeps the last one before each rollback, those that some
  // process is reading, and those in `needed`.
  void remove_older_than(Duration age, const pb::BackupInstant& latest,
                         const std::vector<uint64_t>& needed) const;

 private:
  // Either path may be empty.
  struct Files {
    uint64_t time_ms = 0;
    std::string whole;
    std::string changes;
  };

  const std::filesystem::path path_;
  std::map<uint64_t, Files> instants_;
};

}  // namespace roamtree::cli

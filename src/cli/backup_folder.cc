#include "cli/backup_folder.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cli/failure.h"

namespace roamtree::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWhole = ".whole";
constexpr const char* kChanges = ".changes";
// It has no colon, which some file systems and copying tools refuse.
constexpr const char* kTimeInName = "%Y-%m-%dT%H%M%E3SZ";
constexpr size_t kDigitsInName = 10;

std::string format_time_as(const char* format, uint64_t time_ms) {
  return absl::FormatTime(format, absl::FromUnixMillis(static_cast<int64_t>(time_ms)),
                          absl::UTCTimeZone());
}

std::optional<uint64_t> parse_time_as(const char* format, const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(format, text, &time, nullptr)) return std::nullopt;
  return std::max<int64_t>(absl::ToUnixMillis(time), 0);
}

}  // namespace

std::string format_time(uint64_t time_ms) {
  return format_time_as("%Y-%m-%dT%H:%M:%E3SZ", time_ms);
}

uint64_t parse_time(std::string_view flag, const std::string& text) {
  for (const char* format :
       {"%Y-%m-%d%ET%H:%M:%E*S %Ez", "%Y-%m-%d %H:%M:%E*S %Ez", "%Y-%m-%d%ET%H:%M %Ez"}) {
    if (const std::optional<uint64_t> time_ms = parse_time_as(format, text)) return *time_ms;
  }
  double seconds = 0;
  if (absl::SimpleAtod(text, &seconds) && seconds >= 0 && seconds * 1000 <= kLatestExpiryMs) {
    return std::llround(seconds * 1e6) / 1000;
  }
  throw bad_input(
      "{} cannot be '{}'; give a time with its zone, such as 2027-01-08T19:45:00Z or "
      "2027-01-08T20:45:00+01:00, or seconds since 1970.",
      flag, escape(text));
}

std::string file_name_of(const pb::BackupHeader& header, uint64_t time_ms) {
  return fmt::format("{:0{}}-{}{}", header.number(), kDigitsInName,
                     format_time_as(kTimeInName, time_ms),
                     header.has_since_ms() ? kChanges : kWhole);
}

BackupFolder::BackupFolder(fs::path path) : path_(std::move(path)) {
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    const fs::path kind = entry.path().extension();
    const std::string stem = entry.path().stem();
    uint64_t number = 0;
    if ((kind != kWhole && kind != kChanges) || stem.size() <= kDigitsInName ||
        !absl::SimpleAtoi(stem.substr(0, kDigitsInName), &number)) {
      continue;
    }
    if (const auto time_ms = parse_time_as(kTimeInName, stem.substr(kDigitsInName + 1))) {
      Files& files = instants_[number];
      if (files.time_ms != 0 && files.time_ms != *time_ms) {
        throw bad_input(
            "{} has two different instants numbered {}; keep each backup in a folder of its own.",
            path_.string(), number);
      }
      files.time_ms = *time_ms;
      (kind == kWhole ? files.whole : files.changes) = entry.path();
    }
  }
}

uint64_t BackupFolder::latest(std::optional<uint64_t> up_to_ms) const {
  if (empty()) {
    throw bad_input("{} holds no instant; give a folder in which `backup --follow` has stored one.",
                    path_.string());
  }
  for (const auto& [number, files] : std::views::reverse(instants_)) {
    if (files.time_ms > up_to_ms.value_or(UINT64_MAX)) continue;
    if (files.time_ms == up_to_ms || has(number + 1) || number == instants_.rbegin()->first) {
      return number;
    }
    throw bad_input("{} lacks the changes numbered {}; copy that file, or give --at {}.",
                    path_.string(), number + 1, format_time(files.time_ms));
  }
  throw bad_input("The first instant in {} is {}; give --at a later time.", path_.string(),
                  format_time(instants_.begin()->second.time_ms));
}

pb::BackupHeader BackupFolder::header() const {
  const std::string path = file_of(latest());
  std::ifstream file(path);
  if (!file) throw bad_input("Cannot open {}; check its permissions.", path);
  return BackupReader(file, path).header();
}

std::string BackupFolder::file_of(uint64_t number) const {
  return has_changes(number) ? instants_.at(number).changes : files_of(number).back();
}

std::vector<std::string> BackupFolder::files_of(uint64_t number) const {
  for (const auto& [earlier, files] : std::views::reverse(instants_)) {
    if (earlier > number || files.whole.empty()) continue;
    std::vector<std::string> paths = files_between(earlier, number);
    paths.insert(paths.begin(), files.whole);
    return paths;
  }
  throw bad_input("{} lacks the {} file before that instant; use another copy of the folder.",
                  path_.string(), kWhole);
}

std::vector<std::string> BackupFolder::files_between(uint64_t earlier, uint64_t later) const {
  std::vector<std::string> paths;
  for (uint64_t number = earlier + 1; number <= later; number++) {
    if (!has_changes(number)) {
      throw bad_input(
          "{} lacks the changes numbered {}; copy that file, or give --at an earlier time.",
          path_.string(), number);
    }
    paths.push_back(instants_.at(number).changes);
  }
  return paths;
}

std::unique_ptr<CheckedBackup> BackupFolder::check(uint64_t number) const {
  auto backup = std::make_unique<CheckedBackup>(files_of(number));
  if (backup->header().has_since_ms() || backup->number() != number ||
      backup->instant().time_ms() != instants_.at(number).time_ms) {
    throw bad_input("A file in {} is not what its name says; use another copy of the folder.",
                    path_.string());
  }
  return backup;
}

// The latest go first, so that whatever is left can be restored.
void BackupFolder::remove_before(uint64_t time_ms) const {
  bool is_needed = true;
  for (const auto& [number, files] : std::views::reverse(instants_)) {
    if (is_needed) {
      is_needed = files.whole.empty() || files.time_ms > time_ms;
      continue;
    }
    for (const std::string& path : {files.changes, files.whole}) {
      if (!path.empty()) fs::remove(path);
    }
  }
}

}  // namespace roamtree::cli

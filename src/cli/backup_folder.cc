#include "cli/backup_folder.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cli/failure.h"
#include "net/system_clock.h"

namespace roamtree::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWhole = ".whole";
constexpr const char* kChanges = ".changes";
// It has no colon, which some file systems and copying tools refuse.
constexpr const char* kTimeInName = "%Y-%m-%dT%H%M%E3SZ";
constexpr size_t kDigitsInName = 10;
// By this much, the clock from which --at was read may be ahead of this machine's.
constexpr uint64_t kMostSkewMs = 5000;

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

void require_past(uint64_t at_ms, uint64_t last_instant_ms) {
  if (at_ms <= std::max(last_instant_ms, to_unix_ms(net::SystemClock().wall())) + kMostSkewMs)
    return;
  throw bad_input(
      "--at is {}, which has not come yet; check its zone, or leave it out for the latest instant.",
      format_time(at_ms));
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
  const uint64_t last = instants_.rbegin()->first;
  if (!up_to_ms) return last;
  std::vector<uint64_t> exact;
  std::vector<uint64_t> found;
  for (const auto& [number, files] : instants_) {
    if (files.time_ms == *up_to_ms) exact.push_back(number);
    if (files.time_ms > *up_to_ms) continue;
    if (number == last || time_of(first_after(number)) > *up_to_ms) found.push_back(number);
  }
  if (exact.size() == 1) return exact.front();
  if (found.empty()) {
    throw bad_input("The first instant in {} is {}; give --at a later time.", name(),
                    format_time(instants_.begin()->second.time_ms));
  }
  if (found.size() > 1) {
    throw bad_input(
        "The cluster's time went back, so --at fits two instants of {}; give exactly {} for the "
        "earlier, or {} for the later.",
        name(), format_time(time_of(found.front())), format_time(time_of(found.back())));
  }
  const uint64_t number = found.front();
  if (number == last) require_past(*up_to_ms, time_of(last));
  if (number == last || has(number + 1)) return number;
  throw bad_input("{} lacks the changes numbered {}; copy that file, or give --at {}.", name(),
                  number + 1, format_time(time_of(number)));
}

uint64_t BackupFolder::first_after(uint64_t number) const {
  const auto next = instants_.upper_bound(number);
  return next == instants_.end() ? 0 : next->first;
}

uint64_t BackupFolder::last_before_rollback() const {
  const uint32_t rollbacks = instant_of(latest()).rollbacks();
  if (rollbacks == 0) return 0;
  const auto first_since = std::ranges::partition_point(instants_, [&](const auto& instant) {
    return instant_of(instant.first).rollbacks() < rollbacks;
  });
  return first_since == instants_.begin() ? 0 : std::prev(first_since)->first;
}

pb::BackupInstant BackupFolder::instant_of(uint64_t number) const {
  return CheckedBackup(std::vector{file_of(number)}, /*shows_progress=*/false).instant();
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

// A whole file and the changes up to the next one are kept or removed together. The latest go
// first, so that whatever is left can be restored.
void BackupFolder::remove_older_than(Duration age, const pb::BackupInstant& latest,
                                     const std::vector<uint64_t>& needed) const {
  const auto is_old = [&](const Files& files) {
    return files.time_ms + age / 1ms <= latest.time_ms() &&
           fs::file_time_type::clock::now() -
                   fs::last_write_time(files.changes.empty() ? files.whole : files.changes) >=
               age;
  };
  std::vector<uint64_t> wholes;
  for (const auto& [number, files] : std::views::reverse(instants_)) {
    const bool begins_run = !files.whole.empty() || number == instants_.begin()->first;
    if (begins_run && (!wholes.empty() || is_old(files))) wholes.push_back(number);
  }
  std::vector<uint32_t> rollbacks(wholes.size());
  std::ranges::transform(wholes, rollbacks.begin(), [&](uint64_t number) {
    return latest.rollbacks() == 0 || number == 1 ? 0 : instant_of(number).rollbacks();
  });
  const auto has_rollback = [&](size_t run) {
    return run < wholes.size() && rollbacks[run] != rollbacks[run - 1];
  };
  for (size_t run = 1; run < wholes.size(); run++) {
    const auto is_in_run = [&](uint64_t number) {
      return wholes[run] <= number && number < wholes[run - 1];
    };
    if (has_rollback(run) || std::ranges::any_of(needed, is_in_run) ||
        is_held(instants_.at(wholes[run]).whole)) {
      continue;
    }
    for (auto instant = instants_.find(wholes[run - 1]); instant->first != wholes[run];) {
      const auto& [number, files] = *--instant;
      // By these changes a standby may have to tell that it has reached the rollback.
      const bool keeps_changes = number == wholes[run] && has(number - 1) && has_rollback(run + 1);
      if (!files.changes.empty() && !keeps_changes) fs::remove(files.changes);
      if (!files.whole.empty()) fs::remove(files.whole);
    }
  }
}

}  // namespace roamtree::cli

#include "cli/backup.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "cli/backup_file.h"
#include "cli/failure.h"
#include "cli/records.h"
#include "cli/terminal.h"
#include "client/request_dates.h"
#include "group/date_set.h"
#include "net/socket.h"
#include "store/file.h"

namespace roamtree::cli {
namespace {

namespace fs = std::filesystem;

void require(const store::Status& status) {
  if (!status.ok()) throw Failure(Outcome::kBadInput, status.sentence);
}

// The backup's file. It is written under a name that no other backup can have, and renamed once it
// is whole and durable. It holds every row, so only its owner may read it. A pipe or a device
// cannot be replaced, and is written in place.
class Output {
 public:
  explicit Output(const fs::path& path) : path_(path) {
    if (fs::exists(path) && !fs::is_regular_file(path)) {
      file_ = net::Descriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC));
      check(static_cast<bool>(file_));
      return;
    }
    path_ = fs::weakly_canonical(fs::absolute(path));
    std::string draft = path_.string() + ".partial-XXXXXX";
    file_ = net::Descriptor(mkostemp(draft.data(), O_CLOEXEC));
    check(static_cast<bool>(file_));
    draft_ = draft;
  }
  Output(const Output&) = delete;
  ~Output() {
    std::error_code ignored;
    if (!draft_.empty()) fs::remove(draft_, ignored);
  }

  void write(std::string_view bytes) const {
    while (!bytes.empty()) {
      const ssize_t written = ::write(file_.get(), bytes.data(), bytes.size());
      check(written > 0 || errno == EINTR);
      if (written > 0) bytes.remove_prefix(written);
    }
  }

  void commit() {
    if (draft_.empty()) return;
    check(fsync(file_.get()) == 0);
    require(store::rename_file(draft_, path_));
    draft_.clear();
  }

 private:
  void check(bool succeeded) const {
    if (succeeded) return;
    throw bad_input("Cannot write {} ({}); put the backup somewhere else.", path_.string(),
                    std::generic_category().message(errno));
  }

  fs::path path_;
  // Empty if there is none to remove.
  fs::path draft_;
  net::Descriptor file_;
};

pb::DateSet find_used_dates(Client& client) {
  pb::DateSet merged;
  group::DateSet(ask_for_dates(client), kMaxDateIntervals).save(merged);
  return merged;
}

uint64_t write_rows(Client& client, const KeyRange& range, BackupWriter::Sink sink) {
  ProgressLine progress;
  BackupWriter writer(std::move(sink), range);
  uint64_t count = 0;
  for_each_row(client, {.from = range.low, .to = range.high}, [&](const Row& row) {
    writer.add(row);
    if (++count % kRowsPerProgress == 0) progress.show(fmt::format("Copied {} rows", count));
  });
  // After the scan, so that they cover every write that it saw.
  writer.finish(find_used_dates(client));
  return count;
}

}  // namespace

KeyRange BackupRequest::range() const {
  KeyRange keys{bytes_of(from, escaped), bytes_of(to, escaped)};
  if (std::max(keys.low.size(), keys.high.size()) > kMaxKeyBytes + 1) {
    throw bad_input("--from or --to is too long; use at most {} bytes.", kMaxKeyBytes);
  }
  if (is_below(keys.low, keys.high)) return keys;
  throw bad_input(
      "--from is not below --to, so the range is empty; give the lesser key to --from.");
}

pb::DateSet ask_for_dates(Client& client) {
  const Result result = RequestDates::find_used(client);
  if (!result.ok()) throw Failure(result.outcome, result.message);
  pb::DateSet found;
  found.ParseFromString(result.value.value_or(""));
  return found;
}

void backup(Client& client, const BackupRequest& request) {
  const std::string& path = request.path;
  const KeyRange range = request.range();
  if (path == "-") {
    write_rows(client, range, print);
    return;
  }
  Output output(path);
  const uint64_t count =
      write_rows(client, range, [&](std::string_view bytes) { output.write(bytes); });
  output.commit();
  // Not on standard output, which the path may lead to.
  print_aside(
      fmt::format("Backed up {} rows, each as it was when read: not a point in time.\n", count));
}

}  // namespace roamtree::cli

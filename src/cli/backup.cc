#include "cli/backup.h"

#include <functional>
#include <memory>

#include "cli/backup_folder.h"
#include "cli/backup_follower.h"
#include "cli/capture_runner.h"
#include "cli/draft_file.h"
#include "cli/failure.h"
#include "cli/range_parts.h"
#include "cli/records.h"
#include "cli/restore_guard.h"
#include "cli/row_text.h"

namespace roamtree::cli {
namespace {

pb::DateSet find_used_dates(Client& client) {
  pb::DateSet merged;
  group::DateSet(ask_for_dates(client), backup::kMaxDateIntervals).save(merged);
  return merged;
}

// These two return a sentence on what they have done.
std::string write_plain_scan(Client& client, const KeyRange& range, ByteSink sink) {
  ProgressLine progress;
  BackupWriter writer(std::move(sink), range);
  uint64_t count = 0;
  for_each_row(client, {.from = range.low, .to = range.high}, [&](const Row& row) {
    writer.add(row);
    if (++count % kRowsPerProgress == 0) progress.show(fmt::format("Copied {} rows", count));
  });
  // After the scan, so that they cover every write that it saw.
  writer.finish(find_used_dates(client));
  return fmt::format("Backed up {} rows, each as it was when read: not a point in time.\n", count);
}

std::string write_instant(CaptureRunner& runner, const KeyRange& range, ByteSink sink) {
  InstantWriter writer(std::move(sink), runner.new_header(range));
  runner.start(client::StreamPlace(range), /*period=*/std::nullopt);
  while (true) {
    for (const pb::BackupBlock& block : runner.run()) {
      writer.add(block);
      if (!block.has_instant()) continue;
      return fmt::format("Backed up {} rows and {} changes to them, as of {}.\n",
                         runner.progress().scanned_rows, runner.progress().changes,
                         format_time(block.instant().time_ms()));
    }
  }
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

pb::DateSet ask_for_dates(Client& client, const KeyRange& keys) {
  pb::DateSet all;
  const Result result =
      call_for_each_route(client, keys, client::used_dates_call, [&](const Result& found) {
        pb::DateSet dates;
        dates.ParseFromString(found.value.value_or(""));
        client::add_used_dates(dates, all);
      });
  if (!result.ok()) throw Failure(result.outcome, result.message);
  return all;
}

void back_up(const ClientOptions& options, const NewBackupRequest& request) {
  const KeyRange range = request.range();
  const bool is_to_file = !request.follow && request.path != "-";
  const auto file = is_to_file ? std::make_unique<DraftFile>(request.path) : nullptr;
  if (is_to_file) file->require_no_rival();
  CaptureRunner runner(options);
  if (request.follow) return follow_into_folder(runner, request);
  const auto sink = [&](std::string_view bytes) { is_to_file ? file->write(bytes) : print(bytes); };
  // A plain scan promises no instant, so it may be asked for if it replaces nothing.
  std::optional<RestoreGuard> guard;
  if (!request.plain_scan || (is_to_file && std::filesystem::is_regular_file(request.path))) {
    guard.emplace(runner.client(), range, RestoreGuard::Against::kEveryRestore);
  }
  const std::string summary = request.plain_scan ? write_plain_scan(runner.client(), range, sink)
                                                 : write_instant(runner, range, sink);
  if (guard) guard->check();
  is_to_file ? file->commit() : flush_output();
  // Not on standard output, which the path may lead to.
  if (is_to_file) print_aside(summary);
}

void dump_one_instant(const ClientOptions& options, const KeyRange& range) {
  std::fstream spool = open_spool();
  {
    CaptureRunner runner(options);
    RestoreGuard guard(runner.client(), range, RestoreGuard::Against::kEveryRestore);
    write_instant(runner, range, [&](std::string_view bytes) { spool << bytes; });
    guard.check();
  }
  CheckedBackup copy(std::move(spool));
  // Only its own group can tell that a hold has ended, and the instant's time is group 0's.
  for (const RowSource next_row = copy.rows(range); const std::optional<Row> row = next_row();) {
    print(format_row_with_expiry(*row));
  }
}

}  // namespace roamtree::cli

#include "cli/restore.h"

#include <algorithm>
#include <filesystem>
#include <memory>
#include <thread>

#include "base/serialize.h"
#include "cli/backup_folder.h"
#include "cli/checked_backup.h"
#include "cli/eraser.h"
#include "cli/failure.h"
#include "cli/own_prefixes.h"
#include "cli/standby.h"
#include "cli/stop_request.h"
#include "cli/terminal.h"
#include "client/request_dates.h"
#include "net/system_clock.h"

namespace roamtree::cli {
namespace {

class Restore {
 public:
  Restore(Client& client, const RestoreRequest& request, CheckedBackup& backup)
      : client_(client),
        replaces_(request.replace),
        range_(backup.clip(request.range())),
        backup_(backup) {}
  // A standby's first.
  Restore(Client& client, const pb::Standby& standby, CheckedBackup& backup)
      : client_(client),
        replaces_(standby.replaces()),
        range_{standby.low(), standby.high()},
        backup_(backup) {}

  void require_no_keys() {
    const pb::Restores unfinished = ask_for_dates(client_).unfinished();
    const auto is_unfinished_at = [&](std::string_view key) {
      return std::ranges::any_of(unfinished.restores(), [&](const pb::Restore& restore) {
        return restore.backup() == backup_.id() &&
               Position{key}.within(restore.low(), restore.high());
      });
    };
    compare([&](const Row* present, const Row* saved) {
      if (present == nullptr) return;
      // The servers may have moved a hold's end since it was stored.
      const bool is_equal = saved != nullptr && present->value == saved->value &&
                            present->expires_at.has_value() == saved->expires_at.has_value();
      if (is_equal && is_unfinished_at(present->key)) return;
      throw bad_input(
          "Nothing was restored, since the range already holds the key '{}'; give --from and --to "
          "for a range that holds none, --only-absent to keep what it holds, or --replace to "
          "overwrite and erase that.",
          escape(present->key));
    });
  }

  void print_changes() {
    const WallTime now = net::SystemClock().wall();
    uint64_t added = 0;
    uint64_t overwritten = 0;
    uint64_t erased = 0;
    uint64_t unchanged = 0;
    uint64_t ended = 0;
    compare([&](const Row* present, const Row* saved) {
      const bool has_ended = saved != nullptr && saved->expires_at && *saved->expires_at <= now;
      if (has_ended) ended++;
      if (saved == nullptr || has_ended) {
        if (replaces_ && present != nullptr) erased++;
      } else if (present == nullptr) {
        added++;
      } else if (!replaces_ || is_same(*present, *saved)) {
        unchanged++;
      } else {
        overwritten++;
      }
    });
    print(fmt::format(
        "Nothing was changed. A restore would add {} rows, overwrite {}, erase {}, leave {} as "
        "they are, and skip {} that have ended.\n",
        added, overwritten, erased, unchanged, ended));
  }

  void run() {
    const bool is_listed = begin();
    const uint64_t erased = replaces_ ? erase_others() : 0;
    Stored stored;
    try {
      stored = store_rows(client_, backup_.rows(range_), /*if_absent=*/!replaces_);
    } catch (const Failure& failure) {
      if (erased == 0 || failure.exit_code == static_cast<int>(Outcome::kUnknown)) throw;
      throw interrupted(failure.what());
    }
    if (is_listed) {
      const Result result = tell_branches({}, /*has_finished=*/true);
      if (!result.ok()) throw interrupted(result.message);
    }

    print(fmt::format("Restored {} rows.\n", stored.rows));
    if (stored.ended_rows > 0) {
      print(fmt::format("Skipped {} rows that had ended.\n", stored.ended_rows));
    }
    if (erased > 0) print(fmt::format("Erased {} keys.\n", erased));
    if (stored.kept_keys > 0) {
      print(fmt::format("Skipped {} rows whose keys hold other values now.\n", stored.kept_keys));
    }
  }

 private:
  static bool is_same(const Row& one, const Row& other) {
    return one.value == other.value && one.expires_at == other.expires_at;
  }

  static Failure interrupted(std::string_view cause) {
    return {Outcome::kUnknown,
            fmt::format("The restore stopped part of the way, so run it again: {}", cause)};
  }

  void compare(const CheckedBackup::Visitor& visit) { backup_.compare(client_, range_, visit); }

  Result tell_branches(pb::DateSet dates, bool has_finished) {
    pb::Restore& restore = *dates.mutable_restore();
    restore.set_backup(backup_.id());
    restore.set_low(range_.low);
    restore.set_high(range_.high);
    restore.set_finished(has_finished);
    return RequestDates::bar(client_, serialize(dates));
  }

  // Returns whether the groups now list this restore, which takes the level kCarefulLoads.
  bool begin() {
    const pb::DateSet& dates = backup_.instant().used_dates();
    const Result told = tell_branches(dates, /*has_finished=*/false);
    if (is_supported(told)) return true;
    if (!replaces_) {
      throw bad_input(
          "Below feature level 4 a restore may overwrite a write that is made meanwhile; finish "
          "the upgrade, or stop all writers and give --replace.");
    }
    if (!dates.intervals().empty()) is_supported(RequestDates::bar(client_, serialize(dates)));
    return false;
  }

  // Whether a bar was set, and not declined for the cluster's feature level. Throws otherwise.
  static bool is_supported(const Result& bar) {
    if (bar.ok() || bar.outcome == Outcome::kNo) return bar.ok();
    if (bar.outcome != Outcome::kUnknown) throw Failure(bar.outcome, bar.message);
    throw Failure(Outcome::kRefused,
                  "The restore stopped before it had stored any row; run it again once `roamtree "
                  "status` shows the cluster serving.");
  }

  // Only the servers can tell whether a saved hold has ended, and will then skip it. So a key that
  // such a hold may or may not overwrite is erased too.
  uint64_t erase_others() {
    try {
      Eraser eraser(client_);
      compare([&](const Row* present, const Row* saved) {
        if (present == nullptr) return;
        if (saved == nullptr || (saved->expires_at && !is_same(*present, *saved))) {
          eraser.erase(present->key);
        }
      });
      return eraser.finish();
    } catch (const Failure& failure) {
      throw interrupted(failure.what());
    }
  }

  Client& client_;
  const bool replaces_;
  const KeyRange range_;
  CheckedBackup& backup_;
};

bool is_for_standby(const RestoreRequest& request) { return request.follow || request.new_standby; }

bool is_folder(const RestoreRequest& request) {
  return request.path != "-" && std::filesystem::is_directory(request.path);
}

std::unique_ptr<CheckedBackup> check_file(const RestoreRequest& request) {
  if (is_for_standby(request)) {
    throw bad_input("{} is not a folder; give one that `backup --follow` writes.", request.path);
  }
  auto backup = std::make_unique<CheckedBackup>(std::vector{request.path});
  if (backup->header().has_since_ms()) {
    throw bad_input("{} holds only some changes; give its folder, and --at.", request.path);
  }
  for (const pb::Route& gap : backup->header().gaps()) {
    if (request.replace && !intersection_of({request.range()}, {{gap.low(), gap.high()}}).empty()) {
      throw bad_input(
          "{} says nothing of some of those keys, which --replace would erase; give --only-absent, "
          "or --from and --to within a range that backup-orphans printed.",
          request.path);
    }
  }
  const uint64_t time_ms = backup->instant().time_ms();
  if (request.at_ms && (time_ms == 0 || time_ms > *request.at_ms)) {
    throw bad_input("{} holds no instant up to that time; leave out --at.", request.path);
  }
  return backup;
}

// Returns the record of the standby, if it begins one.
pb::Standby restore_checked(Client& client, const RestoreRequest& request, CheckedBackup& backup) {
  Restore job(client, request, backup);
  if (!request.replace && !request.only_absent) job.require_no_keys();
  if (request.at_ms || is_folder(request)) {
    print(fmt::format("The instant is {}.\n", format_time(backup.instant().time_ms())));
  }
  if (request.dry_run) {
    job.print_changes();
    return {};
  }
  if (request.replace && !request.follow) end_standby_over(client, backup.clip(request.range()));
  pb::Standby standby;
  if (is_for_standby(request)) standby = begin_standby(client, backup, request);
  job.run();
  if (is_for_standby(request)) note_first_restore(client, standby);
  return standby;
}

void carry_on(Client& client, const RestoreRequest& request, pb::Standby standby) {
  require_fit(request, client, standby);
  if (!request.dry_run) claim_standby(client, standby);
  if (standby.number() == 0) {
    const auto backup = BackupFolder(request.path).check(standby.next_number());
    Restore job(client, standby, *backup);
    if (request.dry_run) return job.print_changes();
    job.run();
    note_first_restore(client, standby);
  }
  feed_standby(client, request, standby);
}

// A folder may have grown since a restore from it was interrupted. That one is then finished.
uint64_t choose_instant(Client& client, const RestoreRequest& request, const BackupFolder& folder) {
  if (request.at_ms || request.replace || request.only_absent) return folder.latest(request.at_ms);
  const uint64_t series = folder.header().series();
  const pb::Restores unfinished = ask_for_dates(client).unfinished();
  for (const pb::Restore& restore : unfinished.restores()) {
    const uint64_t number = restore.backup() - series;
    if (folder.has(number) && request.range().overlaps({restore.low(), restore.high()})) {
      return number;
    }
  }
  return folder.latest();
}

void wait_for_an_instant(const std::string& folder) {
  ProgressLine progress(/*log_period=*/1min);
  while (BackupFolder(folder).empty()) {
    progress.show("Waiting for the folder's first instant");
    std::this_thread::sleep_for(200ms);
  }
}

void restore_folder(Client& client, const RestoreRequest& request) {
  if (request.follow) wait_for_an_instant(request.path);
  const BackupFolder folder(request.path);
  std::optional<pb::Standby> standby = find_standby(client, /*must_know=*/is_for_standby(request));
  const bool is_fed_from_it = standby && standby->series() == folder.header().series();
  if (is_for_standby(request)) require_another_cluster(client, folder.header());
  if (request.follow) catch_stop_requests();
  if (is_fed_from_it &&
      (request.follow || (!request.replace && !request.only_absent && !request.at_ms))) {
    return carry_on(client, request, standby.value_or(pb::Standby()));
  }
  if (request.follow && standby) {
    throw bad_input(
        "The cluster is a standby of another folder; to discard what it holds, restore this one "
        "once with --replace --new-standby.");
  }
  if (request.follow) require_no_takeover(client);
  auto backup = folder.check(choose_instant(client, request, folder));
  const KeyRange range = backup->clip(request.range());
  const bool is_over_standby = standby && range.overlaps({standby->low(), standby->high()});
  if (is_over_standby ? !request.replace : standby && request.new_standby) {
    throw bad_input(
        "The cluster is a standby; take over first, by a restore of its folder with no flag, or "
        "give --replace for its keys.");
  }
  const pb::Standby begun = restore_checked(client, request, *backup);
  backup.reset();
  if (request.follow) feed_standby(client, request, begun);
  if (request.new_standby) print("It is a standby now; keep it up to date with --follow.\n");
}

}  // namespace

void check_backup(const RestoreRequest& request) {
  std::unique_ptr<CheckedBackup> backup;
  if (is_folder(request)) {
    const BackupFolder folder(request.path);
    backup = folder.check(folder.latest(request.at_ms));
  } else {
    backup = check_file(request);
  }
  uint64_t rows = 0;
  for (auto reading = backup->read(backup->clip(request.range())); auto row = reading.next();) {
    if (row->expiry != backup::kErased) rows++;
  }
  const uint64_t time_ms = backup->instant().time_ms();
  print(
      fmt::format("The backup is sound, and holds {} rows, {}. It was compared with no cluster.\n",
                  rows, time_ms != 0 ? "as of " + format_time(time_ms) : "of no one instant"));
}

void restore(Client& client, const RestoreRequest& request) {
  if (prefixes_of(client)) {
    throw bad_input(
        "A restore bars the request IDs of other keys too; use credentials without prefixes.");
  }
  if (request.dry_run) {
    if (const Result ping = client.ping(); ping.outcome == Outcome::kRefused) {
      check_backup(request);
      throw Failure(ping.outcome, ping.message);
    }
  }
  if (is_folder(request)) return restore_folder(client, request);
  restore_checked(client, request, *check_file(request));
}

}  // namespace roamtree::cli

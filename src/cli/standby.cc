#include "cli/standby.h"

#include <algorithm>
#include <random>
#include <thread>
#include <utility>

#include "admin/ownership_check.h"
#include "base/fence.h"
#include "base/serialize.h"
#include "cli/backup_folder.h"
#include "cli/change_loader.h"
#include "cli/failure.h"
#include "cli/stop_request.h"
#include "client/engine.h"
#include "client/request_dates.h"

namespace roamtree::cli {
namespace {

// The pause before the folder is listed again is also at least as long as that took.
constexpr Duration kLeastPause = 200ms;
constexpr std::string_view kHowToBeginAgain =
    "to discard what it holds and begin again, restore once with --replace --new-standby";

std::optional<pb::Standby> ask_group_0(Client& client, const pb::StandbyChange& change,
                                       bool must_know) {
  const Result result = RequestDates::on_engine(client, [&](client::Engine& engine, auto done) {
    if (!must_know && FeatureLevel{engine.directory().get().feature_level()} < kMarks) {
      return done(Result{.outcome = Outcome::kDone});
    }
    if (!engine.settings().may_write && (change.has_from() || change.has_to())) {
      return done(Result{
          .outcome = Outcome::kBadInput,
          .message =
              "Read-only credentials cannot change a standby; use some with the role read-write."});
    }
    engine.change_standby(change, std::move(done));
  });
  if (!result.ok()) throw Failure(result.outcome, result.message);
  pb::Standby standby;
  if (!result.value || !standby.ParseFromString(*result.value)) return std::nullopt;
  return standby;
}

Failure superseded() {
  return bad_input(
      "Another restore has fed this standby or has taken over, or a rescue has ended it; see "
      "`roamtree status`.");
}

// Returns the record as it then is, which is empty if there is none.
pb::Standby try_change(Client& client, const pb::Standby* from, const pb::Standby* to) {
  pb::StandbyChange change;
  if (from != nullptr) *change.mutable_from() = *from;
  if (to != nullptr) *change.mutable_to() = *to;
  return ask_group_0(client, change, /*must_know=*/true).value_or(pb::Standby());
}

void change_record(Client& client, const pb::Standby* from, const pb::Standby* to) {
  const std::string wanted = to != nullptr ? serialize(*to) : "";
  if (serialize(try_change(client, from, to)) != wanted) throw superseded();
}

void use_fence(Client& client, uint64_t fence) {
  RequestDates::on_engine(client, [&](client::Engine& engine, const Client::Callback& done) {
    engine.set_fence(fence);
    done({});
  });
}

uint64_t new_fence(Client& client, uint64_t above) {
  Era era{};
  RequestDates::on_engine(client, [&](client::Engine& engine, const Client::Callback& done) {
    era = engine.era();
    done({});
  });
  return fence_above(above, era, std::random_device()());
}

// Zero unless the cluster has ever been a standby.
uint64_t highest_fence(Client& client) {
  const pb::DateSet found = ask_for_dates(client);
  return found.fences().empty() ? 0 : std::ranges::max(found.fences());
}

Failure has_taken_over() {
  return bad_input(
      "The cluster is a standby no longer, and what it already holds may be newer than the folder; "
      "{}.",
      kHowToBeginAgain);
}

// This also raises the fence of each group that it visits to the client's.
void bar(Client& client, const pb::DateSet& dates) {
  const Result result = RequestDates::bar(client, serialize(dates));
  if (!result.ok()) throw Failure(result.outcome, result.message);
}

// Returns false if the record was from before a takeover, and has been dropped.
bool claim_or_drop(Client& client, pb::Standby& standby) {
  uint64_t checked_fence = 0;
  while (true) {
    if (std::exchange(checked_fence, standby.fence()) != standby.fence() &&
        highest_fence(client) > standby.fence()) {
      change_record(client, &standby, nullptr);
      return false;
    }
    pb::Standby claimed = standby;
    claimed.set_fence(new_fence(client, standby.fence()));
    standby = try_change(client, &standby, &claimed);
    if (standby.fence() == claimed.fence()) {
      use_fence(client, claimed.fence());
      return true;
    }
    if (standby.series() != claimed.series() || standby.low() != claimed.low() ||
        standby.high() != claimed.high()) {
      throw superseded();
    }
  }
}

class Feeder {
 public:
  Feeder(Client& client, std::string folder, pb::Standby standby)
      : client_(client), path_(std::move(folder)), record_(std::move(standby)) {}

  void follow() {
    bar(client_, {});
    report();
    while (!is_stop_requested) {
      const auto began = std::chrono::steady_clock::now();
      const BackupFolder folder(path_);
      const Duration pause = std::max(kLeastPause, std::chrono::steady_clock::now() - began);
      try {
        if (catch_up(folder)) continue;
      } catch (const Failure& failure) {
        if (failure.exit_code == static_cast<int>(Outcome::kBadInput)) throw;
        print_aside(fmt::format("{} Still trying.\n", failure.what()));
      }
      if (is_at_rollback(folder)) {
        throw bad_input(
            "The standby stays at {}, since the first cluster was then rescued or went back, and "
            "may have lost writes; take over, or {}.",
            format_time(record_.time_ms()), kHowToBeginAgain);
      }
      std::this_thread::sleep_for(pause);
    }
    if (record_.next_number() != record_.number()) catch_up(BackupFolder(path_));
    bar_used_dates(record_.number());
  }

  void take_over() {
    const BackupFolder folder(path_);
    bar_used_dates(require_no_gap(folder));
    if (!catch_up(folder)) report();
    if (is_at_rollback(folder)) {
      print(
          "Later instants were left out, since the first cluster had been rescued or gone back.\n");
    }
    change_record(client_, &record_, nullptr);
    print("It is a standby no longer, and may be written to.\n");
  }

  void print_changes() const {
    const BackupFolder folder(path_);
    const std::unique_ptr<CheckedBackup> changes = check_changes(folder);
    print(fmt::format(
        "Nothing was changed. A restore would bring this standby from {} to {}, and take over.\n",
        format_time(record_.time_ms()),
        format_time(changes ? changes->instant().time_ms() : record_.time_ms())));
  }

  // Returns the instant at which to take over.
  uint64_t require_no_gap(const BackupFolder& folder) const {
    const uint64_t last = last_to_apply(folder);
    if (last == folder.latest() || folder.has_changes(last + 1)) return last;
    check_changes(folder);
    throw bad_input(
        "{} lacks the changes numbered {}, but has later files; copy that one, or move those away "
        "to take over without them.",
        path_, last + 1);
  }

 private:
  // The last instant before any gap or rollback.
  uint64_t last_to_apply(const BackupFolder& folder) const {
    uint64_t last = record_.next_number();
    while (folder.has_changes(last + 1)) last++;
    if (last == record_.next_number() || !is_after_rollback(folder, last)) return last;
    uint64_t sound = record_.next_number();
    while (!is_after_rollback(folder, sound + 1)) sound++;
    return sound;
  }

  bool is_after_rollback(const BackupFolder& folder, uint64_t number) const {
    const CheckedBackup file(std::vector{folder.file_of(number)}, /*shows_progress=*/false);
    return file.header().series() == record_.series() &&
           file.instant().rollbacks() != record_.rollbacks();
  }

  bool is_at_rollback(const BackupFolder& folder) const {
    const uint64_t next = record_.number() + 1;
    return folder.has_changes(next) && is_after_rollback(folder, next);
  }

  // Null if there are none. A folder that is being copied may have later files after a gap.
  std::unique_ptr<CheckedBackup> check_changes(const BackupFolder& folder) const {
    const uint64_t last = last_to_apply(folder);
    if (last == record_.number() && folder.has(last)) return nullptr;
    if (!folder.has_changes(record_.number() + 1)) {
      throw bad_input("{} lacks the changes since {}, which the standby holds; {}.", path_,
                      format_time(record_.time_ms()), kHowToBeginAgain);
    }
    auto changes = std::make_unique<CheckedBackup>(folder.files_between(record_.number(), last));
    if (changes->header().series() != record_.series() ||
        changes->header().since_ms() != record_.time_ms()) {
      throw bad_input("{} holds another backup than this standby's; {}.", path_, kHowToBeginAgain);
    }
    return changes;
  }

  // Returns whether there was anything new.
  bool catch_up(const BackupFolder& folder) {
    if (in_doubt_) record(*in_doubt_);
    const std::unique_ptr<CheckedBackup> changes = check_changes(folder);
    if (changes == nullptr) return false;
    pb::Standby next = record_;
    next.set_next_number(changes->number());
    record(next);
    load_changes(client_, *changes, {record_.low(), record_.high()});
    next.set_number(changes->number());
    next.set_time_ms(changes->instant().time_ms());
    record(next);
    report();
    return true;
  }

  void record(pb::Standby next) {
    in_doubt_ = next;
    change_record(client_, &record_, &next);
    record_ = std::move(next);
    in_doubt_.reset();
  }

  // So that no retry of a write in the other cluster runs again here.
  void bar_used_dates(uint64_t number) {
    pb::DateSet dates =
        CheckedBackup(std::vector{BackupFolder(path_).file_of(number)}).instant().used_dates();
    pb::Restore& restore = *dates.mutable_restore();
    restore.set_backup(record_.series() + number);
    restore.set_low(record_.low());
    restore.set_high(record_.high());
    for (const bool has_finished : {false, true}) {
      restore.set_finished(has_finished);
      bar(client_, dates);
      dates.clear_intervals();
    }
  }

  void report() const {
    print(fmt::format("The standby holds the instant {}.\n", format_time(record_.time_ms())));
    flush_output();
  }

  Client& client_;
  const std::string path_;
  pb::Standby record_;
  // A change of that which may or may not have been made.
  std::optional<pb::Standby> in_doubt_;
};

}  // namespace

std::optional<pb::Standby> find_standby(Client& client, bool must_know) {
  if (const Result ping = client.ping(); !ping.ok()) throw Failure(ping.outcome, ping.message);
  return ask_group_0(client, {}, must_know);
}

void require_another_cluster(Client& client, const pb::BackupHeader& header) {
  uint64_t own = 0;
  RequestDates::on_engine(client, [&](client::Engine& engine, const Client::Callback& done) {
    own = engine.directory().get().cluster();
    done({});
  });
  if (own != header.cluster()) return;
  throw bad_input("A cluster cannot be its own standby; give --cluster the standby's addresses.");
}

void require_no_takeover(Client& client) {
  if (highest_fence(client) != 0) throw has_taken_over();
}

pb::Standby begin_standby(Client& client, const CheckedBackup& backup,
                          const RestoreRequest& request) {
  const KeyRange range = backup.clip(request.range());
  pb::Standby standby;
  // A feeder found no fence when it began, and must stay below any takeover's since.
  standby.set_fence(new_fence(client, request.new_standby ? highest_fence(client) : 0));
  standby.set_replaces(request.replace);
  standby.set_rollbacks(backup.instant().rollbacks());
  standby.set_series(backup.header().series());
  standby.set_next_number(backup.number());
  standby.set_time_ms(backup.instant().time_ms());
  standby.set_low(range.low);
  standby.set_high(range.high);
  change_record(client, nullptr, &standby);
  use_fence(client, standby.fence());
  return standby;
}

void note_first_restore(Client& client, pb::Standby& standby) {
  const pb::Standby before = standby;
  standby.set_number(standby.next_number());
  change_record(client, &before, &standby);
}

void claim_standby(Client& client, pb::Standby& standby) {
  if (!claim_or_drop(client, standby)) throw has_taken_over();
}

void end_standby_over(Client& client, const KeyRange& range) {
  std::optional<pb::Standby> standby = find_standby(client, /*must_know=*/false);
  if (!standby || !range.overlaps({standby->low(), standby->high()})) return;
  if (!claim_or_drop(client, *standby)) return;
  bar(client, {});
  change_record(client, &*standby, nullptr);
  use_fence(client, 0);
}

void require_fit(const RestoreRequest& request, Client& client, const pb::Standby& standby) {
  const KeyRange fed{standby.low(), standby.high()};
  if (!difference_of({fed}, {request.range()}).empty()) {
    throw bad_input("The cluster is a standby for the keys {}; leave out --from and --to.",
                    admin::in_words(fed));
  }
  if (request.follow) return;
  pb::Standby restored = standby;
  if (standby.number() == 0) restored.set_number(standby.next_number());
  Feeder(client, request.path, restored).require_no_gap(BackupFolder(request.path));
}

void feed_standby(Client& client, const RestoreRequest& request, const pb::Standby& standby) {
  Feeder feeder(client, request.path, standby);
  if (request.dry_run) return feeder.print_changes();
  request.follow ? feeder.follow() : feeder.take_over();
}

}  // namespace roamtree::cli

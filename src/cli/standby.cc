#include "cli/standby.h"

#include <algorithm>
#include <thread>

#include "admin/ownership_check.h"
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

std::optional<pb::Standby> ask_group_0(Client& client, const pb::StandbyChange& change,
                                       bool must_know) {
  const Result result = RequestDates::on_engine(client, [&](client::Engine& engine, auto done) {
    if (!must_know && FeatureLevel{engine.directory().get().feature_level()} < kMarks) {
      return done(Result{.outcome = Outcome::kDone});
    }
    engine.change_standby(change, std::move(done));
  });
  if (!result.ok()) throw Failure(result.outcome, result.message);
  pb::Standby standby;
  if (!result.value || !standby.ParseFromString(*result.value)) return std::nullopt;
  return standby;
}

void change_record(Client& client, const pb::Standby* from, const pb::Standby* to) {
  pb::StandbyChange change;
  if (from != nullptr) *change.mutable_from() = *from;
  if (to != nullptr) *change.mutable_to() = *to;
  const pb::Standby now = ask_group_0(client, change, /*must_know=*/true).value_or(pb::Standby());
  if (serialize(now) == serialize(change.to())) return;
  throw bad_input(
      "Another restore has fed this standby or has taken over, or a rescue has ended it; see "
      "`roamtree status`.");
}

class Feeder {
 public:
  Feeder(Client& client, std::string folder, pb::Standby standby)
      : client_(client), path_(std::move(folder)), record_(std::move(standby)) {}

  void follow() {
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
      std::this_thread::sleep_for(pause);
    }
    if (record_.next_number() != record_.number()) catch_up(BackupFolder(path_));
    bar_used_dates();
  }

  void take_over() {
    const BackupFolder folder(path_);
    if (!catch_up(folder)) report();
    bar_used_dates();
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

 private:
  // Null if there are none. A folder that is being copied may have later files after a gap.
  std::unique_ptr<CheckedBackup> check_changes(const BackupFolder& folder) const {
    uint64_t last = record_.next_number();
    while (folder.has_changes(last + 1)) last++;
    if (last == record_.number() && folder.has(last)) return nullptr;
    if (!folder.has_changes(record_.number() + 1)) {
      throw bad_input(
          "{} lacks the changes since {}, which the standby holds; give --replace to begin again.",
          path_, format_time(record_.time_ms()));
    }
    auto changes = std::make_unique<CheckedBackup>(folder.files_between(record_.number(), last));
    if (changes->header().series() != record_.series() ||
        changes->header().since_ms() != record_.time_ms()) {
      throw bad_input("{} holds another backup than this standby's; give --replace to begin again.",
                      path_);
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
  void bar_used_dates() {
    pb::DateSet dates = CheckedBackup(std::vector{BackupFolder(path_).file_of(record_.number())})
                            .instant()
                            .used_dates();
    pb::Restore& restore = *dates.mutable_restore();
    restore.set_backup(record_.series() + record_.number());
    restore.set_low(record_.low());
    restore.set_high(record_.high());
    for (const bool has_finished : {false, true}) {
      restore.set_finished(has_finished);
      const Result result = RequestDates::bar(client_, serialize(dates));
      if (!result.ok()) throw Failure(result.outcome, result.message);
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

pb::Standby begin_standby(Client& client, const CheckedBackup& backup, const KeyRange& range) {
  pb::Standby standby;
  standby.set_series(backup.header().series());
  standby.set_number(backup.number());
  standby.set_next_number(backup.number());
  standby.set_time_ms(backup.instant().time_ms());
  standby.set_low(range.low);
  standby.set_high(range.high);
  change_record(client, nullptr, &standby);
  return standby;
}

void end_standby_over(Client& client, const KeyRange& range) {
  const std::optional<pb::Standby> standby = find_standby(client, /*must_know=*/false);
  if (standby && range.overlaps({standby->low(), standby->high()})) {
    change_record(client, &*standby, nullptr);
  }
}

void feed_standby(Client& client, const RestoreRequest& request, const pb::Standby& standby) {
  const KeyRange fed{standby.low(), standby.high()};
  if (!difference_of({fed}, {request.range()}).empty()) {
    throw bad_input("The cluster is a standby for the keys {}; leave out --from and --to.",
                    admin::in_words(fed));
  }
  Feeder feeder(client, request.path, standby);
  if (request.dry_run) return feeder.print_changes();
  request.follow ? feeder.follow() : feeder.take_over();
}

}  // namespace roamtree::cli

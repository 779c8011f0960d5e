#include "cli/restore.h"

#include <algorithm>
#include <deque>
#include <future>
#include <memory>

#include "admin/ownership_check.h"
#include "base/serialize.h"
#include "cli/backup_file.h"
#include "cli/failure.h"
#include "cli/load.h"
#include "cli/records.h"
#include "cli/terminal.h"
#include "client/request_dates.h"
#include "net/system_clock.h"

namespace roamtree::cli {
namespace {

// Enough to fill the homes' batches, and too few to be refused as an overload.
constexpr size_t kErasesInFlight = 512;

// Erases keys without waiting for each.
class Eraser {
 public:
  explicit Eraser(Client& client) : client_(client) {}

  void erase(const std::string& key) {
    if (in_flight_.size() == kErasesInFlight) await_oldest();
    const auto promise = std::make_shared<std::promise<Result>>();
    in_flight_.push_back(promise->get_future());
    client_.erase(key, {}, [promise](Result result) { promise->set_value(std::move(result)); });
  }

  // Returns how many keys were erased.
  uint64_t finish() {
    while (!in_flight_.empty()) await_oldest();
    return erased_;
  }

 private:
  void await_oldest() {
    const Result result = in_flight_.front().get();
    in_flight_.pop_front();
    if (result.outcome == Outcome::kNo) return;
    if (!result.ok()) throw Failure(result.outcome, result.message);
    erased_++;
  }

  Client& client_;
  std::deque<std::future<Result>> in_flight_;
  uint64_t erased_ = 0;
};

class Restore {
 public:
  Restore(Client& client, const RestoreRequest& request)
      : client_(client),
        replaces_(request.replace),
        range_(request.range()),
        file_(request.path, std::bind_front(&Restore::open, this)) {
    const KeyRange& saved = backup_->range();
    if (!saved.overlaps(range_)) {
      throw bad_input("The backup is only of the keys {}; give a range within that.",
                      admin::in_words(saved));
    }
    range_ = {std::max(range_.low, saved.low), std::string(lower_high(range_.high, saved.high))};
  }

  void require_no_keys() {
    const pb::Restores unfinished = ask_for_dates(client_).unfinished();
    const auto is_unfinished_at = [&](std::string_view key) {
      return std::ranges::any_of(unfinished.restores(), [&](const pb::Restore& restore) {
        return restore.backup() == backup_->checksum() &&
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
      stored = file_.store(client_, /*if_absent=*/!replaces_);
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

  // Gives the backup's rows that are in the range.
  RowSource open(std::istream& input, const std::string& name, std::ostream* copy) {
    const auto reader = std::make_shared<BackupReader>(input, name, copy);
    if (backup_ == nullptr) backup_ = reader;
    return [this, reader] {
      std::optional<Row> row = reader->next();
      while (row && !range_.contains(row->key)) row = reader->next();
      return row;
    };
  }

  // Visits, in order, each key of the range that the index or the backup holds. The row of
  // whichever does not hold it is null.
  void compare(const std::function<void(const Row* present, const Row* saved)>& visit) {
    ProgressLine progress;
    uint64_t count = 0;
    const RowSource next_saved = file_.rows();
    std::optional<Row> saved = next_saved();
    for_each_row(client_, {.from = range_.low, .to = range_.high}, [&](const Row& present) {
      for (; saved && saved->key < present.key; saved = next_saved()) visit(nullptr, &*saved);
      const bool is_saved = saved && saved->key == present.key;
      visit(&present, is_saved ? &*saved : nullptr);
      if (is_saved) saved = next_saved();
      if (++count % kRowsPerProgress == 0) progress.show(fmt::format("Compared {} rows", count));
    });
    for (; saved; saved = next_saved()) visit(nullptr, &*saved);
  }

  Result tell_branches(pb::DateSet dates, bool has_finished) {
    pb::Restore& restore = *dates.mutable_restore();
    restore.set_backup(backup_->checksum());
    restore.set_low(range_.low);
    restore.set_high(range_.high);
    restore.set_finished(has_finished);
    return RequestDates::bar(client_, serialize(dates));
  }

  // Returns whether the groups now list this restore, which takes the level kCarefulLoads.
  bool begin() {
    const pb::DateSet& dates = backup_->used_dates();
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
  KeyRange range_;
  // The first reading of the file, which has reached its end.
  std::shared_ptr<BackupReader> backup_;
  CheckedFile file_;
};

}  // namespace

void restore(Client& client, const RestoreRequest& request) {
  Restore job(client, request);
  if (!request.replace && !request.only_absent) job.require_no_keys();
  request.dry_run ? job.print_changes() : job.run();
}

}  // namespace roamtree::cli

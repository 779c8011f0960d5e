#include "cli/instant_loader.h"

#include "cli/eraser.h"
#include "cli/lane_cutter.h"
#include "net/system_clock.h"

namespace roamtree::cli {
namespace {

bool is_same(const Row& one, const Row& other) {
  return one.value == other.value && one.expires_at == other.expires_at;
}

// Only the servers can tell whether a saved hold has ended, and will then skip it. So a key that
// such a hold may or may not overwrite is erased too.
uint64_t erase_others(Client& client, const KeyRange& range, CheckedBackup& backup) {
  try {
    Eraser eraser(client);
    backup.compare(client, range, [&](const Row* present, const Row* saved) {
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

}  // namespace

std::string load_instant(JobOwner& owner, CheckedBackup& backup, const KeyRanges& done) {
  Client& client = owner.client();
  const KeyRange range = backup::keys_of(owner.job());
  const bool replaces = owner.job().replaces();
  const uint64_t erased = replaces ? erase_others(client, range, backup) : 0;
  uint64_t done_before = 0;
  const RowSource next_row = [&, next_saved = backup.rows(range)] {
    std::optional<Row> row = next_saved();
    for (; row && contains_key(done, row->key); row = next_saved()) done_before++;
    return row;
  };
  Stored stored;
  try {
    LaneLoader loader(client, replaces ? LoadMode::kOverwrite : LoadMode::kIfAbsent);
    if (const auto unsound = store_in_order(loader, next_row, backup.bytes())) {
      if (loader.answered_rows() == 0) throw Failure(*unsound);
      throw Failure(Outcome::kUnknown, fmt::format("Only the first {} rows were stored: {}",
                                                   loader.answered_rows(), unsound->what()));
    }
    stored = loader.stored();
  } catch (const Failure& failure) {
    if (erased == 0 || failure.exit_code == static_cast<int>(Outcome::kUnknown)) throw;
    throw interrupted(failure.what());
  }

  std::string said = fmt::format("Restored {} rows.\n", stored.rows);
  if (done_before > 0) {
    said += fmt::format("Skipped {} rows that an earlier run had restored.\n", done_before);
  }
  if (stored.ended_rows > 0) {
    said += fmt::format("Skipped {} rows that had ended.\n", stored.ended_rows);
  }
  if (erased > 0) said += fmt::format("Erased {} keys.\n", erased);
  if (stored.kept_keys > 0) {
    said += fmt::format("Skipped {} rows whose keys hold other values now.\n", stored.kept_keys);
  }
  return said;
}

void print_dry_run(Client& client, const pb::RestoreJob& job, CheckedBackup& backup,
                   const KeyRanges& done) {
  const WallTime now = net::SystemClock().wall();
  uint64_t added = 0;
  uint64_t overwritten = 0;
  uint64_t erased = 0;
  uint64_t unchanged = 0;
  uint64_t ended = 0;
  backup.compare(client, backup::keys_of(job), [&](const Row* present, const Row* saved) {
    const bool has_ended = saved != nullptr && saved->expires_at && *saved->expires_at <= now;
    if (has_ended) ended++;
    if (saved == nullptr || has_ended) {
      if (job.replaces() && present != nullptr) erased++;
    } else if (present == nullptr) {
      (contains_key(done, saved->key) ? unchanged : added)++;
    } else if (!job.replaces() || is_same(*present, *saved)) {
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

std::string first_unsaved_key(Client& client, const KeyRange& range, CheckedBackup& backup) {
  std::string first;
  backup.compare(client, range, [&](const Row* present, const Row* saved) {
    if (!first.empty()) return;
    // The servers may have moved a hold's end since it was stored.
    if (present != nullptr && (saved == nullptr || present->value != saved->value ||
                               present->expires_at.has_value() != saved->expires_at.has_value())) {
      first = present->key;
    }
  });
  return first;
}

Failure holds_key(std::string_view key) {
  return bad_input(
      "Nothing was restored, since the range already holds the key '{}'; give --from and --to "
      "for a range that holds none, --only-absent to keep what it holds, or --replace to "
      "overwrite and erase that.",
      escape(key));
}

}  // namespace roamtree::cli

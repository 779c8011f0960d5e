// `roamtree backup-orphans`: makes a backup of the replicas that servers have set aside, so that
// `restore` can refill the keys for which a rescue found no owner.
//
// The replicas may be of any groups and ages. Within one era, each range is taken from the copy
// that got it last (routing/recency.h), and among those from the one whose log is longest. A rescue
// may have emptied a range, so a row of an earlier era is saved unless a later era has a row with
// that key. The files are only read.
#include <absl/strings/numbers.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "admin/committed_pins.h"
#include "admin/ownership_check.h"
#include "cli/backup_file.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/pinned_rows.h"
#include "cli/terminal.h"
#include "control/orphan_reader.h"
#include "control/salvage_service.h"
#include "control/salvaged_group.h"
#include "store/orphan_files.h"
#include "store/quarantine_folder.h"

namespace roamtree::cli {
namespace {

constexpr size_t kBytesPerRead = 1 << 20;
// More intervals of used dates than this are merged, which bars more request IDs and never fewer.
constexpr size_t kMostDateIntervals = 32;

struct Orphan {
  Orphan(store::Path note, GroupId id, replica::QuarantinedData data)
      : path(std::move(note)), remains(std::move(data)), group(id, remains.store.get()) {}

  Failure unreadable() const {
    return bad_input("Cannot read the replica of {}; move its two files away to do without it.",
                     path.string());
  }

  const store::Path path;
  const replica::QuarantinedData remains;
  control::SalvagedGroup group;
};

// Keys that one copy has.
struct Holding {
  KeyRange keys;
  routing::Recency recency;
  Orphan* orphan;
};

std::set<store::Path> notes_in(const std::vector<std::string>& folders) {
  std::set<store::Path> notes;
  for (const std::string& folder : folders) {
    std::error_code error;
    for (const auto& file : std::filesystem::directory_iterator(folder, error)) {
      // Its rows would be left out in silence (store/move_file.h).
      if (file.is_symlink() && !store::is_there(file.path()).value) {
        throw bad_input(
            "{} is a link that leads nowhere; copy its folder with `cp -rL`, or delete the link.",
            escape(file.path().string()));
      }
      const store::Path note =
          store::Path(file.path()).replace_extension(store::QuarantineFolder::kNoteSuffix);
      if (file.path() == note || store::orphan_shown_by(file.path())) notes.insert(note);
    }
    if (error) throw bad_input("Cannot list {}: {}.", escape(folder), error.message());
  }
  if (notes.empty())
    throw bad_input("No replica is there; give a data directory's folder `orphans`.");
  return notes;
}

void open_all(const std::set<store::Path>& notes, std::deque<Orphan>& orphans) {
  uint64_t cluster = 0;
  for (const store::Path& note : notes) {
    const std::string name = note.filename();
    uint32_t number = 0;
    if (!absl::SimpleAtoi(name.substr(0, name.find('-')), &number)) {
      throw bad_input("{} does not begin with its group's number; give it its old name.",
                      escape(name));
    }
    const GroupId id{number};
    if (id == kTopGroup) continue;
    std::unique_ptr<store::DamagedStore> files = store::QuarantineFolder::open_beside(note);
    if (cluster == 0 && files->checkpoint)
      cluster = replica::Checkpoint::parse(*files->checkpoint).value.cluster;
    const bool has_lost_its_log = files->note.empty();
    Orphan& orphan = orphans.emplace_back(
        note, id, replica::QuarantinedData::read(std::move(files), id, cluster));
    if (orphan.remains.is_foreign) {
      throw bad_input(
          "The replica of {} is not of that group, or not of the others' cluster; give only the "
          "replicas of one cluster.",
          note.string());
    }
    const store::DamagedStore& opened = *orphan.remains.store;
    if (!opened.status.ok() || !control::recover(orphan.remains, orphan.group) ||
        !opened.read_error.ok()) {
      throw orphan.unreadable();
    }
    if (orphan.group.has_holes() || !orphan.group.doubtful().empty() || opened.may_hold_old_nodes ||
        has_lost_its_log || orphan.remains.usable_end() < orphan.remains.end) {
      print_aside(fmt::format(
          "The replica of {} is damaged, so it may lack rows or have old ones.\n", note.string()));
    }
  }
}

// Returns the latest first. Those of one era do not overlap.
std::vector<Holding> choose_newest(std::deque<Orphan>& orphans) {
  std::vector<Holding> branches;
  for (Orphan& orphan : orphans) {
    for (const auto& [keys, recency] : control::keys_of_orphan(orphan.group)) {
      branches.push_back({keys, recency, &orphan});
    }
  }
  std::ranges::stable_sort(branches, std::greater{}, [](const Holding& branch) {
    return std::pair(branch.recency, branch.orphan->remains.usable_end());
  });
  std::vector<Holding> chosen;
  std::map<Era, KeyRanges> taken_by_era;
  for (const Holding& branch : branches) {
    KeyRanges& taken = taken_by_era[era_of(branch.recency.epoch)];
    for (const KeyRange& keys : difference_of({branch.keys}, taken)) {
      chosen.push_back({keys, branch.recency, branch.orphan});
    }
    taken = union_of(taken, {branch.keys});
  }
  return chosen;
}

// The replicas to read for each stretch of keys, the latest first, by the stretch's low end.
std::map<std::string, std::vector<Orphan*>> divide(const std::vector<Holding>& holdings) {
  std::map<std::string, std::vector<Orphan*>> stretches = {{"", {}}};
  for (const Holding& holding : holdings) {
    stretches.try_emplace(holding.keys.low);
    stretches.try_emplace(holding.keys.high);
  }
  for (const Holding& holding : holdings) {
    for (auto each = stretches.find(holding.keys.low);
         each != stretches.end() && holding.keys.contains(each->first); ++each) {
      each->second.push_back(holding.orphan);
    }
  }
  return stretches;
}

Row row_of(std::string_view key, std::string_view value, uint64_t expiry_ms) {
  Row row{std::string(key), std::string(value)};
  if (expiry_ms != tree::kNoExpiry) row.expires_at = WallTime(std::chrono::milliseconds(expiry_ms));
  return row;
}

class RowCopier {
 public:
  explicit RowCopier(const std::deque<Orphan>& orphans) {
    for (const Orphan& orphan : orphans) {
      for (const pb::CommitRecord& commit : orphan.group.state().intents().commits()) {
        for (const auto& intent : commit.intents()) committed_intents_.insert(intent.name());
      }
    }
  }

  // Adds the pins that no orphan can decide, and that no later era's row hides. Each puts or
  // erases.
  void find_undecided(const KeyRange& keys, const std::vector<Orphan*>& sources,
                      std::vector<pb::Pin>& undecided) const {
    for (auto source = sources.end(); source != sources.begin();) {
      for (pb::Pin pin : (*--source)->group.state().intents().pins()) {
        if (pin.change() == pb::Pin::NONE || committed_intents_.contains(pin.intent())) continue;
        std::string end = successor_of(pin.key());
        const auto has_row = [&](Orphan* later) { return !read(*later, pin.key(), end).empty(); };
        if (!keys.contains(pin.key()) || std::any_of(sources.begin(), source, has_row)) continue;
        if (pin.change() == pb::Pin::RETIME) {
          const Rows rows = read(**source, pin.key(), end);
          if (rows.empty()) continue;
          pin.set_change(pb::Pin::PUT);
          pin.set_value(rows.begin()->second.value);
        }
        undecided.push_back(std::move(pin));
      }
    }
  }

  void copy(KeyRange rest, const std::vector<Orphan*>& sources, BackupWriter& backup) {
    do {
      Rows merged;
      std::string end = rest.high;
      std::set<std::string> older;
      for (Orphan* source : sources) {
        for (auto& [key, row] : read(*source, rest.low, end)) {
          if (merged.emplace(key, std::move(row)).second && source != sources[0]) older.insert(key);
        }
      }
      for (const auto& [key, row] : merged) {
        if (!is_below(key, end)) break;
        backup.add(row);
        rows_++;
        older_rows_ += older.count(key);
      }
      rest.low = end;
    } while (rest.low != rest.high);
  }

  uint64_t rows() const { return rows_; }

  void print_doubts() const {
    if (older_rows_ == 0) return;
    print_aside(fmt::format(
        "{} rows are from before a rescue, and a later replica lacks them. The rescue lost them, "
        "or they have been deleted since.\n",
        older_rows_));
  }

 private:
  using Rows = std::map<std::string, Row>;

  // Lowers `end` if the rows up to there are too many.
  Rows read(Orphan& source, const std::string& low, std::string& end) const {
    std::optional<pb::SalvagedRows> found =
        control::rows_of_orphan(source.group, {low, end}, kBytesPerRead);
    if (!found) throw source.unreadable();
    admin::apply_pins(source.group.state().intents().pins(), committed_intents_, *found);
    end = found->range().high();
    Rows rows;
    for (tree::RowReader reader(found->rows()); const auto row = reader.next();) {
      rows.emplace(row->key, row_of(row->key, row->value, row->expiry));
    }
    return rows;
  }

  std::set<uint64_t> committed_intents_;
  uint64_t rows_ = 0;
  uint64_t older_rows_ = 0;
};

void back_up_orphans(const std::vector<std::string>& folders) {
  std::deque<Orphan> orphans;
  open_all(notes_in(folders), orphans);
  const std::vector<Holding> holdings = choose_newest(orphans);
  KeyRanges held;
  group::DateSet used;
  for (const Holding& holding : holdings) {
    held = union_of(held, {holding.keys});
    used.add(group::DateSet(holding.orphan->group.state().used_dates(), kMostDateIntervals),
             kMostDateIntervals);
  }

  const KeyRanges gaps = difference_of({KeyRange{}}, held);
  RowCopier copier(orphans);
  const auto stretches = divide(holdings);
  const auto keys_from = [&](const std::string& low) {
    const auto next = stretches.upper_bound(low);
    return KeyRange{low, next == stretches.end() ? "" : next->first};
  };
  std::vector<pb::Pin> undecided;
  for (const auto& [low, sources] : stretches) {
    copier.find_undecided(keys_from(low), sources, undecided);
  }
  BackupWriter backup(print, KeyRange{}, gaps, undecided);
  for (const auto& [low, sources] : stretches) copier.copy(keys_from(low), sources, backup);
  pb::DateSet dates;
  used.save(dates);
  backup.finish(dates);
  flush_output();

  for (const pb::Pin& pin : undecided) {
    print_aside("DOUBTFUL: `restore` will ask the rescued cluster about a write " +
                describe_pin(pin));
  }
  copier.print_doubts();
  std::string ranges;
  for (const KeyRange& range : gaps.empty() ? KeyRanges{} : held) {
    ranges += (ranges.empty() ? ", which hold only the keys " : ", and ") + admin::in_words(range);
  }
  print_aside(
      fmt::format("Saved {} rows from {} replicas{}.\n", copier.rows(), orphans.size(), ranges));
}

}  // namespace

void add_orphans_command(CLI::App& app) {
  const auto folders = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *app.add_subcommand(
      "backup-orphans", "Print a backup of the replicas that servers have set aside");
  add_repeated(command, "FOLDER", "", *folders, parse_path,
               "Data directories' folders `orphans`, or copies of them")
      ->required();
  command.callback([folders] { back_up_orphans(*folders); });
}

}  // namespace roamtree::cli

// `roamtree backup-orphans`: makes a backup of the replicas that servers have set aside, so that
// `restore` can refill the keys for which a rescue found no owner.
//
// The replicas may be of any groups and ages. Each key is taken from the copy that has it at the
// latest epoch, and among those from the one whose log is longest. The files are only read.
#include <absl/strings/numbers.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "cli/backup_file.h"
#include "cli/commands.h"
#include "cli/failure.h"
#include "cli/terminal.h"
#include "control/salvage_service.h"
#include "control/salvaged_group.h"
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
  uint64_t epoch;
  Orphan* orphan;
};

std::set<store::Path> notes_in(const std::vector<std::string>& folders) {
  std::set<store::Path> notes;
  for (const std::string& folder : folders) {
    std::error_code error;
    for (const auto& file : std::filesystem::directory_iterator(folder, error)) {
      if (file.path().extension() == store::QuarantineFolder::kNoteSuffix)
        notes.insert(file.path());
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
    if (!orphan.group.lost().empty() || opened.may_hold_old_nodes || has_lost_its_log ||
        orphan.remains.usable_end() < orphan.remains.end) {
      print_aside(fmt::format(
          "The replica of {} is damaged, so it may lack rows or have old ones.\n", note.string()));
    }
  }
}

// Returns holdings that do not overlap, in the order of their keys.
std::vector<Holding> choose_newest(std::deque<Orphan>& orphans) {
  std::vector<Holding> branches;
  for (Orphan& orphan : orphans) {
    for (const pb::SavedGroup::OwnedBranch& owned : orphan.group.state().owned_branches()) {
      branches.push_back({group::restore_branch(owned.branch()).range, owned.epoch(), &orphan});
    }
  }
  std::ranges::stable_sort(branches, std::greater{}, [](const Holding& branch) {
    return std::pair(branch.epoch, branch.orphan->remains.usable_end());
  });
  std::vector<Holding> chosen;
  KeyRanges taken;
  for (const Holding& branch : branches) {
    const KeyRanges sound = intersection_of({branch.keys}, branch.orphan->group.sound());
    for (const KeyRange& keys : difference_of(sound, taken)) {
      chosen.push_back({keys, branch.epoch, branch.orphan});
    }
    taken = union_of(taken, sound);
  }
  std::ranges::sort(chosen, {}, [](const Holding& holding) { return holding.keys.low; });
  return chosen;
}

uint64_t copy_rows(const Holding& holding, BackupWriter& backup) {
  uint64_t count = 0;
  KeyRange rest = holding.keys;
  do {
    const std::optional<pb::SalvagedRows> found =
        holding.orphan->group.rows_in(rest, kBytesPerRead);
    if (!found) throw holding.orphan->unreadable();
    for (tree::RowReader rows(found->rows()); const auto row = rows.next(); count++) {
      Row copy{std::string(row->key), std::string(row->value)};
      if (row->expiry != tree::kNoExpiry)
        copy.expires_at = WallTime(std::chrono::milliseconds(row->expiry));
      backup.add(copy);
    }
    rest.low = found->range().high();
  } while (rest.low != rest.high);
  return count;
}

void back_up_orphans(const std::vector<std::string>& folders) {
  std::deque<Orphan> orphans;
  open_all(notes_in(folders), orphans);
  BackupWriter backup(print);
  uint64_t rows = 0;
  group::DateSet used;
  for (const Holding& holding : choose_newest(orphans)) {
    rows += copy_rows(holding, backup);
    used.add(group::DateSet(holding.orphan->group.state().used_dates(), kMostDateIntervals),
             kMostDateIntervals);
  }
  pb::DateSet dates;
  used.save(dates);
  backup.finish(dates);
  flush_output();
  print_aside(fmt::format("Saved {} rows from {} replicas.\n", rows, orphans.size()));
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

#include "admin/rescue_plan.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "admin/ownership_check.h"

namespace roamtree::admin {
namespace {

constexpr const char* kHowToRestore =
    "\nTo put the lost keys back from a backup, give its file for BACKUP. This keeps every key "
    "that "
    "is there by then, but also brings back those that were deleted since the backup:";

constexpr const char* kHowToUseOrphans =
    "\nIf any server's data directory has a folder `orphans`, it may hold those keys. `roamtree "
    "backup-orphans` makes a backup of such folders.";

std::vector<std::string> doubts_of(const GroupSalvage& salvage) {
  std::vector<std::string> lines;
  for (const KeyRange& range : salvage.unchecked()) {
    lines.push_back(fmt::format(
        "UNCHECKED: the keys {} come from a copy that is too damaged to show whether its disk "
        "has dropped a write.",
        in_words(range)));
  }
  for (const KeyRange& range : salvage.doubtful()) {
    lines.push_back(fmt::format(
        "DOUBTFUL: the keys {} may show a recent write that had failed, or lack one that had not.",
        in_words(range)));
  }
  return lines;
}

}  // namespace

std::string RescuePlan::describe_revivals() const {
  std::string lines;
  for (const auto& [group, survivor] : survivors) {
    lines += fmt::format("  group {} on {}\n", raw(group), survivor.server);
  }
  for (const auto& [group, salvage] : salvages) {
    lines += fmt::format("  group {} {}\n", raw(group), salvage.source());
    for (const KeyRange& range : salvage.lost()) {
      lines += fmt::format("    It would lose the keys {}.\n", in_words(range));
    }
    for (const KeyRange& range : salvage.stale()) {
      lines += fmt::format("    The keys {} would come from a copy that may be out of date.\n",
                           in_words(range));
    }
    for (const std::string& line : doubts_of(salvage)) lines += "    " + line + '\n';
  }
  return lines;
}

std::vector<std::string> RescuePlan::losses() const {
  std::vector<std::string> lines;
  for (const auto& [group, salvage] : salvages) {
    if (!salvage.is_installing() && !salvage.is_done()) continue;
    lines.push_back(fmt::format("Group {} is revived {}.", raw(group), salvage.source()));
    for (const KeyRange& range : salvage.lost()) {
      lines.push_back(fmt::format("LOST: the keys {}, except any put since the last checkpoint.",
                                  in_words(range)));
      lines.push_back(how_to_refill(range));
    }
    for (const KeyRange& range : salvage.stale()) {
      lines.push_back(fmt::format("STALE: the keys {} came from a copy that may be out of date.",
                                  in_words(range)));
    }
    std::ranges::move(doubts_of(salvage), std::back_inserter(lines));
  }
  for (const KeyRange& range : unclaimed) {
    lines.push_back(fmt::format("LOST: all keys {}.", in_words(range)));
    lines.push_back(how_to_refill(range));
  }
  for (const KeyRange& range : from_orphans) {
    lines.push_back(fmt::format("STALE: the keys {} came from an orphan that may be out of date.",
                                in_words(range)));
    lines.push_back("  If a backup is newer, and before you let clients in: " +
                    restore_command(range, "--replace"));
  }
  for (const KeyRange& range : pinned_in_orphans) {
    lines.push_back(fmt::format(
        "DOUBTFUL: the keys {} may lack their part of a write of several keys.", in_words(range)));
  }
  for (const KeyRange& range : doubtfully_settled) {
    lines.push_back(fmt::format(
        "STALE: two groups had the keys {}, and the copy that is kept may be the older one.",
        in_words(range)));
  }
  for (const auto& [group, range] : overruled) {
    lines.push_back(
        fmt::format("LOST: what only group {} had of the keys {}; another group keeps them.",
                    raw(group), in_words(range)));
  }
  return lines;
}

std::string RescuePlan::describe_losses() const {
  std::string text;
  for (const std::string& line : losses()) text += '\n' + line;
  KeyRanges lost = unclaimed;
  for (const GroupSalvage& salvage : std::views::values(salvages)) {
    lost = union_of(lost, salvage.lost());
  }
  if (!lost.empty()) text += kHowToRestore;
  for (const KeyRange& range : lost) text += "\n  " + restore_command(range);
  if (!lost.empty()) text += kHowToUseOrphans;
  return text;
}

}  // namespace roamtree::admin

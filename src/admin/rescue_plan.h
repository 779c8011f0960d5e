// What a rescue (rescue_task.cc) revives and gives up, and the words in which the operator is told.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "admin/group_salvage.h"

namespace roamtree::admin {

inline constexpr const char* kNothingToRescue =
    "No group has lost its majority with those servers, so there is nothing to rescue.";

inline constexpr const char* kWarning =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. These groups would carry on from one copy:
{}Whatever that copy lacks is gone for good, and nothing can tell which writes those were: a key may
go back to an older value, a deleted one may return, and a retry may take effect twice. Rows that
had just moved into one of these groups may be lost however old they are.
STOP the lost servers first, and keep them from starting with their disks. That they do not answer
does not show that they are stopped: if they are only cut off, they go on answering the clients on
their side, and can sell a seat that is sold here too.
If any of them can be started with its disk, do that instead: it loses nothing.
Nothing has changed. To go ahead, run this again with --accept-data-loss.)";

inline constexpr const char* kWarningOnDisputes =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. The groups disagree about who holds which keys:
{}Keys with several owners would stay with the one that got them last, and what the others hold there
is gone for good. Keys with no owner would begin again, empty.
Nothing has changed. To go ahead, run this again with --accept-data-loss.)";

inline constexpr const char* kWarningOnGoingBack =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. Some groups have stopped, since their disks are older than
those of others. They would carry on from those disks, and what those lack is gone for good.
Nothing has changed. To go ahead, run this again with --accept-data-loss.)";

inline constexpr const char* kWarningOnRoutes =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. Some routes lead to a group that does not hold their keys, as
they do if both ends of a move were restored from before it. They would lead to the group that
holds the keys now, and what was written since that move is gone for good.
Nothing has changed. To go ahead, run this again with --accept-data-loss.)";

inline constexpr const char* kWarningOnFinishing =
    R"(THIS CAN LOSE ACKNOWLEDGED WRITES. An earlier rescue is not finished. Keys that it has left with
no owner would begin again, empty.
Nothing has changed. To finish it, run this again with --accept-data-loss.)";

inline constexpr const char* kNoticeOfRevival =
    "The revived groups may lack their latest writes, and each has ONE copy until it has more "
    "machines.";

inline constexpr const char* kClocksDisagree =
    "The clocks of this machine and of the servers disagree by over 10 s, and a rescue is "
    "dated by them; correct those that are wrong, and run this again.";

inline constexpr const char* kOutranked =
    "Another rescue outranks this one. Unless that one is still running, run this again.";

// The sound copy that a group is revived from.
struct Survivor {
  std::string server;
  uint64_t last_term = 0;
};

struct RescuePlan {
  std::map<GroupId, Survivor> survivors;
  std::map<GroupId, GroupSalvage> salvages;
  // The keys that no group and no orphan held.
  KeyRanges unclaimed;
  // Those that no group held, but an orphan did.
  KeyRanges from_orphans;
  // Those of them on which a write of unknown outcome was under way.
  KeyRanges pinned_in_orphans;
  // The keys of which two groups had copies that could not be put in order.
  KeyRanges doubtfully_settled;
  // The keys that a group may have served until now, and that another keeps.
  std::vector<std::pair<GroupId, KeyRange>> overruled;

  bool revives_any() const { return !survivors.empty() || !salvages.empty(); }
  bool revives(GroupId group) const {
    return survivors.contains(group) || salvages.contains(group);
  }
  // For a trial: what each group would carry on from.
  std::string describe_revivals() const;
  // A line for each loss that is certain by now.
  std::vector<std::string> losses() const;
  // Those lines, and the commands that put the keys back from a backup.
  std::string describe_losses() const;
};

}  // namespace roamtree::admin

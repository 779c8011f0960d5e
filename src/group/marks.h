// A group's replicated state about marks, each of which is one instant of the whole index.
// home/marks/mark_coordinator.h tells the protocol.
//
// A group *passes* a mark by logging its cut, or that it is void. Marks have rising numbers, and a
// group may never hear of some that do not count. Each change to a row has a *label*: the index at
// mark n is the result of the changes whose labels are at most n.
//
// Numbers come again if the cluster goes back to old disks. So group 0 keeps the *history* of the
// marks that have counted, each by a random ID of its own, and begins it afresh when some other
// group turns out to have lost its cut of one.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "group/restore_record.h"
#include "proto/group.pb.h"

namespace roamtree::group {

// The limit on Marks::rescued_commits, and on each list that leads to it.
inline constexpr int kMostRescuedCommits = 16384;

class Marks {
 public:
  void save(pb::SavedGroup& saved) const;
  void restore(const pb::SavedGroup& saved) { state_ = saved.marks(); }

  // The last mark that the group has passed, or zero.
  uint64_t last() const { return standing().last(); }
  // The label of a change that this group decides now.
  uint64_t label() const { return last() + 1; }
  const pb::MarkStanding& standing() const { return state_.standing(); }
  // Empty except in group 0.
  const pb::MarkRecord& record() const { return state_.record(); }
  // The time of the last mark that a backup asked for, or zero.
  uint64_t backup_time_ms() const {
    return record().has_backup_time_ms() ? record().backup_time_ms() : record().time_ms();
  }
  // The intents that had committed, and may not have been resolved, when rescues froze the groups.
  // A lost server's orphans may still hold them (cli/pinned_rows.h).
  const auto& rescued_commits() const { return state_.rescued_commits(); }
  // Whether the mark counted on the way to the last one that did. False for a very old one.
  bool is_in_history(const pb::MarkId& mark) const;
  // The last mark that has counted, if the group had a part in it, and otherwise zero.
  uint64_t last_counted_with(GroupId group) const;

  // What else of the group's state a step depends on.
  struct Circumstances {
    // Neither a rescue nor a shift of holds is under way, so the rows could be restored as they
    // are.
    bool is_settled = true;
    // Only group 0 has one.
    const pb::Directory& directory;
  };
  void apply(const pb::MarkStep& step, const Circumstances& circumstances);
  void drop_restores(Era rescue) { group::drop_restores(rescue, *state_.mutable_record()); }
  void note_rescued_commits(const pb::Settlement& settlement);
  void end_standby() {
    if (record().has_standby()) state_.mutable_record()->clear_standby();
  }
  // Passes a mark unless that has been done. It is void here unless the group is armed for it, and
  // `may_cut` is true.
  void pass(uint64_t mark, bool may_cut);
  // For the rise to kMarkHistory.
  void begin_noting_cuts();

 private:
  bool covers_all_keys(const pb::MarkStep& end, const pb::Directory& directory) const;
  void count(const pb::MarkStep& end);

  pb::SavedMarks state_;
};

// No slice is offered to a group before the directory has it as founded, so a mark can do without.
bool may_hold_keys(const pb::Directory::Group& group);

}  // namespace roamtree::group

// A group's replicated state about marks, each of which is one instant of the whole index.
// home/marks/mark_coordinator.h tells the protocol.
//
// A group *passes* a mark by logging its cut, or that it is void. Marks have rising numbers, and a
// group may never hear of some that do not count. Each change to a row has a *label*: the index at
// mark n is the result of the changes whose labels are at most n.
#pragma once

#include <cstdint>

#include "group/restore_record.h"
#include "proto/group.pb.h"

namespace roamtree::group {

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

  // What else of the group's state a step depends on.
  struct Circumstances {
    // Neither a rescue nor a shift of holds is under way, so the rows could be restored as they
    // are.
    bool is_settled = true;
    // As in the directory, which only group 0 has.
    uint32_t last_group = 0;
  };
  void apply(const pb::MarkStep& step, const Circumstances& circumstances);
  void drop_restores(Era rescue) { group::drop_restores(rescue, *state_.mutable_record()); }
  void end_standby() {
    if (record().has_standby()) state_.mutable_record()->clear_standby();
  }
  // Passes a mark unless that has been done. It is void here unless the group is armed for it, and
  // `may_cut` is true.
  void pass(uint64_t mark, bool may_cut);

 private:
  void count(const pb::MarkStep& end);

  pb::SavedMarks state_;
};

}  // namespace roamtree::group

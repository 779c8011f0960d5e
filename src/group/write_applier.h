// What a committed write of any kind does to its group. On every replica, `apply`:
//
//  1. checks that the group still owns the key, and has not sealed it for a move;
//  2. answers a retry from its record, and refuses an ID that must not run (retry_records.h), or
//     a write that a restore keeps out (restore_fences.h);
//  3. tests the write's condition and changes its rows (perform.h, step_run.h, visit.h);
//  4. records the result, for retries.
//
// A write that meets a pin (intents.h) stops before 3, and is tried again.
#pragma once

#include <cstdint>

#include "base/features.h"
#include "group/change_stream.h"
#include "group/group_time.h"
#include "group/hold_shift.h"
#include "group/logged_write.h"
#include "group/restore_fences.h"
#include "group/retry_records.h"
#include "group/step_run.h"
#include "group/untouched_slices.h"
#include "group/visit.h"
#include "group/write_outcomes.h"

namespace roamtree::group {

// What became of a write.
struct ApplyResult {
  // False if the key was sealed or had moved away by the time the write was applied. The write has
  // then had no effect.
  bool owned = true;
  // The write met a pin (intents.h), or one of its other keys was not served here. It has had no
  // effect, and has left no record.
  bool held_up = false;
  pb::Reply::Status status = pb::Reply::DONE;
  pb::WriteResult result;
  WriteOutcome outcome;
  // With ID_TOO_OLD: the write's session has already acknowledged this ID.
  bool acknowledged = false;
  // A visit found a record, but its call has been cancelled here, so it must go no further. The
  // record may be that of a later call with the same ID, which the cancellation did not follow.
  bool is_cancelled = false;
  // With OVERLOADED: other sessions have taken the room, and not this one's own records.
  bool no_room_for_session = false;
  // With ID_TOO_OLD: a date that another group, which has barred the write's, would take.
  uint64_t unbarred_date_ms = 0;
  // For a PREPARE that has made an intent. Replicas may differ in this.
  std::optional<pb::HoldsMet> holds_met;

  void clear() {
    owned = true;
    held_up = false;
    status = pb::Reply::DONE;
    result.Clear();
    outcome = {};
    acknowledged = false;
    is_cancelled = false;
    no_room_for_session = false;
    unbarred_date_ms = 0;
    holds_met.reset();
  }
};

class WriteApplier {
 public:
  // The parts of a group that a write may read or change. They are described in group.h.
  struct Parts {
    tree::NodeSource& nodes;
    const FeatureLevel& level;
    GroupTime& time;
    HoldShift& hold_shift;
    GivenEnds& given_ends;
    uint64_t& rows;
    OwnedBranches& owned_branches;
    uint64_t& earliest_expiry_ms;
    RetryRecords& retry_records;
    Intents& intents;
    const Marks& marks;
    pb::Restores& unfinished_restores;
    RestoreFences& fences;
    ChangeStream& stream;
    UntouchedSlices& untouched_slices;
  };

  explicit WriteApplier(const Parts& parts)
      : nodes_(parts.nodes),
        level_(parts.level),
        time_(parts.time),
        hold_shift_(parts.hold_shift),
        given_ends_(parts.given_ends),
        rows_(parts.rows),
        owned_branches_(parts.owned_branches),
        earliest_expiry_ms_(parts.earliest_expiry_ms),
        retry_records_(parts.retry_records),
        intents_(parts.intents),
        marks_(parts.marks),
        unfinished_restores_(parts.unfinished_restores),
        fences_(parts.fences),
        stream_(parts.stream),
        untouched_slices_(parts.untouched_slices) {}

  // Returns false if a node is missing, and changes the group only once that can no longer happen.
  // A write that is refused returns true.
  [[nodiscard]] bool apply(const LoggedWrite& write, tree::Edit& edit, ApplyResult& apply_result);
  // As in Group.
  [[nodiscard]] bool redo(const LoggedWrite& write, const Redo& redo, tree::Edit& edit,
                          ApplyResult& apply_result);
  bool would_answer_unrun(const LoggedWrite& write) const;
  bool would_fail(std::string_view steps, uint64_t now_ms) const {
    return step_run_.would_fail(steps, now_ms);
  }
  VisitPlan plan_visit(const LoggedWrite& write, uint64_t now_ms) const;
  bool seems_to_stop_here(const LoggedWrite& claim, uint64_t now_ms) const;
  void prefetch(const LoggedWrite& write) const;

 private:
  bool write_steps(const LoggedWrite& write, tree::Edit& edit, ApplyResult& apply_result);
  bool write_part(const LoggedWrite& write, tree::Edit& edit, ApplyResult& apply_result);
  bool visit(const LoggedWrite& write, tree::Edit& edit, ApplyResult& apply_result);
  bool follow(VisitPlan plan, const LoggedWrite& write, tree::Edit& edit,
              ApplyResult& apply_result);
  bool record(const LoggedWrite& write, tree::Edit& edit, const pb::WriteResult& result);
  // Carries out `step_run_`, and records `apply_result.result` as the write's. If there is no room
  // for that, it refuses the write instead.
  bool conclude(const LoggedWrite& write, tree::Edit& edit, ApplyResult& apply_result);
  void commit_step_run(int64_t row_change);
  void refuse_for_want_of_room(const LoggedWrite& write, ApplyResult& apply_result);
  const tree::Node* leaf_for(const LoggedWrite& write, const tree::Branch& branch) const;
  enum class IdCheck { kMayRun, kAnswered, kNodeMissing };
  IdCheck check_request_id(const LoggedWrite& write, ApplyResult& apply_result) const;
  // Refuses a write that a restore keeps out. `date_ms` is that of its caller's ID, or zero.
  bool is_kept_out(const LoggedWrite& write, uint64_t date_ms, ApplyResult& apply_result) const;
  // The same for one that `step_run_` has just decided, and that another group keeps out.
  bool is_barred_elsewhere(ApplyResult& apply_result) const;
  void apply_bar(const LoggedWrite& write, const KeyRange& branch);

  tree::NodeSource& nodes_;
  const FeatureLevel& level_;
  GroupTime& time_;
  HoldShift& hold_shift_;
  GivenEnds& given_ends_;
  uint64_t& rows_;
  OwnedBranches& owned_branches_;
  uint64_t& earliest_expiry_ms_;
  RetryRecords& retry_records_;
  Intents& intents_;
  const Marks& marks_;
  pb::Restores& unfinished_restores_;
  RestoreFences& fences_;
  ChangeStream& stream_;
  UntouchedSlices& untouched_slices_;

  // During `redo`: the write that was logged.
  const LoggedWrite* redone_ = nullptr;
  // Reused for each write.
  pb::Prepare prepare_;
  mutable GaplessLeaves gapless_leaves_;
  StepRun step_run_{nodes_, owned_branches_, intents_, given_ends_, marks_, level_};
};

// The keys that the write names. A load goes no further than its last row in the branch.
KeyRanges keys_named(const LoggedWrite& write, const KeyRange& branch);

}  // namespace roamtree::group

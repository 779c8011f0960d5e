#include "group/write_applier.h"

#include <algorithm>

#include "base/check.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "base/uuid.h"
#include "group/foresight.h"
#include "group/observed_effects.h"
#include "group/perform.h"
#include "group/unfinished_restores.h"
#include "tree/rows.h"
#include "walk/continuation.h"
#include "walk/travel.h"

namespace roamtree::group {
namespace {

pb::Reply::Status status_of(const pb::WriteResult& result) {
  return result.done() ? pb::Reply::DONE : pb::Reply::NO;
}

WriteOutcome::Kind outcome_of(const pb::WriteResult& result) {
  return result.done() ? WriteOutcome::kPassed : WriteOutcome::kFailed;
}

// Zero if none of the rows is a hold.
uint64_t last_end_in(std::string_view packed) {
  uint64_t last_ms = 0;
  for (tree::RowReader rows(packed); const std::optional<tree::Row> row = rows.next();) {
    if (row->expiry != tree::kNoExpiry) last_ms = std::max(last_ms, row->expiry);
  }
  return last_ms;
}

template <typename Message>
Message parsed(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) message.Clear();
  return message;
}

// The plan of a claim whose run has been found and pinned already.
VisitPlan plan_of(const LoggedWrite& claim, const pb::Decision::Run& run) {
  const std::optional<pb::Travel> travel = walk::parse_travel(claim.kind, claim.key, claim.value);
  RT_CHECK(travel.has_value());
  return {.result = parsed<pb::Visit>(run.visit()),
          .inserts = run.inserts(),
          .ttl_ms = travel->ttl_ms()};
}

void find_row(const LoggedWrite& write, Target& target) {
  const Foresight* seen = write.foresight;
  const tree::Node& leaf = target.leaf;
  if (seen == nullptr || !seen->row.is_exact_in(leaf)) {
    target.index = leaf.lower_bound(write.key, seen != nullptr ? seen->row.index : SIZE_MAX);
    target.row = leaf.row_at(target.index, write.key);
    return;
  }
  target.index = seen->row.index;
  if (!seen->has_row) return;
  const tree::Node::Entry entry = leaf.entry_at(target.index);
  target.row = {write.key, entry.value, entry.expiry, entry.origin};
}

// No later restore could stop its writes, as it does those of a fenced one (restore_fences.h).
bool begins_unfenced_restore(const LoggedWrite& write) {
  if (write.kind != pb::Write::BAR_DATES || write.fence != 0) return false;
  const auto dates = parsed<pb::DateSet>(write.value);
  return dates.has_restore() && !dates.restore().finished();
}

}  // namespace

KeyRanges keys_named(const LoggedWrite& write, const KeyRange& branch) {
  if (write.kind != pb::Write::LOAD) return write.keys_touched();
  std::string last(write.key);
  for (tree::RowReader rows(write.value); const std::optional<tree::Row> row = rows.next();) {
    if (branch.contains(row->key)) last = row->key;
  }
  return {{std::string(write.key), successor_of(last)}};
}

bool WriteApplier::apply(const LoggedWrite& write, tree::Edit& edit, ApplyResult& apply_result) {
  untouched_slices_.note_write(write, time_.now_ms());
  OwnedBranch* owned = write.foresight != nullptr ? owned_branches_.find(write.foresight->owned)
                                                  : owned_branches_.find(Position{write.key});
  if (owned == nullptr || owned->sealed_for) {
    RT_REACHED("home: a write admitted before a seal landed after it");
    apply_result.owned = false;
    return true;
  }
  if (write.kind == pb::Write::PREPARE || write.kind == pb::Write::RESOLVE) {
    return write_part(write, edit, apply_result);
  }
  if (planted(Bug::kRepeatDeleteRange) && write.kind == pb::Write::DELETE_RANGE) {
    return visit(write, edit, apply_result);
  }
  if (const IdCheck check = check_request_id(write, apply_result); check != IdCheck::kMayRun) {
    return check == IdCheck::kAnswered;
  }
  if (write.kind == pb::Write::ATOMIC) return write_steps(write, edit, apply_result);
  if (walk::travels(write.kind)) return visit(write, edit, apply_result);
  if (intents_.has_pins() && intents_.blocks(write)) {
    RT_REACHED("atomic: a write admitted before a pin landed after it");
    apply_result.held_up = true;
    return true;
  }
  const tree::Node* leaf = leaf_for(write, owned->branch);
  if (leaf == nullptr) return false;
  if (write.leaf_version != nullptr && !walk::is_version(*write.leaf_version, *leaf)) {
    apply_result.status = pb::Reply::LEAF_CHANGED;
    return true;
  }
  Target target(owned->branch, *leaf);
  find_row(write, target);
  const size_t returned_bytes = returns_value(write, target.row) ? target.row->value.size() : 0;
  if (!retry_records_.has_room_for(write, returned_bytes)) {
    refuse_for_want_of_room(write, apply_result);
    return true;
  }
  const bool is_noted = write.kind == pb::Write::LOAD && write.fence != 0 && write.if_absent;
  if (is_noted && !fences_.has_room_to_note(write.key)) {
    apply_result.status = pb::Reply::OVERLOADED;
    return true;
  }

  // An edit tells only of the expired rows that it erases, and this one may be overwritten.
  if (target.row && tree::has_expired(target.row->expiry, time_.now_ms())) {
    given_ends_.note_expiry(*leaf, target.index);
  }
  if (!perform(write, time_.now_ms(), level_, edit, target, apply_result.result)) return false;
  const int64_t row_change = edit.row_change();
  if (apply_result.result.expiry_ms() != tree::kNoExpiry) {
    apply_result.result.set_total_shift_ms(hold_shift_.total_ms());
  }
  if (!record(write, edit, apply_result.result)) return false;

  // Nothing can fail from here on, so the write takes effect.
  time_.note_used(request_date_ms(write));
  if (write.kind == pb::Write::LOAD) {
    apply_result.outcome.choice = choice_of_load(apply_result.result.value());
    if (level_ >= kLoadedEnds) {
      hold_shift_.note_load(write.value, apply_result.result.value(), time_.now_ms());
    } else if (const uint64_t until_ms = last_end_in(write.value); until_ms > time_.now_ms()) {
      hold_shift_.note_old_load(level_ >= kAnchoredTime ? until_ms : 0);
    }
    if (is_noted) {
      const std::string_view end = lower_high(write.next_key, apply_result.result.value());
      fences_.note_stored(write.fence, {std::string(write.key), std::string(end)});
    }
  }
  if (write.kind == pb::Write::BAR_DATES) apply_bar(write, owned->branch.range);
  if (target.changed) {
    const uint64_t earliest_before = owned->branch.summary.earliest_expiry;
    owned->branch = std::move(*target.changed);
    if (owned->branch.summary.earliest_expiry != earliest_before) {
      earliest_expiry_ms_ = owned_branches_.earliest_expiry();
    }
  }
  rows_ += row_change;
  apply_result.status = status_of(apply_result.result);
  apply_result.outcome.kind = WriteOutcome::kPassed;
  return true;
}

bool WriteApplier::redo(const LoggedWrite& write, const Redo& redo, tree::Edit& edit,
                        ApplyResult& apply_result) {
  LoggedWrite other = write;
  other.kind = redo.kind;
  other.value = redo.value;
  other.coordination = redo.coordination;
  redone_ = &write;
  const bool is_applied = walk::travels(other.kind) ? follow(redo.plan, other, edit, apply_result)
                                                    : apply(other, edit, apply_result);
  redone_ = nullptr;
  return is_applied;
}

bool WriteApplier::record(const LoggedWrite& write, tree::Edit& edit,
                          const pb::WriteResult& result) {
  if (redone_ != nullptr)
    return retry_records_.record_without_result(edit, *redone_, time_.now_ms());
  if (!retry_records_.record(edit, write, result, time_.now_ms())) return false;
  if (write_observer != nullptr) report_write(write, result, time_.now_ms());
  return true;
}

void WriteApplier::apply_bar(const LoggedWrite& write, const KeyRange& branch) {
  const auto dates = parsed<pb::DateSet>(write.value);
  const pb::Restore& restore = dates.restore();
  if (level_ >= kRestoreJobs && dates.has_restore() && is_below(restore.low(), restore.high())) {
    time_.bar_restored({restore.low(), restore.high()}, dates, pb::DateSet::RESTORED);
    if (dates.bar_kind() == pb::DateSet::DISCARDED ||
        (restore.is_exclusive() && !restore.finished() && !fences_.excludes({branch}))) {
      time_.discard_writes({restore.low(), restore.high()});
    }
    // A restore with no job may be a takeover that group 0 does not know of. The least feeders'
    // fence stops no standby that has begun, but no feeder begins one where there is any.
    if (restore.job() == 0) fences_.apply_bar(RestoreFences::kLeastFence, restore, branch);
  } else {
    time_.bar_restored({std::string(write.key), branch.high}, dates, pb::DateSet::FORGOTTEN);
  }
  if (level_ >= kCarefulLoads && (restore.job() == 0 || restore.finished())) {
    note_restore(write.value, unfinished_restores_);
  }
  if (level_ >= kMarks) fences_.apply_bar(write.fence, restore, branch);
}

void WriteApplier::refuse_for_want_of_room(const LoggedWrite& write, ApplyResult& apply_result) {
  RT_REACHED("home: a write was refused for want of room for its record");
  // Dropping what this attempt acknowledges may make room for the next attempt.
  retry_records_.acknowledge(write);
  apply_result.status = pb::Reply::OVERLOADED;
  apply_result.no_room_for_session =
      !write.has_caller_id() && (!retry_records_.sessions().knows(write.session_id) ||
                                 retry_records_.sessions().is_first_of_oldest(write.session_id));
  apply_result.result.Clear();
}

bool WriteApplier::write_steps(const LoggedWrite& write, tree::Edit& edit,
                               ApplyResult& apply_result) {
  const Verdict verdict = step_run_.decide(write, write.value, time_.now_ms());
  apply_result.held_up = verdict == Verdict::kHeldUp;
  if (verdict == Verdict::kHeldUp || verdict == Verdict::kNodeMissing) return apply_result.held_up;
  if (is_barred_elsewhere(apply_result)) return true;
  const pb::StepResults& results = step_run_.results();
  apply_result.result.set_done(verdict == Verdict::kPassed);
  serialize(results, *apply_result.result.mutable_value());
  // The caller is told how long one row has left: that of a failed step, or of a lone output.
  apply_result.result.set_expiry_ms(results.outputs_size() == 1 ? results.outputs(0).expiry_ms()
                                                                : results.failure().expiry_ms());
  return conclude(write, edit, apply_result);
}

VisitPlan WriteApplier::plan_visit(const LoggedWrite& write, uint64_t now_ms) const {
  const std::optional<pb::Travel> travel = walk::parse_travel(write.kind, write.key, write.value);
  RT_CHECK(travel.has_value());
  const std::string_view empty_until = level_ >= kScouts ? write.next_key : "";
  return group::plan_visit(
      write.kind, *travel,
      {nodes_, owned_branches_, intents_, gapless_leaves_, now_ms, empty_until, write.leaf_hint});
}

bool WriteApplier::seems_to_stop_here(const LoggedWrite& claim, uint64_t now_ms) const {
  const std::optional<pb::Travel> travel = walk::parse_travel(claim.kind, claim.key, claim.value);
  RT_CHECK(travel.has_value());
  return group::seems_to_stop_here(*travel,
                                   {nodes_, owned_branches_, intents_, gapless_leaves_, now_ms});
}

bool WriteApplier::visit(const LoggedWrite& write, tree::Edit& edit, ApplyResult& apply_result) {
  const auto decision = parsed<pb::Decision>(write.coordination);
  VisitPlan plan =
      decision.has_run() ? plan_of(write, decision.run()) : plan_visit(write, time_.now_ms());
  std::string choice = choice_of_visit(write, plan);
  if (!follow(std::move(plan), write, edit, apply_result)) return false;
  if (apply_result.outcome.kind == WriteOutcome::kPassed) apply_result.outcome.choice.swap(choice);
  return true;
}

bool WriteApplier::follow(VisitPlan plan, const LoggedWrite& write, tree::Edit& edit,
                          ApplyResult& apply_result) {
  step_run_.clear();
  // The steps must live until they have been staged.
  std::string steps;
  if (plan.result.has_claimed()) {
    steps.append(walk::steps_of(write.kind, write.value)).append(plan.inserts);
    plan.verdict = step_run_.decide(write, steps, time_.now_ms());
    if (is_barred_elsewhere(apply_result)) return true;
    *plan.result.mutable_steps() = step_run_.results();
  }
  apply_result.held_up = plan.verdict == Verdict::kHeldUp;
  if (apply_result.held_up || plan.verdict == Verdict::kNodeMissing) return apply_result.held_up;

  pb::WriteResult& result = apply_result.result;
  result.set_done(plan.verdict == Verdict::kPassed);
  serialize(plan.result, *result.mutable_value());
  if (!result.done()) {
    result.set_expiry_ms(plan.result.steps().failure().expiry_ms());
  } else if (plan.ttl_ms != 0) {
    result.set_expiry_ms(step_run_.holds_from_ms() + plan.ttl_ms);
  }
  if (planted(Bug::kForgetPasses) && write.kind != pb::Write::DELETE_RANGE &&
      plan.result.has_next()) {
    return true;
  }
  for (const KeyRange& range : plan.erased) {
    OwnedBranch& owned = *owned_branches_.find(Position{range.low});
    if (write.kind != pb::Write::TAKE || level_ < kTakesInPlace) {
      step_run_.erase_range(owned, range, time_.now_ms());
    } else if (!step_run_.erase_rows(owned, range, time_.now_ms())) {
      return false;
    }
  }
  if (!conclude(write, edit, apply_result)) return false;
  if (write_observer != nullptr && result.done()) report_visit(write, plan, steps);
  return true;
}

bool WriteApplier::conclude(const LoggedWrite& write, tree::Edit& edit, ApplyResult& apply_result) {
  pb::WriteResult& result = apply_result.result;
  if (!retry_records_.has_room_for(write, result.value().size()) || !step_run_.has_room()) {
    refuse_for_want_of_room(write, apply_result);
    apply_result.no_room_for_session &= step_run_.has_room();
    return true;
  }
  if (!step_run_.stage(edit, level_)) return false;
  const int64_t row_change = edit.row_change();
  if (result.expiry_ms() != tree::kNoExpiry) result.set_total_shift_ms(hold_shift_.total_ms());
  if (!record(write, edit, result)) return false;
  apply_result.outcome.kind = outcome_of(result);
  time_.note_used(request_date_ms(write));
  commit_step_run(row_change);
  apply_result.status = status_of(result);
  return true;
}

// A PREPARE or a RESOLVE, which needs no retry record: an intent that is made twice has two names,
// and one that has been resolved is gone.
bool WriteApplier::write_part(const LoggedWrite& write, tree::Edit& edit,
                              ApplyResult& apply_result) {
  prepare_.Clear();
  if (write.kind == pb::Write::PREPARE) {
    RT_CHECK(prepare_.ParseFromArray(write.coordination.data(),
                                     static_cast<int>(write.coordination.size())));
    const auto is_barred = [&](const auto& part) {
      return is_kept_out(write, part.date_ms(), apply_result);
    };
    if (is_barred(prepare_) || std::ranges::any_of(prepare_.further(), is_barred)) return true;
  }
  const Verdict verdict = write.kind == pb::Write::PREPARE
                              ? step_run_.prepare(write, prepare_, time_.now_ms())
                              : step_run_.resolve(write);
  apply_result.held_up = verdict == Verdict::kHeldUp;
  if (verdict == Verdict::kHeldUp || verdict == Verdict::kNodeMissing) return apply_result.held_up;
  if (!step_run_.has_room()) {
    apply_result.status = pb::Reply::OVERLOADED;
    return true;
  }
  if (write.kind == pb::Write::RESOLVE) {
    stream_.relabel(std::max<uint64_t>(step_run_.resolved_label(), 1));
    stream_.note_in_turn(step_run_.changes_in_turn());
  } else if (verdict == Verdict::kPassed) {
    apply_result.holds_met = given_ends_.met_by(write.value, step_run_.as_of_ms());
    if (!apply_result.holds_met) return false;
  }
  if (!step_run_.stage(edit, level_)) return false;
  const auto note_date = [&](uint64_t used_ms) {
    if (used_ms != 0 && !time_.is_too_new(write.key, used_ms)) time_.note_used(used_ms);
  };
  note_date(prepare_.date_ms());
  std::ranges::for_each(prepare_.further(), note_date, &pb::Prepare::Further::date_ms);
  if (write.kind == pb::Write::RESOLVE)
    std::ranges::for_each(step_run_.resolved_dates_ms(), note_date);
  commit_step_run(edit.row_change());
  apply_result.result.set_done(verdict == Verdict::kPassed);
  serialize(step_run_.part_result(), *apply_result.result.mutable_value());
  if (prepare_.fetches()) {
    pb::PartResult rest;
    rest.set_barred_through_ms(time_.last_barred_ms(pb::DateSet::RESTORED));
    rest.AppendToString(apply_result.result.mutable_value());
  }
  apply_result.outcome.kind = outcome_of(apply_result.result);
  apply_result.status = status_of(apply_result.result);
  return true;
}

void WriteApplier::commit_step_run(int64_t row_change) {
  if (step_run_.commit()) earliest_expiry_ms_ = owned_branches_.earliest_expiry();
  rows_ += row_change;
}

bool WriteApplier::would_answer_unrun(const LoggedWrite& write) const {
  ApplyResult ignored;
  return check_request_id(write, ignored) == IdCheck::kAnswered;
}

// Answers a write that must not run: its ID has a record, may have had one, or is from the future.
// Or a restore keeps it out.
WriteApplier::IdCheck WriteApplier::check_request_id(const LoggedWrite& write,
                                                     ApplyResult& apply_result) const {
  if (redone_ != nullptr) return IdCheck::kMayRun;
  switch (retry_records_.find(nodes_, write, apply_result.result)) {
    case RetryRecords::Lookup::kNodeMissing:
      return IdCheck::kNodeMissing;
    case RetryRecords::Lookup::kFound:
      if (walk::travels(write.kind)) {
        const std::optional<bool> is_cancelled = retry_records_.is_cancelled(nodes_, write);
        if (!is_cancelled) return IdCheck::kNodeMissing;
        apply_result.is_cancelled = *is_cancelled;
      }
      apply_result.status = status_of(apply_result.result);
      if (write.has_caller_id() &&
          time_.is_barred(write.keys_touched(), request_date_ms(write), pb::DateSet::DISCARDED)) {
        apply_result.status = pb::Reply::ID_TOO_OLD;
        apply_result.result.Clear();
      }
      return IdCheck::kAnswered;
    case RetryRecords::Lookup::kIdReused:
      apply_result.status = pb::Reply::ID_REUSED;
      return IdCheck::kAnswered;
    case RetryRecords::Lookup::kCancelled:
    case RetryRecords::Lookup::kPartlyDropped:
      apply_result.status = pb::Reply::ID_TOO_OLD;
      return IdCheck::kAnswered;
    case RetryRecords::Lookup::kAbsent:
      break;
  }
  if (write.kind == pb::Write::CANCEL) {
    // A write that is too old here is still cancelled, since its key may move to a group whose time
    // is earlier. One that could not run for another kMostFutureMs is not, or its record would stay
    // for as long as its client chose.
    const uint64_t date_ms = std::max(request_date_ms(write), kMostFutureMs) - kMostFutureMs;
    if (!time_.is_too_new(write.key, date_ms)) return IdCheck::kMayRun;
    apply_result.status = pb::Reply::DONE;
    return IdCheck::kAnswered;
  }

  if (is_kept_out(write, write.has_caller_id() ? request_date_ms(write) : 0, apply_result)) {
    return IdCheck::kAnswered;
  }
  apply_result.acknowledged = retry_records_.is_acknowledged(write);
  if (time_.is_too_old(write.key, request_date_ms(write)) || apply_result.acknowledged) {
    RT_REACHED("home: an ID was too old to run");
    apply_result.status = pb::Reply::ID_TOO_OLD;
    return IdCheck::kAnswered;
  }
  if (time_.is_too_new(write.key, request_date_ms(write))) {
    apply_result.status = pb::Reply::ID_FROM_FUTURE;
    return IdCheck::kAnswered;
  }
  return IdCheck::kMayRun;
}

bool WriteApplier::is_kept_out(const LoggedWrite& write, uint64_t date_ms,
                               ApplyResult& apply_result) const {
  const auto refuse = [&](pb::Reply::Status status) {
    apply_result.status = status;
    return true;
  };
  // An older program takes this status to say that it should be replaced.
  if (level_ >= kExactRestoreBars && begins_unfenced_restore(write)) {
    return refuse(pb::Reply::MALFORMED);
  }
  if (write.fence == 0 && !fences_.lists_any() && !time_.may_bar(date_ms, pb::DateSet::RESTORED))
    return false;
  const OwnedBranch& owned = *owned_branches_.find(Position{write.key});
  const Era era = era_of(owned.epoch);
  if (write.kind == pb::Write::BAR_DATES) {
    const auto dates = parsed<pb::DateSet>(write.value);
    if (write.fence == 0 ||
        fences_.admits_bar(write.fence, dates.restore(), owned.branch.range, era)) {
      return false;
    }
    return refuse(pb::Reply::ID_REUSED);
  }
  const KeyRanges keys = keys_named(write, owned.branch.range);
  if (write.fence == 0 && fences_.excludes(keys)) return refuse(pb::Reply::STANDBY);
  if (write.fence != 0 && !fences_.admits_write(write.fence, keys, era)) {
    return refuse(pb::Reply::ID_REUSED);
  }
  if (date_ms != 0 && time_.is_barred(keys, date_ms, pb::DateSet::RESTORED))
    return refuse(pb::Reply::ID_TOO_OLD);
  return false;
}

bool WriteApplier::is_barred_elsewhere(ApplyResult& apply_result) const {
  apply_result.unbarred_date_ms = step_run_.unbarred_date_ms();
  if (apply_result.unbarred_date_ms == 0) return false;
  apply_result.status = pb::Reply::ID_TOO_OLD;
  return true;
}

void WriteApplier::prefetch(const LoggedWrite& write) const {
  const OwnedBranch* owned = owned_branches_.find(Position{write.key});
  if (owned == nullptr) return;
  leaf_for(write, owned->branch);
  retry_records_.prefetch(nodes_, write);
  if (write.kind == pb::Write::DELETE_RANGE && !owned->sealed_for) {
    for (const KeyRange& range : plan_visit(write, time_.now_ms()).erased) {
      const NodeId root = owned_branches_.find(Position{range.low})->branch.root;
      tree::for_each_leaf(nodes_, root, range, [](const tree::Node& /*leaf*/) {});
    }
  }
  for (walk::StepReader steps(walk::steps_of(write.kind, write.value)); auto step = steps.next();) {
    const Position at{step->key};
    if ((owned = owned_branches_.find(at)) != nullptr) tree::descend(nodes_, owned->branch, at);
  }
}

// A hint names a leaf of rows, not of the request ID table, and no ID is used twice. So if that
// leaf still exists and covers the key, the descent would end there.
const tree::Node* WriteApplier::leaf_for(const LoggedWrite& write,
                                         const tree::Branch& branch) const {
  const Position at{write.key};
  const Foresight* seen = write.foresight;
  const bool is_seen = seen != nullptr && seen->row.leaf != kNoNode;
  const tree::Node* hinted = nodes_.peek(is_seen ? seen->row.leaf : write.leaf_hint);
  if (hinted != nullptr && is_seen && seen->row.is_exact_in(*hinted)) return hinted;
  if (hinted != nullptr && hinted->is_leaf() && hinted->covers(at)) return hinted;
  if (hinted != nullptr) RT_REACHED("home: a write's leaf had split since it was logged");
  return tree::descend(nodes_, branch, at);
}

}  // namespace roamtree::group

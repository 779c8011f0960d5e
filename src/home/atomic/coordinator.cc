#include "home/atomic/coordinator.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "home/eras.h"

namespace roamtree::home {
namespace {

using Stage = Attempt::Stage;
using Verdict = Decider::Verdict;

const Bound kMostOpenBytes{"bytes in a home's open attempts", 32 << 20, /*least=*/1};
// An attempt that has given way pauses for about as long as the other needs to finish.
constexpr Duration kShortestPause = 1ms;
constexpr Duration kLongestPause = 5ms;
constexpr Duration kAllowanceOfSlowDisks = 1s;
// Longer than a caller that has been refused pauses before its next attempt.
constexpr Duration kParkingTime = 300ms;
// How long a joint attempt that has all its keys may wait to be logged.
constexpr Duration kLongestJointWait = 100ms;

// Null unless there is a commit, and it lists the intent.
const pb::CommitRecord::Intent* find_listed(const pb::CommitRecord* commit, uint64_t intent) {
  if (commit == nullptr) return nullptr;
  const auto found = std::ranges::find(commit->intents(), intent, &pb::CommitRecord::Intent::name);
  return found == commit->intents().end() ? nullptr : &*found;
}

}  // namespace

Coordinator::Coordinator(const Collaborators& home)
    : home_(home),
      joints_(home_, [this](uint64_t member,
                            const pb::Reply& reply) { refuse_for_part(*find(member), reply); }),
      parts_(
          home_, joints_,
          {std::bind_front(&Coordinator::find, this), std::bind_front(&Coordinator::go_on, this)}) {
}

Attempt* Coordinator::find(uint64_t id) {
  const auto found = attempts_.find(id);
  return found != attempts_.end() ? found->second.get() : nullptr;
}

bool Coordinator::needs_attempt(const pb::Continuation& write) const {
  const auto is_elsewhere = [&](std::string_view key) { return !home_.serves(key); };
  return walk::any_key_of(write, is_elsewhere) && would_run_steps(write);
}

bool Coordinator::would_run_steps(const pb::Continuation& write) const {
  const group::Group& group = home_.leadership.group();
  // A retry of a write that has run needs only to meet its record, and a claim that finds no run
  // here runs no step. If it finds one after all, it is held up, and comes here again.
  const auto logged = group::LoggedWrite::of(write.key(), write.write());
  return !group.would_answer_unrun(logged) &&
         (logged.kind != pb::Write::CLAIM ||
          group.seems_to_stop_here(logged, home_.leadership.time_ms()));
}

bool Coordinator::begin(pb::Continuation& write, const group::OwnedBranch& owned) {
  const FeatureLevel level = home_.leadership.group().level();
  if (level < walk::level_of(write) || !home_.leadership.takes_proposals()) return false;
  if (!parked_.empty() && takes_over_parked_attempt(write)) return true;
  if (requests_under_way_.contains(request_of(write))) {
    write.set_contended_key(std::string(joints_.contended_key_of(write)));
    return false;
  }
  if (const std::string_view stalled = joints_.stalled_key_of(write); !stalled.empty()) {
    write.set_contended_key(std::string(stalled));
    return false;
  }
  if (kMostOpenBytes.is_reached_by(bytes_) || bytes_ >= home_.writer.max_logged_bytes()) {
    write.set_contended_key(std::string(joints_.contended_key_of(write)));
    return false;
  }
  start(write, owned, {.way = level < kJointAttempts ? Way::kWaitDie : Way::kTried});
  return true;
}

// The library's own request ID changes after a refusal, but the nonce does not.
bool Coordinator::takes_over_parked_attempt(pb::Continuation& write) {
  const auto parked = parked_.find(home_.gate.identify(write).name);
  if (parked == parked_.end() || requests_under_way_.contains(request_of(write))) return false;
  Attempt& attempt = *find(parked->second);
  const pb::Write& earlier = attempt.write.write();
  if (write.key() != attempt.write.key() || write.write().kind() != earlier.kind() ||
      write.write().value() != earlier.value() ||
      write.write().caller_id() != earlier.caller_id()) {
    end(attempt);
    return false;
  }
  RT_REACHED("atomic: a caller came back to its parked attempt");
  parked_.erase(parked);
  attempt.write = std::move(write);
  attempt.is_parked = false;
  attempt.request = request_of(attempt.write);
  requests_under_way_.insert(attempt.request);
  set_member_timer(attempt, attempt.write.timeout_ms() * 1ms / 2);
  return true;
}

void Coordinator::start(pb::Continuation& write, const group::OwnedBranch& owned,
                        const Lessons& lessons) {
  home_.responder.counters().attempts++;
  const uint64_t id = home_.random.nonzero();
  Attempt& attempt = *(attempts_[id] = std::make_unique<Attempt>());
  attempt.lessons = lessons;
  attempt.request = request_of(write);
  requests_under_way_.insert(attempt.request);
  attempt.began_at = home_.clock.now();
  attempt.began_ms = home_.leadership.clocks().earliest_ms();
  attempt.bytes = 2 * (walk::footprint(write) + most_result_bytes(write));
  bytes_ += attempt.bytes;
  attempt.name.set_id(id);
  attempt.name.set_deciding_key(write.key());
  attempt.name.set_began_ms(home_.gate.began_ms(write));
  attempt.name.set_era(raw(era_of_group(home_.leadership.group())));
  attempt.name.set_is_revocable(lessons.way == Way::kTried || lessons.way == Way::kFarKeysInOrder);
  attempt.decision.set_attempt(id);
  attempt.decision.set_epoch(owned.epoch);
  attempt.write = std::move(write);
  attempt.write.clear_contended_key();
  if (lessons.way != Way::kAllKeysInOrder) parts_.ask_for_far_keys(attempt);
  if (attempt.awaited == 0) end_stage(attempt);
}

void Coordinator::go_on(Attempt& attempt, PartSender::Next next, const pb::Reply& reply) {
  using enum PartSender::Next;
  if (next == kEndStage) end_stage(attempt);
  if (next == kGiveWay) give_way(attempt);
  if (next == kBeginAgain) begin_again(attempt);
  if (next == kBeRefused) refuse_for_part(attempt, reply);
}

void Coordinator::end_stage(Attempt& attempt) {
  attempt.asked_time.reset();
  if (!attempt.fetched_keys.empty() && attempt.runs_own_steps()) {
    joints_.add(attempt);
    const Duration left =
        attempt.write.timeout_ms() * 1ms / 2 - (home_.clock.now() - attempt.began_at);
    return set_member_timer(attempt, left);
  }
  attempt.give_up_at = home_.clock.now() + attempt.timeout_ms() * 1ms / 2;
  attempt.ticket = home_.mark_gate.take_ticket();
  ready_.push_back(attempt.name.id());
}

void Coordinator::set_member_timer(Attempt& attempt, Duration time) {
  attempt.give_up_at = home_.clock.now() + time;
  member_timers_.emplace(attempt.give_up_at, attempt.name.id());
}

void Coordinator::time_out_members(Instant now) {
  const Duration allowance = member_timers_.empty() ? 0ns : home_.allowance_for_disks();
  while (!member_timers_.empty() && member_timers_.top().first + allowance <= now) {
    const auto [due, id] = member_timers_.top();
    member_timers_.pop();
    Attempt* attempt = find(id);
    if (attempt == nullptr || attempt->give_up_at != due || !joints_.has_member(id)) continue;
    if (attempt->is_parked) {
      end(*attempt);
      continue;
    }
    attempt->write.set_contended_key(std::string(joints_.awaited_key_of(*attempt)));
    home_.responder.reject(attempt->write, pb::Reply::UNAVAILABLE);
    if (!parked_.try_emplace(home_.gate.identify(attempt->write).name, id).second) {
      end(*attempt);
      continue;
    }
    attempt->is_parked = true;
    requests_under_way_.erase(attempt->request);
    set_member_timer(*attempt, kParkingTime);
  }
}

bool Coordinator::decide(Attempt& attempt, Instant now) {
  if (!decider_.may_decide(attempt.ticket, now)) return false;
  if (decider_.branch_since(attempt.decision.epoch(), attempt.write.key()) == nullptr) {
    give_way(attempt);
    return true;
  }
  if (attempt.decision.results().has_failure()) return log_decision(attempt, now);
  if (attempt.stage == Stage::kPinningOwnKeys) return run_again(attempt, now);
  Verdict verdict = Verdict::kPinOwnKeys;
  if (attempt.stage == Stage::kSecondRun) {
    // A move or a relabelling may have shifted some ends between the two runs.
    verdict = is_half_ended(decider_.views_of(attempt, now)) ? Verdict::kGiveWay : Verdict::kLog;
  } else if (attempt.lessons.way != Way::kAllKeysInOrder) {
    verdict = decider_.judge(attempt, nullptr, now);
  }
  if (verdict == Verdict::kLog) return log_decision(attempt, now);
  if (verdict == Verdict::kPinOwnKeys) return pin_own_keys(attempt);
  if (verdict == Verdict::kGiveWay) give_way(attempt);
  return verdict == Verdict::kGiveWay;
}

bool Coordinator::pin_own_keys(Attempt& attempt) {
  const pb::Continuation& write = attempt.write;
  if (attempt.lessons.way != Way::kAllKeysInOrder &&
      walk::has_candidates(attempt.unpinned_steps().steps)) {
    attempt.lessons.way = Way::kAllKeysInOrder;
    begin_again(attempt);
    return true;
  }
  if (write.write().kind() == pb::Write::CLAIM) {
    if (home_.writer.awaits_ended_holds(write)) return false;
    group::VisitPlan plan = home_.leadership.group().plan_visit(
        group::LoggedWrite::of(write.key(), write.write()), home_.leadership.time_ms());
    const bool can_pin = plan.verdict == group::Verdict::kPassed && plan.result.has_claimed();
    attempt.decision.mutable_run()->set_visit(serialize(plan.result));
    attempt.decision.mutable_run()->set_inserts(std::move(plan.inserts));
    if (!can_pin) {
      give_way(attempt);
      return true;
    }
  }
  home_.gate.release(home_.gate.identify(write, attempt.name.began_ms()));
  attempt.stage = Stage::kPinningOwnKeys;
  attempt.give_up_at = kNever;
  parts_.ask_for_other_keys(attempt);
  if (attempt.awaited == 0) end_stage(attempt);
  return true;
}

bool Coordinator::run_again(Attempt& attempt, Instant now) {
  // Steps that have met no hold would come to the same at any instant.
  if (attempt.holds_end_at == kNever && decider_.views_of(attempt, now).empty()) {
    return log_decision(attempt, now);
  }
  const std::optional<Instant> confirmed = decider_.confirmed_now(attempt);
  if (!confirmed) return false;
  const int64_t wait_ms = wait_for_ends_ms(decider_.views_of(attempt, *confirmed));
  if (wait_ms > attempt.timeout_ms() / 2) {
    // No part would wait so long, and the keys need not be pinned meanwhile.
    refuse(attempt, pb::Reply::UNAVAILABLE);
    return true;
  }
  RT_REACHED("atomic: steps were run again as of one instant");
  attempt.stage = Stage::kSecondRun;
  attempt.give_up_at = kNever;
  parts_.run_again(attempt, *confirmed, wait_ms);
  return true;
}

// The caller is told of the key `queued_for`, if its joint attempt has fetched that for it.
bool Coordinator::log_decision(Attempt& attempt, Instant now, const std::string& queued_for) {
  Writer& writer = home_.writer;
  const size_t logged_before = writer.logged().all().size();
  const uint64_t end_ms = home_.hold_ends.first_end_under(attempt.write, writer.logged());
  if (attempt.runs_own_steps() && home_.hold_ends.may_be_overtaken(attempt.write, end_ms, now)) {
    return false;
  }
  const Reservations::Waiter waiter = home_.gate.identify(attempt.write, attempt.name.began_ms());
  const group::OwnedBranch& owned =
      *home_.leadership.group().owned_branches().find_served(attempt.write.key());
  attempt.write.clear_contended_key();
  attempt.write_decision(listed_parts_, decision_bytes_);
  if (!writer.write(attempt.write, owned, now, decision_bytes_)) return false;
  home_.gate.release(waiter);
  if (writer.logged().all().size() == logged_before) {
    // The writer has refused it.
    end(attempt);
    return true;
  }
  attempt.is_logged = true;
  joints_.remove(attempt.name.id());
  if (attempt.runs_own_steps()) {
    home_.hold_ends.note_logged(writer.logged().all().back(), end_ms, attempt.holds_end_at);
  }
  if (attempt.met_congestion) writer.mark_latest_as_congested();
  if (attempt.fetched_keys.contains(queued_for)) writer.mark_latest_as_queued_for(queued_for);
  logged_.emplace_back(writer.logged().all().back().index, attempt.name.id());
  return true;
}

void Coordinator::decide_members(JointAttempt& joint, Instant now) {
  if (joint.give_up_at == kNever) {
    joint.give_up_at = now + kLongestJointWait + home_.allowance_for_disks();
    joint.ticket = home_.mark_gate.take_ticket();
    for (const uint64_t member : joints_.members_of(joint)) find(member)->asked_time.reset();
  }
  std::vector<Attempt*> ready;
  const bool has_key =
      decider_.branch_since(joint.decision.epoch(), joint.name.deciding_key()) != nullptr;
  if (!has_key) {
    for (const uint64_t member : joints_.members_of(joint)) {
      if (!home_.serves(find(member)->write.key())) give_way(*find(member));
    }
  } else if (!decider_.may_decide(joint.ticket, now) || !sort_out_members(joint, now, ready)) {
    if (now < joint.give_up_at) return;
  }
  if (ready.empty() || !joints_.log_record(joint)) return joints_.end(joint);
  if (ready.size() > 1) RT_REACHED("atomic: writes shared a fetched key");
  for (Attempt* member : ready) {
    const Instant own_end_at = member->holds_end_at;
    member->holds_end_at = std::min(own_end_at, joint.holds_end_at);
    member->decision.set_joint_attempt(joint.intents.empty() ? 0 : joint.name.id());
    member->decision.set_joint_key(joint.name.deciding_key());
    if (!log_decision(*member, now, joint.crowded_key)) member->holds_end_at = own_end_at;
  }
  joints_.finish_logging(joint);
}

// Lists the members that can be decided now, and sends away those that this joint attempt cannot
// serve. Returns false if it should wait a moment for more.
bool Coordinator::sort_out_members(JointAttempt& joint, Instant now, std::vector<Attempt*>& ready) {
  bool awaits_time = false;
  bool has_waiters = false;
  bool has_sent_one = false;
  for (const uint64_t id : joints_.members_of(joint)) {
    Attempt& member = *find(id);
    if (member.is_parked) continue;
    const bool has_key =
        decider_.branch_since(member.decision.epoch(), member.write.key()) != nullptr;
    const Verdict verdict = has_key ? decider_.judge(member, &joint, now) : Verdict::kGiveWay;
    awaits_time |= verdict == Verdict::kAwaitTime;
    has_waiters |= verdict == Verdict::kWait;
    is_near_an_end_ |= verdict == Verdict::kAwaitTime;
    if (verdict == Verdict::kLog) {
      ready.push_back(&member);
    } else if (verdict == Verdict::kGiveWay) {
      give_way(member);
    } else if (verdict == Verdict::kAwaitPin) {
      RT_REACHED("atomic: a member found one of its own keys pinned");
      member.setbacks++;
      joints_.add(member);
    } else if (verdict == Verdict::kPinOwnKeys || verdict == Verdict::kGoAlone ||
               (verdict == Verdict::kOneGoesAlone && !std::exchange(has_sent_one, true))) {
      RT_REACHED("atomic: a member went on alone");
      member.lessons.may_fetch = false;
      if (verdict == Verdict::kPinOwnKeys) member.lessons.way = Way::kAllKeysInOrder;
      begin_again(member);
    }
  }
  return !awaits_time && (!has_waiters || !ready.empty());
}

// The writer answers the callers, or has their writes wait for another attempt.
void Coordinator::finish_applied() {
  const Leadership& leadership = home_.leadership;
  for (; !logged_.empty() && leadership.has_applied(logged_.front().first); logged_.pop_front()) {
    Attempt& attempt = *find(logged_.front().second);
    end(attempt,
        leadership.group().intents().find_commit(attempt.name.deciding_key(), attempt.name.id()));
  }
}

void Coordinator::refuse(Attempt& attempt, pb::Reply::Status status) {
  if (!attempt.is_parked) home_.responder.reject(attempt.write, status);
  end(attempt);
}

void Coordinator::refuse_for_part(Attempt& attempt, const pb::Reply& reply) {
  const auto is_named = [&](std::string_view key) { return key == reply.contended_key(); };
  attempt.write.set_contended_key(walk::any_key_of(attempt.write, is_named) ? reply.contended_key()
                                                                            : "");
  const bool is_passed_on =
      reply.status() == pb::Reply::OVERLOADED || reply.status() == pb::Reply::STANDBY;
  refuse(attempt, is_passed_on ? reply.status() : pb::Reply::UNAVAILABLE);
}

// The time that the attempt took counts against the half of its timeout that a write may wait.
void Coordinator::give_way(Attempt& attempt) {
  RT_REACHED("atomic: an attempt gave way");
  home_.responder.counters().attempts_that_gave_way++;
  const Instant again = home_.clock.now() + home_.random.between(kShortestPause, kLongestPause);
  const int64_t left_ms = attempt.write.timeout_ms() - 2 * ((again - attempt.began_at) / 1ms);
  if (left_ms <= 0 || attempt.is_parked) return refuse(attempt, pb::Reply::UNAVAILABLE);
  attempt.write.set_timeout_ms(left_ms);
  // On slow disks the request must also outwait the pins that its other parts are making, or by
  // wait-die its attempts would give way to each other for ever.
  Duration allowance{};
  for (walk::StepReader steps(walk::steps_of(attempt.write)); const auto step = steps.next();) {
    const GroupId group = home_.requests.likely_group_of(step->key);
    allowance = std::max(allowance, home_.requests.allowance_for_disks(group));
  }
  const bool outwaits = attempt.lessons.way == Way::kWaitDie && allowance >= kAllowanceOfSlowDisks;
  const uint64_t request = attempt.request;
  paused_.emplace(outwaits ? again + allowance / 2 : again, std::move(attempt.write));
  end(attempt);
  requests_under_way_.insert(request);
}

void Coordinator::begin_again(Attempt& attempt) {
  const group::OwnedBranch* owned =
      home_.leadership.group().owned_branches().find_served(attempt.write.key());
  if (owned == nullptr || attempt.is_parked || !home_.leadership.is_held())
    return give_way(attempt);
  home_.responder.counters().attempts_that_gave_way++;
  home_.gate.release(home_.gate.identify(attempt.write, attempt.name.began_ms()));
  pb::Continuation write = std::move(attempt.write);
  const Lessons lessons = attempt.lessons;
  end(attempt);
  start(write, *owned, lessons);
}

void Coordinator::revoke(Attempt& attempt, std::string_view awaited_key) {
  RT_REACHED("atomic: an attempt gave up its pins for a rival");
  joints_.note_contended(awaited_key);
  Lessons& lessons = attempt.lessons;
  if (++lessons.revocations > 1) {
    lessons.way = lessons.revocations > 2 ? Way::kAllKeysInOrder : Way::kFarKeysInOrder;
  }
  begin_again(attempt);
}

// The attempt must not be one that may yet commit.
void Coordinator::end(Attempt& attempt, const pb::CommitRecord* commit) {
  if (commit != nullptr) home_.resolver.commit(*commit);
  for (const Intent& intent : attempt.intents) {
    if (find_listed(commit, intent.name) != nullptr) continue;
    home_.resolver.abort(intent.name, intent.part.steps);
  }
  const uint64_t id = attempt.name.id();
  if (!attempt.is_logged) joints_.remove(id);
  if (attempt.is_parked) {
    parked_.erase(home_.gate.identify(attempt.write).name);
  } else {
    requests_under_way_.erase(attempt.request);
  }
  bytes_ -= attempt.bytes;
  attempts_.erase(id);
}

void Coordinator::tell_outcome(const pb::Continuation& query, const group::OwnedBranch& owned) {
  const pb::OutcomeQuery& about = query.outcome_query();
  if (Attempt* open = find(about.attempt());
      open != nullptr && is_key(about.awaited_key()) && open->name.is_revocable() &&
      open->has_ended_stage() && open->runs_own_steps() && !open->is_logged &&
      (joints_.has_member(about.attempt()) || !open->write.contended_key().empty())) {
    revoke(*open, about.awaited_key());
  }
  const pb::CommitRecord* commit =
      home_.leadership.group().intents().find_commit(query.key(), about.attempt());
  pb::AttemptOutcome outcome;
  outcome.set_is_open(joints_.is_open(about.attempt()) ||
                      (commit == nullptr && attempts_.contains(about.attempt())));
  pb::Resolution& resolution = *outcome.mutable_resolution();
  const pb::CommitRecord::Intent* listed = find_listed(commit, about.intent());
  if (listed != nullptr && !outcome.is_open()) resolution = resolution_of(*commit, *listed);
  resolution.set_intent(about.intent());
  if (commit != nullptr) resolution.set_label(commit->label());
  home_.responder.answer(home_.leadership, query, owned).set_value(serialize(outcome));
}

Instant Coordinator::turn(Instant now) {
  is_near_an_end_ = false;
  if ((attempts_.empty() && paused_.empty() && joints_.empty()) || !home_.leadership.is_held()) {
    member_timers_ = {};
    return kNever;
  }
  finish_applied();
  for (JointAttempt* joint : joints_.take_keys(now)) decide_members(*joint, now);
  time_out_members(now);
  Instant wake = kNever;
  const Duration allowance =
      ready_.empty() && member_timers_.empty() ? 0ns : home_.allowance_for_disks();
  if (!member_timers_.empty()) wake = std::min(wake, member_timers_.top().first + allowance);
  size_t still_waiting = 0;
  for (const uint64_t id : std::exchange(ready_, {})) {
    Attempt* attempt = find(id);
    if (attempt == nullptr || decide(*attempt, now)) continue;
    const Instant give_up_at = attempt->give_up_at + allowance;
    if (now >= give_up_at) {
      refuse(*attempt, pb::Reply::UNAVAILABLE);
      continue;
    }
    ready_.push_back(id);
    still_waiting++;
    is_near_an_end_ |= attempt->asked_time && attempt->runs_own_steps();
    wake = std::min(wake, give_up_at);
  }
  if (ready_.size() > still_waiting) wake = now;
  for (; !paused_.empty() && paused_.begin()->first <= now; paused_.erase(paused_.begin())) {
    requests_under_way_.erase(request_of(paused_.begin()->second));
    home_.waiting.add(paused_.begin()->second);
    wake = now;
  }
  wake = std::min(wake, joints_.next_due(now));
  return paused_.empty() ? wake : std::min(wake, paused_.begin()->first);
}

void Coordinator::step_down(std::vector<pb::Continuation>& waiting) {
  // In the order of their IDs, so that a simulation repeats.
  std::map<uint64_t, Attempt*> open;
  for (auto& [id, attempt] : attempts_) open[id] = attempt.get();
  for (const auto& [id, attempt] : open) {
    RT_REACHED("atomic: a home was deposed with an open attempt");
    if (!attempt->is_logged && !attempt->is_parked) waiting.push_back(std::move(attempt->write));
  }
  for (auto& [again, write] : paused_) waiting.push_back(std::move(write));
}

}  // namespace roamtree::home

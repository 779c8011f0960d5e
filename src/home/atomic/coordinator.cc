#include "home/atomic/coordinator.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "home/atomic/older_parts.h"
#include "home/eras.h"

namespace roamtree::home {
namespace {

const Bound kMostOpenBytes{"bytes in a home's open attempts", 32 << 20, /*least=*/1};
// An attempt that has given way pauses for about as long as the other needs to finish.
constexpr Duration kShortestPause = 1ms;
constexpr Duration kLongestPause = 5ms;
constexpr Duration kAllowanceOfSlowDisks = 1s;
// A part is given as long as its call has lasted, up to this, since a caller that is refused allows
// its next attempt no more time.
constexpr uint32_t kLongestTimeoutMs = 2000;

uint32_t timeout_ms_of(const pb::Continuation& write) {
  return std::min(std::max(write.timeout_ms(), write.age_ms()), kLongestTimeoutMs);
}

// Null unless there is a commit, and it lists the intent.
const pb::CommitRecord::Intent* find_listed(const pb::CommitRecord* commit, uint64_t intent) {
  if (commit == nullptr) return nullptr;
  const auto found = std::ranges::find(commit->intents(), intent, &pb::CommitRecord::Intent::name);
  return found == commit->intents().end() ? nullptr : &*found;
}

// Whether the step that failed is not one of the write's own, but inserts a claim's run.
bool has_lost_run(const pb::Continuation& write, const pb::Decision& decision) {
  uint32_t own_steps = 0;
  for (walk::StepReader steps(walk::steps_of(write)); steps.next();) own_steps++;
  return decision.results().failure().step() >= own_steps;
}

}  // namespace

bool Coordinator::needs_attempt(const pb::Continuation& write) const {
  const group::Group& group = leadership_.group();
  const auto is_elsewhere = [&](std::string_view key) {
    return group.owned_branches().find_served(key) == nullptr;
  };
  return walk::any_key_of(write, is_elsewhere) && would_run_steps(write);
}

bool Coordinator::would_run_steps(const pb::Continuation& write) const {
  const group::Group& group = leadership_.group();
  // A retry of a write that has run needs only to meet its record, and a claim that finds no run
  // here runs no step. If it finds one after all, it is held up, and comes here again.
  const auto logged = group::LoggedWrite::of(write.key(), write.write());
  return !group.would_answer_unrun(logged) &&
         (logged.kind != pb::Write::CLAIM ||
          !group.plan_visit(logged, leadership_.time_ms()).result.has_next());
}

bool Coordinator::begin(pb::Continuation& write, const group::OwnedBranch& owned, Instant now) {
  if (leadership_.group().level() < walk::traits_of(write).level ||
      !leadership_.takes_proposals() || kMostOpenBytes.is_reached_by(bytes_) ||
      bytes_ >= writer_.max_logged_bytes()) {
    return false;
  }
  const uint64_t request = request_of(write);
  if (!requests_under_way_.insert(request).second) return false;

  responder_.counters().attempts++;
  const uint64_t id = random_.nonzero();
  Attempt& attempt = attempts_[id];
  attempt.request = request;
  attempt.began_at = now;
  attempt.began_ms = leadership_.clocks().earliest_ms();
  attempt.bytes = 2 * (walk::footprint(write) + most_result_bytes(write));
  bytes_ += attempt.bytes;
  attempt.name.set_id(id);
  attempt.name.set_deciding_key(write.key());
  attempt.name.set_began_ms(gate_.identify(write, nullptr).began_ms);
  attempt.name.set_era(raw(era_of_group(leadership_.group())));
  attempt.decision.set_attempt(id);
  attempt.decision.set_epoch(owned.epoch);
  attempt.write = std::move(write);

  prepare(attempt, steps_where(attempt, [&](uint32_t /*index*/, std::string_view key) {
            return leadership_.group().owned_branches().find_served(key) == nullptr;
          }));
  if (attempt.awaited == 0) end_stage(attempt);
  return true;
}

Coordinator::Part Coordinator::steps_where(
    const Attempt& attempt,
    absl::FunctionRef<bool(uint32_t index, std::string_view key)> is_wanted) {
  Part part;
  uint32_t index = 0;
  const std::string_view inserts = attempt.decision.run().inserts();
  for (const std::string_view packed : {walk::steps_of(attempt.write), inserts}) {
    for (walk::StepReader steps(packed); const auto step = steps.next(); index++) {
      if (!is_wanted(index, step->key)) continue;
      part.indexes.push_back(index);
      walk::append_step(*step, part.steps);
    }
  }
  return part;
}

// Divides the steps by this server's routes. Those are only hints, but each group that is reached
// takes at least the first step of its part.
void Coordinator::prepare(Attempt& attempt, const Part& part) {
  std::map<GroupId, Part> by_group;
  for (walk::StepReader steps(part.steps); const auto step = steps.next();) {
    // An intent is replaced whole, or not at all.
    Part& smaller =
        by_group[part.replaced_intent == 0 ? requests_.likely_group_of(step->key) : GroupId{}];
    smaller.replaced_intent = part.replaced_intent;
    smaller.indexes.push_back(part.indexes[steps.index()]);
    walk::append_step(*step, smaller.steps);
  }
  attempt.sent += static_cast<int>(by_group.size());
  attempt.awaited += static_cast<int>(by_group.size());
  pb::Prepare coordination;
  *coordination.mutable_attempt() = attempt.name;
  coordination.set_has_other_intents(attempt.sent > 1);
  coordination.set_replaced_intent(part.replaced_intent);
  coordination.set_as_of_ms(part.as_of_ms);
  coordination.set_compares_ends(true);
  if (attempt.write.write().has_caller_id()) {
    coordination.set_date_ms(
        group::request_date_ms(group::LoggedWrite::of(attempt.write.key(), attempt.write.write())));
  }
  for (auto& [group, smaller] : by_group) {
    pb::Continuation request =
        requests_.make_write(pb::Write::PREPARE, smaller.steps, serialize(coordination));
    request.set_owner(attempt.write.owner());
    // A part waits for half of its timeout.
    const uint64_t timeout_ms = timeout_ms_of(attempt.write) + 2 * part.ahead_ms;
    requests_.send(std::move(request), std::min<uint64_t>(timeout_ms, kLongestTimeoutMs),
                   [this, id = attempt.name.id(), sent = std::move(smaller), at = clock_.now()](
                       const pb::Reply& reply) { take_answer(id, sent, at, reply); });
  }
}

void Coordinator::take_answer(uint64_t id, const Part& part, Instant asked_at,
                              const pb::Reply& reply) {
  pb::PartResult result;
  const bool has_result = (reply.status() == pb::Reply::DONE || reply.status() == pb::Reply::NO) &&
                          result.ParseFromString(reply.value());
  // The steps that the group has run, of which only the keys are kept, and those that it has left.
  Part taken;
  Part left;
  for (walk::StepReader steps(part.steps); const auto step = steps.next();) {
    const bool is_left = std::ranges::binary_search(result.left_steps(), steps.index());
    (is_left ? left : taken).indexes.push_back(part.indexes[steps.index()]);
    walk::append_step(is_left ? *step : walk::StepView{.key = step->key},
                      (is_left ? left : taken).steps);
  }
  const bool has_intent = has_result && result.intent() != 0 && !taken.steps.empty();

  const auto found = attempts_.find(id);
  if (found == attempts_.end() || found->second.give_up_at != kNever) {
    if (has_intent) resolver_.abort(result.intent(), std::move(taken.steps));
    return;
  }
  Attempt& attempt = found->second;
  attempt.met_congestion |= reply.congested();
  if (has_result && result.must_give_way()) return give_way(attempt);
  if (reply.status() == pb::Reply::STANDBY) return refuse(attempt, pb::Reply::STANDBY);
  const bool is_barred = reply.status() == pb::Reply::ID_TOO_OLD;
  if (is_barred) {
    // The decision is logged all the same, since a retry record wins over a bar.
    attempt.decision.set_unbarred_date_ms(std::max<uint64_t>(reply.time_ms(), 1));
    result.mutable_results()->mutable_failure();
  }
  if (!has_intent && !is_barred && !(has_result && result.results().has_failure())) {
    RT_REACHED("atomic: a part was refused or unanswered");
    const bool is_overloaded = reply.status() == pb::Reply::OVERLOADED;
    return refuse(attempt, is_overloaded ? pb::Reply::OVERLOADED : pb::Reply::UNAVAILABLE);
  }
  if (has_intent && !result.has_holds() && part.replaced_intent == 0) {
    *result.mutable_holds() = met_by_older_part(part.steps, result, reply, leadership_);
  }
  const int64_t behind_ms = restate_times(reply, clock_.now() - asked_at, leadership_, result);
  if (has_intent) {
    pb::Decision::Part& listed = *attempt.decision.add_parts();
    listed.set_intent(result.intent());
    listed.mutable_steps()->Add(taken.indexes.begin(), taken.indexes.end());
    listed.set_behind_ms(behind_ms);
    std::erase_if(attempt.intents,
                  [&](const Intent& old) { return old.name == part.replaced_intent; });
    attempt.intents.push_back({result.intent(),
                               std::move(taken),
                               {asked_at, reply.rows_time_ms(), reply.earlier_rows_time_ms()},
                               clock_.now(),
                               std::move(*result.mutable_holds())});
  }
  attempt.holds_end_at = std::min(attempt.holds_end_at,
                                  stands_until(reply.expiry_ms(), reply.rows_time_ms(), asked_at));
  take_results(attempt, part, result);
  const bool has_failed = attempt.decision.results().has_failure();
  if (!has_failed && !left.steps.empty()) {
    RT_REACHED("atomic: some steps of a part had moved");
    // A walk may close a home that has been deposed, and this one must outlive the call.
    if (leadership_.is_held()) walker_.refresh_routes_at(Position{walk::first_key_of(left.steps)});
    prepare(attempt, left);
  }
  if (has_failed && has_lost_run(attempt.write, attempt.decision)) return give_way(attempt);
  if (--attempt.awaited == 0 || has_failed) end_stage(attempt);
}

void Coordinator::end_stage(Attempt& attempt) {
  attempt.asked_time.reset();
  attempt.give_up_at = clock_.now() + std::chrono::milliseconds(timeout_ms_of(attempt.write) / 2);
  attempt.ticket = mark_gate_.take_ticket();
  ready_.push_back(attempt.name.id());
}

std::optional<Instant> Coordinator::confirmed_now(Attempt& attempt) {
  if (!attempt.asked_time) attempt.asked_time = leadership_.take_read_ticket();
  if (leadership_.confirmed_reads() < *attempt.asked_time) return std::nullopt;
  leadership_.reread_clocks();
  const Instant now = clock_.now();
  const int64_t paused_ms =
      static_cast<int64_t>(leadership_.clocks().latest_ms() - attempt.began_ms) -
      (now - attempt.began_at) / 1ms;
  return now + std::clamp<int64_t>(paused_ms, 0, kLongestUnseenPause / 1ms) * 1ms;
}

bool Coordinator::pin_own_keys(Attempt& attempt) {
  const pb::Continuation& write = attempt.write;
  if (write.write().kind() == pb::Write::CLAIM) {
    if (writer_.awaits_ended_holds(write)) return false;
    group::VisitPlan plan = leadership_.group().plan_visit(
        group::LoggedWrite::of(write.key(), write.write()), leadership_.time_ms());
    const bool can_pin = plan.verdict == group::Verdict::kPassed && plan.result.has_claimed();
    attempt.decision.mutable_run()->set_visit(serialize(plan.result));
    attempt.decision.mutable_run()->set_inserts(std::move(plan.inserts));
    if (!can_pin) {
      give_way(attempt);
      return true;
    }
  }
  attempt.stage = Stage::kPinningOwnKeys;
  attempt.give_up_at = kNever;
  absl::flat_hash_set<uint32_t> pinned;
  for (const Intent& intent : attempt.intents) {
    pinned.insert(intent.part.indexes.begin(), intent.part.indexes.end());
  }
  prepare(attempt, steps_where(attempt, [&](uint32_t index, std::string_view /*key*/) {
            return !pinned.contains(index);
          }));
  if (attempt.awaited == 0) end_stage(attempt);
  return true;
}

std::vector<uint64_t> Coordinator::times_of(const Attempt& attempt, Instant now) {
  std::vector<PartTime> told(attempt.intents.size());
  std::ranges::transform(attempt.intents, told.begin(), &Intent::time);
  std::vector<uint64_t> times_ms(told.size());
  std::ranges::transform(told, times_ms.begin(),
                         [&](const PartTime& time) { return common_time_ms(time, told, now); });
  return times_ms;
}

std::vector<PartView> Coordinator::views_of(const Attempt& attempt, Instant now) const {
  std::vector<PartView> views;
  std::vector<uint64_t> times_ms;
  for (size_t index = 0; index < attempt.intents.size(); index++) {
    const pb::HoldsMet& met = attempt.intents[index].met;
    if (met.ended().empty() && met.standing().empty()) continue;
    if (times_ms.empty()) times_ms = times_of(attempt, now);
    views.push_back({&met, times_ms[index] != 0 ? times_ms[index] : leadership_.present_ms()});
  }
  return views;
}

bool Coordinator::run_again(Attempt& attempt) {
  const std::optional<Instant> now = confirmed_now(attempt);
  if (!now) return false;
  const int64_t wait_ms = wait_for_ends_ms(views_of(attempt, *now));
  if (wait_ms > timeout_ms_of(attempt.write) / 2) {
    // No part would wait so long, and the keys need not be pinned meanwhile.
    refuse(attempt, pb::Reply::UNAVAILABLE);
    return true;
  }
  RT_REACHED("atomic: steps were run again as of one instant");
  attempt.stage = Stage::kSecondRun;
  attempt.give_up_at = kNever;
  attempt.decision.clear_parts();
  attempt.decision.clear_results();
  attempt.output_bytes = 0;
  const std::vector<uint64_t> times_ms = times_of(attempt, *now);
  for (size_t place = 0; place < times_ms.size(); place++) {
    const Intent& intent = attempt.intents[place];
    Part again = steps_where(attempt, [&](uint32_t index, std::string_view /*key*/) {
      return std::ranges::binary_search(intent.part.indexes, index);
    });
    again.replaced_intent = intent.name;
    again.as_of_ms = times_ms[place] != 0 ? times_ms[place] + wait_ms : 0;
    const uint64_t surely_ms = intent.time.told_ms + (clock_.now() - intent.answered_at) / 1ms;
    again.ahead_ms = again.as_of_ms - std::min(again.as_of_ms, surely_ms);
    prepare(attempt, again);
  }
  return true;
}

// Adds a part's results to the decision, with the places that its steps have in the whole write.
void Coordinator::take_results(Attempt& attempt, const Part& part, pb::PartResult& result) {
  const auto renumber = [&](auto& about_step) {
    about_step.set_step(part.indexes[std::min<size_t>(about_step.step(), part.indexes.size() - 1)]);
  };
  pb::Decision& decision = attempt.decision;
  decision.set_holds_from_ms(std::max(decision.holds_from_ms(), result.holds_from_ms()));
  pb::StepResults& results = *result.mutable_results();
  for (pb::StepResults::Output& output : *results.mutable_outputs()) {
    attempt.output_bytes += output.value().size();
    if (attempt.output_bytes > walk::most_output_bytes(leadership_.group().level())) {
      results.mutable_failure()->set_step(output.step());
      results.mutable_failure()->set_cause(pb::StepResults::Failure::RESULT_TOO_LARGE);
      break;
    }
    renumber(output);
    *decision.mutable_results()->add_outputs() = std::move(output);
  }
  if (!results.has_failure()) return;
  renumber(*results.mutable_failure());
  decision.mutable_results()->clear_outputs();
  decision.mutable_results()->mutable_failure()->Swap(results.mutable_failure());
}

bool Coordinator::decide(Attempt& attempt, Instant now) {
  if (attempt.ticket > mark_gate_.cleared() && !planted(Bug::kDecideWithoutAsking)) return false;
  if (!leadership_.is_followed(now)) return false;
  const group::OwnedBranch* owned =
      leadership_.group().owned_branches().find_served(attempt.write.key());
  if (owned == nullptr || owned->epoch != attempt.decision.epoch()) {
    RT_REACHED("atomic: a deciding key moved during an attempt");
    give_way(attempt);
    return true;
  }
  if (attempt.decision.results().has_failure()) return log_decision(attempt, *owned, now);
  if (attempt.stage == Stage::kSecondRun) {
    // A move or a relabelling may have shifted some ends between the two runs.
    if (!is_half_ended(views_of(attempt, now))) return log_decision(attempt, *owned, now);
    give_way(attempt);
    return true;
  }
  if (attempt.stage == Stage::kPinningOwnKeys) return run_again(attempt);
  if (clock_.now() >= attempt.holds_end_at) return pin_own_keys(attempt);
  if (clock_.now() + kLongestUnseenPause >= attempt.holds_end_at) {
    const std::optional<Instant> confirmed = confirmed_now(attempt);
    if (!confirmed) return false;
    if (*confirmed >= attempt.holds_end_at) return pin_own_keys(attempt);
  }
  const HoldEnds::Doubt doubt = hold_ends_.doubt_about(attempt.write, views_of(attempt, now));
  if (doubt == HoldEnds::Doubt::kRecurring) return pin_own_keys(attempt);
  return doubt == HoldEnds::Doubt::kNone && log_decision(attempt, *owned, now);
}

bool Coordinator::log_decision(Attempt& attempt, const group::OwnedBranch& owned, Instant now) {
  const Reservations::Waiter waiter = gate_.identify(attempt.write, &attempt.name);
  const PinGate::Passage passage = attempt.runs_own_steps()
                                       ? gate_.admit(attempt.write, waiter, &attempt.name, now)
                                       : PinGate::Passage::kGo;
  if (passage == PinGate::Passage::kGiveWay) {
    give_way(attempt);
    return true;
  }
  if (passage == PinGate::Passage::kWait) return false;
  const size_t logged_before = writer_.logged().all().size();
  const uint64_t end_ms = hold_ends_.first_end_under(attempt.write, writer_.logged());
  if (attempt.runs_own_steps() && hold_ends_.may_be_overtaken(attempt.write, end_ms, now)) {
    return false;
  }
  if (!writer_.write(attempt.write, owned, now, serialize(attempt.decision))) return false;
  gate_.release(waiter);
  if (writer_.logged().all().size() == logged_before) {
    // The writer has refused it.
    end(attempt);
    return true;
  }
  attempt.is_logged = true;
  if (attempt.runs_own_steps()) {
    hold_ends_.note_logged(writer_.logged().all().back(), end_ms, attempt.holds_end_at);
  }
  if (attempt.met_congestion) writer_.mark_latest_as_congested();
  logged_.emplace_back(writer_.logged().all().back().index, attempt.name.id());
  return true;
}

// The writer answers the callers, or has their writes wait for another attempt.
void Coordinator::finish_applied() {
  for (; !logged_.empty() && leadership_.has_applied(logged_.front().first); logged_.pop_front()) {
    Attempt& attempt = attempts_.at(logged_.front().second);
    end(attempt,
        leadership_.group().intents().find_commit(attempt.name.deciding_key(), attempt.name.id()));
  }
}

void Coordinator::refuse(Attempt& attempt, pb::Reply::Status status) {
  responder_.reject(attempt.write, status);
  end(attempt);
}

// The time that the attempt took counts against the half of its timeout that a write may wait.
void Coordinator::give_way(Attempt& attempt) {
  RT_REACHED("atomic: an attempt gave way");
  responder_.counters().attempts_that_gave_way++;
  const Instant again = clock_.now() + random_.between(kShortestPause, kLongestPause);
  const int64_t left_ms = attempt.write.timeout_ms() - 2 * ((again - attempt.began_at) / 1ms);
  if (left_ms <= 0) return refuse(attempt, pb::Reply::UNAVAILABLE);
  attempt.write.set_timeout_ms(left_ms);
  // On slow disks the request must also outwait the pins that its other parts are making, or its
  // attempts would give way to each other for ever.
  Duration allowance{};
  walk::any_key_of(attempt.write, [&](std::string_view key) {
    allowance = std::max(allowance, requests_.allowance_for_disks(requests_.likely_group_of(key)));
    return false;
  });
  const bool has_slow_disks = allowance >= kAllowanceOfSlowDisks;
  const uint64_t request = attempt.request;
  paused_.emplace(has_slow_disks ? again + allowance / 2 : again, std::move(attempt.write));
  end(attempt);
  requests_under_way_.insert(request);
}

// The attempt must not be one that may yet commit.
void Coordinator::end(Attempt& attempt, const pb::CommitRecord* commit) {
  if (commit != nullptr) resolver_.commit(*commit);
  for (Intent& intent : attempt.intents) {
    if (find_listed(commit, intent.name) != nullptr) continue;
    resolver_.abort(intent.name, std::move(intent.part.steps));
  }
  requests_under_way_.erase(attempt.request);
  bytes_ -= attempt.bytes;
  attempts_.erase(attempt.name.id());
}

void Coordinator::tell_outcome(const pb::Continuation& query, const group::OwnedBranch& owned) {
  const pb::OutcomeQuery& about = query.outcome_query();
  const pb::CommitRecord* commit =
      leadership_.group().intents().find_commit(query.key(), about.attempt());
  pb::AttemptOutcome outcome;
  outcome.set_is_open(commit == nullptr && attempts_.contains(about.attempt()));
  pb::Resolution& resolution = *outcome.mutable_resolution();
  resolution.set_intent(about.intent());
  if (const pb::CommitRecord::Intent* listed = find_listed(commit, about.intent())) {
    resolution.set_commits(true);
    date_holds(*commit, *listed, resolution);
  }
  if (commit != nullptr) resolution.set_label(commit->label());
  responder_.answer(leadership_, query, owned).set_value(serialize(outcome));
}

Instant Coordinator::turn(Instant now) {
  is_near_an_end_ = false;
  if ((attempts_.empty() && paused_.empty()) || !leadership_.is_held()) return kNever;
  finish_applied();
  Instant wake = kNever;
  const Duration allowance =
      ready_.empty() ? 0ns : requests_.allowance_for_disks(leadership_.group().id());
  for (const uint64_t id : std::exchange(ready_, {})) {
    Attempt& attempt = attempts_.at(id);
    if (decide(attempt, now)) continue;
    const Instant give_up_at = attempt.give_up_at + allowance;
    if (now >= give_up_at) {
      refuse(attempt, pb::Reply::UNAVAILABLE);
      continue;
    }
    ready_.push_back(id);
    is_near_an_end_ |= attempt.asked_time && attempt.runs_own_steps();
    wake = std::min(wake, give_up_at);
  }
  for (; !paused_.empty() && paused_.begin()->first <= now; paused_.erase(paused_.begin())) {
    requests_under_way_.erase(request_of(paused_.begin()->second));
    waiting_.add(paused_.begin()->second);
    wake = now;
  }
  return paused_.empty() ? wake : std::min(wake, paused_.begin()->first);
}

void Coordinator::step_down(std::vector<pb::Continuation>& waiting) {
  for (auto& [id, attempt] : attempts_) {
    RT_REACHED("atomic: a home was deposed with an open attempt");
    if (!attempt.is_logged) waiting.push_back(std::move(attempt.write));
  }
  for (auto& [again, write] : paused_) waiting.push_back(std::move(write));
}

}  // namespace roamtree::home

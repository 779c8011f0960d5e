#include "home/atomic/part_sender.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/probes.h"
#include "base/serialize.h"
#include "home/atomic/older_parts.h"

namespace roamtree::home {
namespace {

constexpr size_t kUsualParts = 4;

// Whether the step that failed is not one of the write's own, but inserts a claim's run.
bool has_lost_run(const Attempt& attempt) {
  uint32_t own_steps = 0;
  for (walk::StepReader steps(walk::steps_of(attempt.write)); steps.next();) own_steps++;
  return attempt.decision.results().failure().step() >= own_steps;
}

void go_at_least(Way way, Attempt& attempt) {
  attempt.lessons.way = std::max(attempt.lessons.way, way);
}

}  // namespace

PartSender::PartSender(const Collaborators& home, JointAttempts& joints, Callbacks callbacks)
    : home_(home),
      joints_(joints),
      callbacks_(std::move(callbacks)),
      shared_(home, {.find = callbacks_.find,
                     .send_alone =
                         [this](Attempt& attempt, Part part) {
                           attempt.awaited--;
                           send(attempt, std::move(part), pb::Prepare::NEVER);
                         },
                     .take_answer =
                         [this](uint64_t id, Part& part, Instant asked_at, const pb::Reply& reply,
                                pb::PartResult& result) {
                           take_answer(id, part, pb::Prepare::NEVER, asked_at, reply, result);
                         }}) {}

void PartSender::ask_for_far_keys(Attempt& attempt) {
  const std::string_view steps = walk::steps_of(attempt.write);
  const bool has_candidates = walk::has_candidates(steps);
  const auto place_of = [&](std::string_view key) -> uint64_t {
    return home_.serves(key) ? UINT64_MAX : raw(home_.requests.likely_group_of(key));
  };
  if (has_candidates && walk::divides_a_series(steps, place_of)) {
    go_at_least(Way::kFarKeysInOrder, attempt);
  }
  if (attempt.lessons.way != Way::kWaitDie && !joints_.choose_fetched_keys(attempt)) {
    go_at_least(Way::kFarKeysInOrder, attempt);
  }
  const bool is_in_order = attempt.lessons.way == Way::kFarKeysInOrder;
  // The deciding group cannot go on with a series that a part has begun.
  absl::flat_hash_set<std::string_view> candidates;
  for (walk::StepReader reader(is_in_order ? steps : ""); const auto step = reader.next();) {
    if (step->is_candidate()) candidates.insert(step->key);
  }
  const auto is_served = [&](std::string_view key) { return home_.serves(key); };
  if (std::ranges::all_of(candidates, is_served)) candidates.clear();
  const Part part = attempt.steps_where([&](uint32_t /*index*/, std::string_view key) {
    return (!is_served(key) && !attempt.fetched_keys.contains(key)) || candidates.contains(key);
  });
  is_in_order ? ask_in_order(attempt, part) : ask_at_once(attempt, part);
}

void PartSender::ask_for_other_keys(Attempt& attempt) {
  const Part part = attempt.unpinned_steps();
  attempt.lessons.way == Way::kAllKeysInOrder ? ask_in_order(attempt, part)
                                              : ask_at_once(attempt, part);
}

void PartSender::run_again(Attempt& attempt, Instant now, int64_t wait_ms) {
  attempt.decision.clear_results();
  attempt.output_bytes = 0;
  const std::vector<uint64_t> times_ms = times_of(attempt.intents, now);
  for (size_t place = 0; place < times_ms.size(); place++) {
    Intent& intent = attempt.intents[place];
    intent.behind_ms.reset();
    Part& again = attempt.unasked_runs.emplace_back(Part{intent.part.indexes});
    again.replaced_intent = intent.name;
    again.as_of_ms = times_ms[place] != 0 ? times_ms[place] + wait_ms : 0;
    const uint64_t surely_ms = intent.time.told_ms + (home_.clock.now() - intent.answered_at) / 1ms;
    again.ahead_ms = again.as_of_ms - std::min(again.as_of_ms, surely_ms);
  }
  const auto has_candidates = [&](const Part& part) {
    return walk::has_candidates(attempt.steps_at(part.indexes).steps);
  };
  // A part that goes on with a series must know how many keys the earlier ones have taken.
  const bool is_in_turn = walk::has_candidates(walk::steps_of(attempt.write)) &&
                          std::ranges::count_if(attempt.unasked_runs, has_candidates) > 1;
  do {
    ask_for_next(attempt);
  } while (!is_in_turn && !attempt.unasked_runs.empty());
}

// Divides the steps by this server's routes. Those are only hints, but each group that is reached
// takes at least the first step of its part.
void PartSender::ask_at_once(Attempt& attempt, const Part& part) {
  using Addressed = std::pair<GroupId, Part>;
  absl::InlinedVector<Addressed, kUsualParts> by_group;
  for (walk::StepReader steps(part.steps); const auto step = steps.next();) {
    const GroupId group = home_.requests.likely_group_of(step->key);
    auto* place = std::ranges::lower_bound(by_group, group, {}, &Addressed::first);
    if (place == by_group.end() || place->first != group) {
      place = by_group.emplace(place, group, Part());
    }
    place->second.add(part.indexes[steps.index()], steps);
  }
  attempt.intents.reserve(attempt.intents.size() + by_group.size());
  attempt.sent += static_cast<int>(by_group.size());
  for (auto& [group, smaller] : by_group) {
    if (attempt.lessons.way == Way::kWaitDie) {
      send(attempt, std::move(smaller), pb::Prepare::FOR_LATER_ATTEMPTS);
    } else if (SharedPrepares::may_share(smaller)) {
      attempt.awaited++;
      shared_.add(attempt, group, std::move(smaller));
    } else {
      send(attempt, std::move(smaller), pb::Prepare::NEVER);
    }
  }
}

void PartSender::ask_in_order(Attempt& attempt, const Part& part) {
  RT_REACHED("atomic: an attempt took its keys in order");
  std::vector<std::string>& keys = attempt.unasked_keys;
  for (walk::StepReader steps(part.steps); const auto step = steps.next();) {
    keys.emplace_back(step->key);
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  ask_for_next(attempt);
}

// Sends the next second run, or else the next keys that seem to be in one group.
void PartSender::ask_for_next(Attempt& attempt) {
  if (!attempt.unasked_runs.empty()) {
    Part again = std::move(attempt.unasked_runs.front());
    attempt.unasked_runs.erase(attempt.unasked_runs.begin());
    again.steps = attempt.steps_at(again.indexes).steps;
    attempt.sent++;
    return send(attempt, std::move(again), pb::Prepare::FOR_LATER_ATTEMPTS);
  }
  const std::vector<std::string>& keys = attempt.unasked_keys;
  if (keys.empty()) return;
  const GroupId group = home_.requests.likely_group_of(keys.front());
  auto end = keys.begin() + 1;
  if (!std::exchange(attempt.asks_for_one_key, false)) {
    while (end != keys.end() && home_.requests.likely_group_of(*end) == group) ++end;
  }
  attempt.sent++;
  send(attempt, attempt.steps_where([&](uint32_t /*index*/, std::string_view key) {
    return std::binary_search(keys.begin(), end, key);
  }),
       pb::Prepare::IN_ORDER);
}

void PartSender::send(Attempt& attempt, Part part, pb::Prepare::Waiting waiting) {
  attempt.awaited++;
  *coordination_.mutable_attempt() = attempt.name;
  coordination_.set_has_other_intents(attempt.sent > 1);
  coordination_.set_replaced_intent(part.replaced_intent);
  coordination_.set_as_of_ms(part.as_of_ms);
  coordination_.set_compares_ends(true);
  coordination_.set_waiting(waiting);
  coordination_.set_date_ms(attempt.date_ms());
  pb::Continuation request =
      home_.requests.make_write(pb::Write::PREPARE, part.steps, serialize(coordination_));
  request.set_owner(attempt.write.owner());
  // A part waits for half of its timeout.
  const uint64_t timeout_ms = attempt.timeout_ms() + 2 * part.ahead_ms;
  home_.requests.send(std::move(request), std::min<uint64_t>(timeout_ms, kLongestPartMs),
                      [this, id = attempt.name.id(), sent = std::move(part), waiting,
                       at = home_.clock.now()](const pb::Reply& reply) mutable {
                        pb::PartResult result = part_result_in(reply);
                        take_answer(id, sent, waiting, at, reply, result);
                      });
}

void PartSender::take_answer(uint64_t id, Part& part, pb::Prepare::Waiting waiting,
                             Instant asked_at, const pb::Reply& reply, pb::PartResult& result) {
  // The steps that the group has run, and those that it has left.
  Part some;
  Part left;
  const bool is_whole = result.left_steps().empty();
  for (walk::StepReader steps(is_whole ? std::string_view() : part.steps); steps.next();) {
    const bool is_left = std::ranges::binary_search(result.left_steps(), steps.index());
    (is_left ? left : some).add(part.indexes[steps.index()], steps);
  }
  Part& taken = is_whole ? part : some;
  if (taken.steps.empty()) result.clear_intent();
  const auto undo = [&] {
    if (result.intent() != 0) home_.resolver.abort(result.intent(), taken.steps);
  };
  Attempt* const attempt = callbacks_.find(id);
  if (attempt == nullptr || attempt->has_ended_stage()) return undo();
  attempt->met_congestion |= reply.congested();
  attempt->awaited--;
  if (!left.steps.empty()) {
    RT_REACHED("atomic: some steps of a part had moved");
    home_.refresh_route(walk::first_key_of(left.steps));
  }

  Next next = Next::kWait;
  if (!result.busy_steps().empty()) {
    next = take_busy_keys(*attempt, part, result);
  } else if (result.must_give_way()) {
    next = Next::kGiveWay;
  } else if (!left.steps.empty() && waiting == pb::Prepare::IN_ORDER) {
    // It must not keep a later key than one that it lacks.
    undo();
    attempt->asks_for_one_key = true;
  } else if (walk::has_candidates(left.steps)) {
    undo();
    go_at_least(Way::kFarKeysInOrder, *attempt);
    next = Next::kBeginAgain;
  } else {
    if (waiting == pb::Prepare::IN_ORDER) {
      const std::string last = walk::keys_of_steps(part.steps).back().high;
      std::erase_if(attempt->unasked_keys, [&](const std::string& key) { return key < last; });
      // Its group may have told the time only after a long wait in a queue, so that a hold seems to
      // have ended. A second run waits for nobody, and tells better.
      if (result.intent() != 0 &&
          stands_until(reply.expiry_ms(), reply.rows_time_ms(), asked_at) <= home_.clock.now()) {
        RT_REACHED("atomic: a part that had waited was asked for the time again");
        attempt->intents.push_back({result.intent(), taken});
        attempt->sent++;
        return send(*attempt, {part.indexes, part.steps, result.intent()},
                    pb::Prepare::FOR_LATER_ATTEMPTS);
      }
    }
    next = take_part(*attempt, part, taken, asked_at, reply, result);
    if (next == Next::kWait && !left.steps.empty()) ask_at_once(*attempt, left);
  }
  if (next == Next::kWait && attempt->awaited == 0) ask_for_next(*attempt);
  if (next == Next::kWait && attempt->awaited == 0) next = Next::kEndStage;
  if (next != Next::kWait) callbacks_.go_on(*attempt, next, reply);
}

// Leaves those to a joint attempt if it can, and tries the rest of the part again.
PartSender::Next PartSender::take_busy_keys(Attempt& attempt, const Part& part,
                                            const pb::PartResult& result) {
  RT_REACHED("atomic: a part found keys busy");
  for (walk::StepReader steps(part.steps); const auto step = steps.next();) {
    if (std::ranges::binary_search(result.busy_steps(), steps.index())) {
      joints_.note_contended(step->key);
    }
  }
  if (attempt.stage != Attempt::Stage::kFirstRun) {
    go_at_least(Way::kAllKeysInOrder, attempt);
    return Next::kBeginAgain;
  }
  Part rest;
  const bool can_fetch =
      !walk::has_candidates(part.steps) && joints_.add_fetched_keys(attempt, part);
  for (walk::StepReader steps(part.steps); const auto step = steps.next();) {
    if (attempt.fetched_keys.contains(step->key)) continue;
    rest.add(part.indexes[steps.index()], steps);
  }
  if (!can_fetch || rest.indexes.size() == part.indexes.size()) {
    go_at_least(Way::kFarKeysInOrder, attempt);
    return Next::kBeginAgain;
  }
  ask_at_once(attempt, rest);
  return Next::kWait;
}

// `taken` may be `part` itself, and is moved from.
PartSender::Next PartSender::take_part(Attempt& attempt, const Part& part, Part& taken,
                                       Instant asked_at, const pb::Reply& reply,
                                       pb::PartResult& result) {
  if (reply.status() == pb::Reply::ID_TOO_OLD) {
    // The decision is logged all the same, since a retry record wins over a bar.
    attempt.decision.set_unbarred_date_ms(std::max<uint64_t>(reply.time_ms(), 1));
    result.mutable_results()->mutable_failure();
  }
  const bool has_intent = result.intent() != 0;
  if (!has_intent && !result.results().has_failure()) {
    RT_REACHED("atomic: a part was refused or unanswered");
    return Next::kBeRefused;
  }
  if (has_intent && !result.has_holds() && part.replaced_intent == 0) {
    *result.mutable_holds() = met_by_older_part(part.steps, result, reply, home_.leadership);
  }
  const Instant now = home_.clock.now();
  const int64_t behind_ms = restate_times(reply, now - asked_at, home_.leadership, result);
  attempt.holds_end_at = std::min(attempt.holds_end_at,
                                  stands_until(reply.expiry_ms(), reply.rows_time_ms(), asked_at));
  attempt.take_results(part, result, home_.leadership.group().level());
  if (has_intent) {
    std::erase_if(attempt.intents,
                  [&](const Intent& old) { return old.name == part.replaced_intent; });
    attempt.intents.push_back({result.intent(),
                               std::move(taken),
                               {asked_at, reply.rows_time_ms(), reply.earlier_rows_time_ms()},
                               now,
                               result.holds(),
                               behind_ms});
  }
  if (!attempt.decision.results().has_failure()) return Next::kWait;
  return has_lost_run(attempt) ? Next::kGiveWay : Next::kEndStage;
}

}  // namespace roamtree::home

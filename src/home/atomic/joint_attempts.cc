#include "home/atomic/joint_attempts.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "home/eras.h"

namespace roamtree::home {
namespace {

using Need = Want::Need;
using State = JointAttempt::State;

// These keep the fetched rows, and a resolution, within the limit on a write's result.
const Bound kMostFetchedKeys{"keys that a joint attempt wants", 32, /*least=*/1};
const Bound kMostChangeBytes{"bytes that a joint attempt may change", 256 << 10, /*least=*/1};
constexpr size_t kBytesPerChange = 48;
// Applying more would hold up the server's other groups.
const Bound kMostMembers{"members of a joint attempt", 2000, /*least=*/1};
// A member whose own keys have been pinned so often wants them all.
constexpr int kMostSetbacks = 2;

constexpr Duration kRest = 1ms;
constexpr Duration kContendedFor = 200ms;
// A fetch that is refused after waiting is sent again, and keeps its place by its age.
constexpr uint32_t kFetchTimeoutMs = 600;
// After this long, the members that want a key are refused, so that it stops no others. Writes that
// want further keys beside it are then kept out, for twice as long.
constexpr Duration kLongestWaitForKey = 1s;
// A fetch has waited for several others if it takes this much longer than the syncs of one turn,
// which are a third of the allowance for disks.
constexpr Duration kCrowdedWait = 15ms;

Need need_of(const walk::StepView& step) {
  if (step.puts() || step.kind == walk::StepKind::kAdd) return Need::kStore;
  return step.writes() ? Need::kChange : Need::kRead;
}

// A step that gates and disks treat as they would the members' own.
walk::StepView step_to_fetch(std::string_view key, Need need) {
  using enum walk::StepKind;
  return {.kind = need == Need::kStore ? kAdd : need == Need::kChange ? kTouch : kGet, .key = key};
}

// Only a key's own group can date a hold, or go on with a series. An add seldom makes its key.
bool can_be_fetched(const walk::StepView& step) {
  return !step.is_candidate() && (step.ttl_ms == 0 || step.kind == walk::StepKind::kAdd);
}

void merge(const Want& added, Want& want) {
  want.need = std::max(want.need, added.need);
  want.high = std::max(want.high, added.high);
}

}  // namespace

void JointAttempts::note_contended(std::string_view key) {
  contended_[std::string(key)] = home_.clock.now() + kContendedFor + home_.allowance_for_disks();
}

std::string_view JointAttempts::contended_key_of(const pb::Continuation& write) const {
  if (contended_.empty()) return "";
  for (walk::StepReader steps(walk::steps_of(write)); const auto step = steps.next();) {
    if (contended_.contains(step->key) && !home_.serves(step->key)) return step->key;
  }
  return "";
}

std::string_view JointAttempts::stalled_key_of(const pb::Continuation& write) const {
  std::string_view stalled;
  bool has_others = false;
  if (stalled_.empty()) return stalled;
  walk::any_key_of(write, [&](std::string_view key) {
    if (stalled_.contains(key)) {
      stalled = key;
    } else {
      has_others |= contended_.contains(key) || home_.gate.is_contended(key);
    }
    return false;
  });
  return has_others ? stalled : "";
}

bool JointAttempts::choose_fetched_keys(Attempt& attempt) const {
  return contended_.empty() || add_fetched_keys(attempt, walk::steps_of(attempt.write));
}

bool JointAttempts::add_fetched_keys(Attempt& attempt, const Part& part) const {
  return add_fetched_keys(attempt, part.steps);
}

bool JointAttempts::add_fetched_keys(Attempt& attempt, std::string_view steps) const {
  std::set<std::string_view> keys;
  std::set<std::string_view> unfit;
  for (walk::StepReader reader(steps); const auto step = reader.next();) {
    if (!contended_.contains(step->key) || home_.serves(step->key)) continue;
    (can_be_fetched(*step) && attempt.lessons.may_fetch ? keys : unfit).insert(step->key);
  }
  if (kMostFetchedKeys.is_exceeded_by(keys.size() + attempt.fetched_keys.size())) return false;
  for (const std::string_view key : keys) {
    if (!unfit.contains(key)) attempt.fetched_keys.emplace(key);
  }
  return unfit.empty();
}

void JointAttempts::add(const Attempt& attempt) {
  const uint64_t id = attempt.name.id();
  remove(id);
  Member member{.deciding_key = attempt.write.key()};
  // Its own pins would keep it from a key for ever.
  const auto is_its_own = [&](const KeyRange& keys) {
    bool has_pin = false;
    home_.leadership.group().intents().visit_pins(
        keys.low, keys.high, group::Access::kWrite,
        [&](const pb::Pin& pin, uint64_t /*arrival*/) { has_pin |= pin.attempt().id() == id; });
    return has_pin;
  };
  const auto keep = [&](const KeyRange& keys) {
    if (!is_its_own(keys)) merge({Need::kStore, keys.high}, member.wants[keys.low]);
  };
  for (walk::StepReader steps(walk::steps_of(attempt.write)); const auto step = steps.next();) {
    if (attempt.fetched_keys.contains(step->key)) {
      merge({need_of(*step)}, member.wants[std::string(step->key)]);
      member.change_bytes += kBytesPerChange + step->value.size();
    } else if (home_.gate.is_contended(step->key) && home_.serves(step->key)) {
      keep({std::string(step->key), successor_of(step->key)});
    }
  }
  if (attempt.setbacks >= kMostSetbacks) {
    KeyRanges served;
    for (const auto& [low, owned] : home_.leadership.group().owned_branches().all()) {
      if (!owned.sealed_for) append(served, owned.branch.range);
    }
    const pb::Write& write = attempt.write.write();
    const KeyRanges touched = walk::keys_touched(write.kind(), attempt.write.key(), write.value());
    std::ranges::for_each(intersection_of(touched, served), keep);
  }
  members_[id] = std::move(member);
  line_.push_back(id);
}

void JointAttempts::remove(uint64_t member) {
  const auto found = members_.find(member);
  if (found == members_.end()) return;
  if (const auto joint = joints_.find(found->second.joint); joint != joints_.end()) {
    joint->second.member_count--;
    joint->second.change_bytes -= found->second.change_bytes;
  }
  members_.erase(found);
}

std::string_view JointAttempts::awaited_key_of(const Attempt& member) const {
  const Member& wanting = members_.at(member.name.id());
  const auto joint = joints_.find(wanting.joint);
  const bool is_its_own =
      joint != joints_.end() && wanting.wants.contains(joint->second.awaited_key);
  // The key that another member wants may be one that this caller has no right to know.
  return is_its_own ? joint->second.awaited_key : *member.fetched_keys.begin();
}

std::vector<uint64_t> JointAttempts::members_of(const JointAttempt& joint) const {
  std::vector<uint64_t> members;
  std::ranges::copy_if(joint.members, std::back_inserter(members), [&](uint64_t id) {
    const auto member = members_.find(id);
    return member != members_.end() && member->second.joint == joint.name.id();
  });
  return members;
}

std::vector<JointAttempt*> JointAttempts::take_keys(Instant now) {
  forget_old_keys(now);
  const auto is_placed = [&](uint64_t id) {
    const auto member = members_.find(id);
    return member == members_.end() || member->second.joint != 0 || place(id, member->second);
  };
  if (now >= line_rests_until_) {
    const auto unseen = line_.begin() + static_cast<ptrdiff_t>(passed_over_);
    line_.erase(std::remove_if(unseen, line_.end(), is_placed), line_.end());
    passed_over_ = line_.size();
  }

  std::vector<JointAttempt*> ready;
  for (auto next = joints_.begin(); next != joints_.end();) {
    JointAttempt& joint = (next++)->second;
    if (joint.state == State::kLogged) {
      if (home_.leadership.has_applied(joint.logged_through)) end(joint);
    } else if (joint.member_count == 0 && !joint.is_asking) {
      end(joint);
    } else if (const uint64_t id = joint.name.id(); !joint.is_asking) {
      if (joint.state == State::kTakingKeys) advance(joint, now);
      if (joints_.contains(id) && joint.state == State::kReady) ready.push_back(&joint);
    }
  }
  return ready;
}

Instant JointAttempts::next_due(Instant now) const {
  Instant due = passed_over_ < line_.size() ? std::max(now, line_rests_until_) : kNever;
  for (const auto& [id, joint] : joints_) {
    if (joint.state == State::kReady) due = std::min(due, joint.give_up_at);
  }
  return due;
}

void JointAttempts::forget_old_keys(Instant now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kContendedFor / 4;
  std::erase_if(stalled_, [&](const auto& entry) { return entry.second <= now; });
  std::erase_if(contended_, [&](const auto& entry) {
    const auto wants_it = [&](const auto& joint) {
      return joint.second.wants.contains(entry.first);
    };
    return entry.second <= now && std::ranges::none_of(joints_, wants_it);
  });
}

// False if the member must stay in the line.
bool JointAttempts::place(uint64_t id, Member& member) {
  JointAttempt* chosen = nullptr;
  bool has_rival = false;
  for (auto& [joint_id, joint] : joints_) {
    const auto is_shared = [&joint = joint](const auto& want) {
      return want.second.high.empty() && joint.wants.contains(want.first);
    };
    if (joint.state != State::kTakingKeys || std::ranges::none_of(member.wants, is_shared))
      continue;
    has_rival = true;
    if (fits(member, joint)) chosen = &joint;
  }
  if (!has_rival) chosen = open(member);
  if (chosen == nullptr) return false;
  for (const auto& [key, want] : member.wants) {
    const auto [wanted, is_new] = chosen->wants.try_emplace(key);
    if (!is_new && want.high.empty() && chosen->member_count == 1) note_contended(key);
    merge(want, wanted->second);
  }
  chosen->members.push_back(id);
  chosen->member_count++;
  chosen->change_bytes += member.change_bytes;
  member.joint = chosen->name.id();
  return true;
}

bool JointAttempts::fits(const Member& member, const JointAttempt& joint) {
  size_t new_keys = 0;
  for (const auto& [key, want] : member.wants) {
    const auto known = joint.wants.find(key);
    const bool is_covered = known != joint.wants.end() && known->second.need >= want.need &&
                            known->second.high >= want.high;
    if (!is_covered && key < joint.next_key) return false;
    if (known == joint.wants.end() && want.high.empty()) new_keys++;
  }
  const auto is_fetched = [](const auto& want) { return want.second.high.empty(); };
  return !kMostMembers.is_reached_by(joint.member_count) &&
         !kMostChangeBytes.is_exceeded_by(joint.change_bytes + member.change_bytes) &&
         (new_keys == 0 || !kMostFetchedKeys.is_exceeded_by(
                               std::ranges::count_if(joint.wants, is_fetched) + new_keys));
}

JointAttempt* JointAttempts::open(const Member& first) {
  const group::Group& group = home_.leadership.group();
  const uint64_t id = home_.random.nonzero();
  JointAttempt& joint = joints_[id];
  joint.name.set_id(id);
  joint.name.set_deciding_key(first.deciding_key);
  // By its members' ages, a home with a backlog would take turn after turn.
  joint.name.set_began_ms(home_.leadership.present_ms());
  joint.name.set_era(raw(era_of_group(group)));
  joint.decision.mutable_record()->set_attempt(id);
  joint.decision.mutable_record()->set_deciding_key(first.deciding_key);
  // No branch has the epoch zero, so the member is sent on if its key has gone.
  const group::OwnedBranch* owned = group.owned_branches().find_served(first.deciding_key);
  joint.decision.set_epoch(owned != nullptr ? owned->epoch : 0);
  if (owned == nullptr) joint.state = State::kReady;
  return &joint;
}

// This may end the joint attempt.
void JointAttempts::advance(JointAttempt& joint, Instant now) {
  const auto wait_for = [&](const std::string& key) {
    if (joint.awaited_key != key) joint.waits_since = now;
    joint.awaited_key = key;
    if (now - joint.waits_since < kLongestWaitForKey + 4 * home_.allowance_for_disks()) return true;
    RT_REACHED("atomic: a joint attempt gave up on a key");
    stalled_[key] = now + 2 * kLongestWaitForKey;
    pb::Reply refusal;
    refusal.set_status(pb::Reply::UNAVAILABLE);
    refusal.set_contended_key(key);
    give_up_on(joint, refusal.contended_key(), refusal);
    return false;
  };
  for (auto next = joint.wants.lower_bound(joint.next_key); next != joint.wants.end(); ++next) {
    const auto& [key, want] = *next;
    if (home_.serves(key)) {
      const KeyRange keys{key, std::max(want.high, successor_of(key))};
      if (home_.gate.keep(joint.name, keys, now)) {
        wait_for(key);
        return;
      }
    } else if (want.high.empty()) {
      if (wait_for(key)) fetch(joint, next);
      return;
    }
    joint.next_key = successor_of(key);
  }
  joint.state = State::kReady;
  passed_over_ = 0;
}

void JointAttempts::fetch(JointAttempt& joint, Wants::const_iterator first) {
  const GroupId group = home_.requests.likely_group_of(first->first);
  std::string steps;
  for (auto next = first; next != joint.wants.end(); ++next) {
    const auto& [key, want] = *next;
    if (next != first && (joint.asks_for_one_key || !want.high.empty() || home_.serves(key) ||
                          home_.requests.likely_group_of(key) != group)) {
      break;
    }
    walk::append_step(step_to_fetch(key, want.need), steps);
    joint.next_key = successor_of(key);
  }
  joint.asks_for_one_key = false;
  joint.is_asking = true;
  pb::Prepare coordination;
  *coordination.mutable_attempt() = joint.name;
  coordination.set_has_other_intents(true);
  coordination.set_compares_ends(true);
  coordination.set_waiting(pb::Prepare::IN_ORDER);
  coordination.set_fetches(true);
  home_.responder.counters().fetches_of_keys++;
  pb::Continuation request =
      home_.requests.make_write(pb::Write::PREPARE, steps, serialize(coordination));
  request.set_is_urgent(true);
  home_.requests.send(std::move(request), kFetchTimeoutMs,
                      [this, id = joint.name.id(), steps, at = home_.clock.now()](
                          const pb::Reply& reply) { take_answer(id, steps, at, reply); });
}

void JointAttempts::take_answer(uint64_t id, const std::string& steps, Instant asked_at,
                                const pb::Reply& reply) {
  // Only `take_keys` and this end one, and the first does not while it is asking.
  JointAttempt& joint = joints_.at(id);
  joint.is_asking = false;
  const std::string first_key(walk::first_key_of(steps));
  pb::PartResult result;
  if (reply.status() != pb::Reply::DONE || !result.ParseFromString(reply.value())) result.Clear();
  if (result.intent() != 0 && result.left_steps().empty()) {
    return take_rows(joint, steps, asked_at, reply, result);
  }
  const bool has_waited =
      reply.status() == pb::Reply::UNAVAILABLE && !reply.contended_key().empty();
  if (result.intent() == 0 && !has_waited) {
    return give_up_on(joint, first_key, reply);
  }
  joint.next_key = first_key;
  if (result.intent() == 0) return;
  RT_REACHED("atomic: some keys of a fetch had moved");
  std::string taken;
  for (walk::StepReader reader(steps); const auto step = reader.next();) {
    if (reader.index() == result.left_steps(0)) home_.refresh_route(step->key);
    if (std::ranges::binary_search(result.left_steps(), reader.index())) continue;
    walk::append_key(step->key, taken);
  }
  if (!taken.empty()) home_.resolver.abort(result.intent(), taken);
  joint.asks_for_one_key = true;
}

void JointAttempts::take_rows(JointAttempt& joint, const std::string& steps, Instant asked_at,
                              const pb::Reply& reply, pb::PartResult& result) {
  const Instant now = home_.clock.now();
  if (now - joint.waits_since >= kCrowdedWait + home_.allowance_for_disks() / 3) {
    joint.crowded_key = joint.awaited_key;
  }
  restate_times(reply, now - asked_at, home_.leadership, result);
  pb::CommitRecord::Intent& listed = *joint.decision.mutable_record()->add_intents();
  listed.set_name(result.intent());
  const auto& outputs = result.results().outputs();
  for (walk::StepReader reader(steps); const auto step = reader.next();) {
    walk::append_key(step->key, *listed.mutable_keys());
    pb::FetchedRow& row = *listed.add_rows();
    row.mutable_key()->assign(step->key);
    row.set_is_exclusive(step->writes());
    const auto found = std::ranges::find(outputs, reader.index(), &pb::StepResults::Output::step);
    if (found == outputs.end()) continue;
    row.set_value(found->value());
    row.set_expiry_ms(found->expiry_ms());
  }
  joint.intents.push_back({result.intent(),
                           {.steps = listed.keys()},
                           {asked_at, reply.rows_time_ms(), reply.earlier_rows_time_ms()},
                           now,
                           std::move(*result.mutable_holds())});
  joint.holds_end_at =
      std::min(joint.holds_end_at, stands_until(reply.expiry_ms(), reply.rows_time_ms(), asked_at));
  joint.barred_through_ms = std::max(joint.barred_through_ms, result.barred_through_ms());
}

// Refuses the members that want the key, and ends the joint attempt.
void JointAttempts::give_up_on(JointAttempt& joint, const std::string& key,
                               const pb::Reply& reply) {
  for (const uint64_t member : members_of(joint)) {
    if (members_.at(member).wants.contains(key)) refuse_(member, reply);
  }
  end(joint);
}

bool JointAttempts::log_record(JointAttempt& joint) {
  pb::Command command;
  *command.mutable_joint_decision() = joint.decision;
  // If all its keys have come to this group, it needs no record.
  if (!joint.intents.empty()) {
    const std::optional<replica::LogIndex> index = home_.leadership.propose(command);
    if (!index) return false;
    joint.logged_through = *index;
    home_.resolver.await_members(joint.name.id());
  }
  joint.state = State::kLogged;
  return true;
}

void JointAttempts::finish_logging(JointAttempt& joint) {
  joint.logged_through = home_.leadership.replica().last_index();
  home_.gate.let_go(joint.name);
  return_members(joint);
}

void JointAttempts::return_members(JointAttempt& joint) {
  const std::vector<uint64_t> members = members_of(joint);
  for (const uint64_t member : members) members_.at(member).joint = 0;
  // With no key to fetch, the next would take no time, and might be no more able to decide them.
  if (!members.empty() && joint.intents.empty()) line_rests_until_ = home_.clock.now() + kRest;
  line_.insert(line_.begin(), members.begin(), members.end());
  passed_over_ = 0;
}

// It must not be one that may yet get a commit record, or add to one.
void JointAttempts::end(JointAttempt& joint) {
  return_members(joint);
  home_.gate.let_go(joint.name);
  const uint64_t id = joint.name.id();
  const group::Intents& intents = home_.leadership.group().intents();
  if (const pb::CommitRecord* commit = intents.find_joint_commit(joint.name.deciding_key(), id)) {
    home_.resolver.commit(*commit);
  } else {
    home_.resolver.forget(id);
    for (Intent& intent : joint.intents) {
      home_.resolver.abort(intent.name, intent.part.steps);
    }
  }
  joints_.erase(id);
}

}  // namespace roamtree::home

#include "home/homes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {

Homes::Homes(const Settings& settings, const walk::WalkerSettings& walker_settings,
             const Clock& clock, Random& random, net::Transport& transport,
             routing::Directory& directory, replica::Host& replicas,
             const pb::PlannerAdvice& planner_advice)
    : replicas_(replicas),
      walker_(walker_settings, clock, random, transport, directory, nullptr, this),
      move_channel_(transport, directory, replicas),
      outages_(settings.outages, transport, replicas),
      context_{settings,      clock,     random,         transport, walker_,
               move_channel_, directory, planner_advice, outages_} {}

void Homes::receive(PeerId from, pb::MoveMessage& message) {
  move_channel_.received(message);
  if (Home* home = find(GroupId{message.to_group()})) return home->receive(from, message);
  move_channel_.forward(message);
}

void Homes::release(PeerId holder, const pb::Recall& recall) {
  if (Home* home = find(GroupId{recall.group()})) home->leases().release(holder, recall);
}

Instant Homes::turn() {
  for (pb::MoveMessage& message : move_channel_.take_local())
    receive(context_.transport.self(), message);
  taken_ = false;
  const Duration busy_time = context_.settings.busy_time();
  const Duration last_turn = busy_time - std::exchange(busy_before_, busy_time);
  context_.congested = last_turn > context_.settings.long_turn;
  absl::InlinedVector<Home*, 16> homes;
  for (replica::Replica* replica : replicas_.replicas()) {
    if (Home* home = GroupStateMachine::of(*replica).update_home(context_)) homes.push_back(home);
  }
  const Instant now = context_.clock.now();
  context_.recorder.note_turn(context_.clock, now, last_turn);
  gauge_.note_turn(last_turn);
  if (gauge_.is_due(now)) {
    gauge_.end_round(homes, now);
    shedder_.act(homes, now);
  }
  outages_.check(now);
  context_.retry_until = now + context_.settings.max_retry_time;
  Instant wake = election_queue_.retry([this](pb::Continuation& waiting) {
    if (is_between_homes(GroupId{waiting.group()})) return false;
    walker_.walk(waiting);
    return true;
  });
  for (Home* home : homes) wake = std::min(wake, home->turn());
  wake = std::min(wake, walker_.turn());
  // What was passed to a home that had already had its turn needs another.
  return move_channel_.has_local() || taken_ ? context_.clock.now() : wake;
}

bool Homes::move_range(const KeyRange& range, GroupId target) {
  return std::ranges::any_of(replicas_.replicas(), [&](replica::Replica* replica) {
    Home* home = GroupStateMachine::of(*replica).update_home(context_);
    return home != nullptr && home->mover().begin(range, target);
  });
}

void Homes::reset_time() {
  for (replica::Replica* replica : replicas_.replicas()) {
    if (Home* home = GroupStateMachine::of(*replica).update_home(context_)) home->reset_time();
  }
}

bool Homes::take(pb::Continuation& continuation) {
  const GroupId group{continuation.group()};
  if (Home* home = find(group)) {
    const uint64_t caller = continuation.path().empty() ? 0 : continuation.path(0);
    context_.counters.arrivals++;
    if (std::exchange(last_caller_, caller) != caller) {
      context_.counters.bundles++;
      // Carriers, and a crowded home's timeout with its load, suit only callers that use relays.
      if (walk::policy_of(continuation) == Policy::kAdaptive) gauge_.note_caller(caller);
    }
    if (group != kTopGroup) context_.recorder.note_arrival(continuation);
    home->take(continuation);
  } else if (is_between_homes(group)) {
    RT_REACHED("home: a continuation waited for an election");
    continuation.set_detoured(true);
    election_queue_.add(continuation);
  } else {
    return false;
  }
  taken_ = true;
  return true;
}

// Passed to a leader that has fallen silent, a continuation would be lost and cost its caller a
// time-out. Kept here, it is served the moment that there is a new one.
bool Homes::is_between_homes(GroupId group) const {
  const replica::Replica* replica = move_channel_.member_of(group);
  if (replica == nullptr || replica->leads() || group == kTopGroup) return false;
  const net::Transport& transport = context_.transport;
  return transport.is_down(replica->leader()) ||
         transport.silence_of(replica->leader()) > context_.settings.leader_silence;
}

bool Homes::is_busy() const {
  const balance::Load& load = context_.load;
  return load.busy > context_.crowded_busy_limit() &&
         load.work_per_packet >= context_.settings.full_relay_packet &&
         load.relayed_per_s >= context_.planner_advice.least_relayed_per_s();
}

void Homes::explain_refusal(const pb::Continuation& continuation, pb::Reply& reply) {
  outages_.explain(continuation, reply);
}

PeerId Homes::leader_of(GroupId group) { return move_channel_.leader_of(group); }

Home* Homes::find(GroupId group) {
  replica::Replica* replica = replicas_.find(group);
  return replica == nullptr ? nullptr : GroupStateMachine::of(*replica).update_home(context_);
}

}  // namespace roamtree::home

#include "home/homes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "balance/layout.h"
#include "base/probes.h"
#include "home/eras.h"
#include "home/move/retiring.h"
#include "home/stream/stream_memory.h"
#include "home/stream/stream_reading.h"
#include "walk/flat_calls.h"

namespace roamtree::home {
namespace {

// A member that has lost its leader asks the others for their votes more often than this.
constexpr Duration kLongestMemberSilence = 1s;
// The time that this server tells its clients follows a relabelling within this.
constexpr Duration kTellTimeInterval = 50ms;

// For a member that does not hear its leader: another member that may, or kNobody.
PeerId member_in_touch(const replica::Replica& replica, GroupId group,
                       const routing::Directory& directory, const net::Transport& transport) {
  PeerId best = kNobody;
  Duration least_silence = kLongestMemberSilence;
  for (const PeerId member : directory.members_of(group)) {
    if (member == transport.self() || member == replica.leader() || transport.is_down(member))
      continue;
    if (transport.silence_of(member) >= least_silence) continue;
    best = member;
    least_silence = transport.silence_of(member);
  }
  return best;
}

balance::Sample sample_of(GroupId group, const net::FlatCall& call) {
  balance::Sample sample{.group = group,
                         .key = std::string(call.key),
                         .before = call.position().before,
                         .is_write = call.is_write()};
  if (call.is_scan()) sample.scan = {.bound = std::string(call.bound()), .limit = call.limit};
  return sample;
}

}  // namespace

Homes::Homes(const Settings& settings, const walk::WalkerSettings& walker_settings,
             const Clock& clock, Random& random, net::Transport& transport,
             routing::Directory& directory, replica::Host& replicas,
             const pb::PlannerAdvice& planner_advice)
    : settings_(settings),
      clock_(clock),
      random_(random),
      transport_(transport),
      directory_(directory),
      replicas_(replicas),
      planner_advice_(planner_advice),
      walker_(walker_settings, clock, random, transport, directory, nullptr, this),
      move_channel_(transport, directory, replicas),
      outages_(settings.outages, transport, replicas) {}

void Homes::receive(PeerId from, pb::MoveMessage& message) {
  move_channel_.received(message);
  Home* home = find(GroupId{message.to_group()});
  if (home == nullptr) {
    if (replica::Replica* top = replicas_.find(kTopGroup)) {
      tell_fate_without_leader(*top, from, message, move_channel_);
    }
    return move_channel_.forward(message);
  }
  if (is_of_earlier_era(message)) return;
  GroupStateMachine& machine = GroupStateMachine::of(*replicas_.find(home->id()));
  if (machine.history_check().receive(message)) home->receive(from, message);
}

void Homes::receive(PeerId from, const pb::ControlMessage& message) {
  if (Home* top = message.has_mark_query() ? find(kTopGroup) : nullptr) {
    top->receive(from, message.mark_query());
  }
  if (message.has_history_question()) {
    pb::HistoryAnswer answered = answer(message.history_question());
    *transport_.to(from).add_control()->mutable_history_answer() = std::move(answered);
  }
  if (!message.has_history_answer()) return;
  replica::Replica* asker = replicas_.find(GroupId{message.history_answer().group()});
  if (asker == nullptr) return;
  GroupStateMachine::of(*asker).history_check().receive(from, message.history_answer(),
                                                        history_parts_);
}

pb::HistoryAnswer Homes::answer(const pb::HistoryQuestion& question) {
  pb::HistoryAnswer answer;
  answer.set_group(question.group());
  answer.set_nonce(question.nonce());
  if (!question.only_if_warm()) {
    answer.set_is_complete(replicas_.has_started());
    answer.set_directory_version(directory_.get().version());
  }
  for (replica::Replica* replica : replicas_.replicas()) {
    GroupStateMachine::of(*replica).history_witness().testify(question, answer);
  }
  return answer;
}

// Whether a rescue has given up either the copy that this message is for, or the slice in it. Keys
// that moved to such a copy would be discarded with it.
bool Homes::is_of_earlier_era(const pb::MoveMessage& message) const {
  const Era era = transport_.era();
  if (era == Era{}) return false;
  if (message.has_offer() && era_of(message.offer().epoch()) < era) return true;
  const group::Group& group = group_of(*replicas_.find(GroupId{message.to_group()}));
  if (era_of_group(group) >= era) return false;
  const pb::Directory::Group* listed = balance::find_group(directory_.get(), group.id());
  return listed == nullptr || Era{listed->founding_era()} < era ||
         holds_keys_from_before(era, group);
}

Instant Homes::turn() {
  for (pb::MoveMessage& message : move_channel_.take_local()) receive(transport_.self(), message);
  taken_ = false;
  absl::InlinedVector<Home*, 16> homes;
  for (replica::Replica* replica : replicas_.replicas()) {
    transport_.note_era(established_era(group_of(*replica)));
    if (Home* home = update_home(*replica)) homes.push_back(home);
  }
  const Instant now = clock_.now();
  recorder_.note_turn(clock_, now, transport_.meter().last_turn());
  if (load_meter_.end_turn(now)) load_balancer_.act(homes, now);
  outages_.check(now);
  if (now >= tell_time_at_) {
    tell_time_at_ = now + kTellTimeInterval;
    trim_streams(replicas_, settings_.max_stream_bytes);
    transport_.set_groups_offset(median_offset_ms(replicas_, transport_.self(), clock_.steady()));
  }
  wait_budget_->retry_until = now + settings_.max_retry_time;
  Instant wake = election_queue_.retry([this](pb::Continuation& waiting) {
    if (awaits_leader(GroupId{waiting.group()})) return false;
    walker_.walk(waiting);
    return true;
  });
  for (replica::Replica* replica : replicas_.replicas()) {
    HistoryCheck& check = GroupStateMachine::of(*replica).history_check();
    wake = std::min(wake, check.turn(history_parts_, now));
  }
  for (Home* home : homes) wake = std::min(wake, home->turn());
  if (load_balancer_.replace_declined_moves(homes, now)) wake = now;
  const uint64_t requests_ended = walker_.counters().requests_ended;
  wake = std::min(wake, walker_.turn());
  wake = std::min(wake, walker_.witnesses().ask(now));
  taken_ |= walker_.counters().requests_ended != requests_ended;
  // A message or continuation for a home that has already had its turn needs another turn at once.
  return move_channel_.has_local() || taken_ ? clock_.now() : wake;
}

bool Homes::move_range(const KeyRange& range, GroupId target) {
  return std::ranges::any_of(replicas_.replicas(), [&](replica::Replica* replica) {
    Home* home = update_home(*replica);
    return home != nullptr && home->mover().begin(range, target);
  });
}

void Homes::reset_time(const pb::ResetTimeRequest& request) {
  for (replica::Replica* replica : replicas_.replicas()) {
    if (Home* home = update_home(*replica)) home->reset_time(request);
  }
}

bool Homes::take(pb::Continuation& continuation) {
  if (continuation.has_read_changes() &&
      read_at_member(continuation, replicas_, walker_, transport_,
                     {settings_.scan_window_bytes, counters_})) {
    return true;
  }
  const GroupId group{continuation.group()};
  if (Home* home = find(group)) {
    // Reading changes or records makes no key hot.
    if (group != kTopGroup && !continuation.has_read_changes() &&
        !continuation.has_record_query()) {
      recorder_.note_arrival(continuation);
      load_meter_.note(continuation);
    }
    home->take(continuation, describe_arrival(continuation));
  } else if (awaits_leader(group)) {
    // All attempts come here if the caller is this server, or under the ship policy, so the caller
    // cannot try another member itself.
    const replica::Replica* top = replicas_.find(kTopGroup);
    const bool has_no_other_way =
        (continuation.path().empty() && walk::is_between_homes(continuation)) ||
        (walk::policy_of(continuation) == Policy::kShip && top != nullptr && top->leads());
    if (has_no_other_way &&
        member_in_touch(*replicas_.find(group), group, directory_, transport_) != kNobody) {
      return false;
    }
    RT_REACHED("home: a continuation waited for an election");
    continuation.set_detoured(true);
    election_queue_.add(continuation);
  } else {
    return false;
  }
  taken_ = true;
  return true;
}

void Homes::take_sections(std::span<const net::CallSection> sections) {
  absl::InlinedVector<GroupId, 16> led;
  for (const net::CallSection& section : sections) {
    const GroupId group = section.header.group;
    if (std::ranges::find(led, group) != led.end()) continue;
    if (group != kTopGroup && find(group) != nullptr) {
      led.push_back(group);
    } else {
      pass_on(section);
    }
  }
  arrived_.clear();
  // The batch points into it.
  arrived_.reserve(sections.size());
  for (const GroupId group : led) {
    Home* home = find(group);
    RT_CHECK(home != nullptr);
    const uint64_t flush =
        witnessed_flush(arriving_ != nullptr ? PeerId{arriving_->sender()} : kNobody, group);
    const size_t first = arrived_.size();
    for (const net::CallSection& section : sections) {
      if (section.header.group != group) continue;
      note_arrival(section);
      arrived_.push_back({.section = section,
                          .at = arrived_at_,
                          .witnessed_flush = section.was_forwarded ? 0 : flush});
    }
    batch_.add(home->batch_runner(), std::span(arrived_).subspan(first), arrived_at_);
    taken_ = true;
  }
  batch_.finish();
}

void Homes::note_arrival(const net::CallSection& section) {
  load_meter_.note({.sender = section.sender,
                    .reads = section.reads,
                    .writes = section.writes,
                    .demand = section.header.demand});
  net::FlatCall call;
  for (net::CallReader calls(section.calls); calls.next(call);) {
    recorder_.note_operations(balance::shipped_way(call.is_write(), section.is_relayed()), call.key,
                              1);
    if (load_meter_.wants_sample()) load_meter_.add_sample(sample_of(section.header.group, call));
  }
}

void Homes::pass_on(const net::CallSection& section) {
  const ArrivedCalls from{.section = section, .at = arrived_at_};
  const bool has_leader = !awaits_leader(section.header.group);
  pb::Continuation continuation;
  net::FlatCall call;
  for (net::CallReader calls(section.calls); calls.next(call);) {
    if (has_leader && forwarder_.to_leader(from, calls.last(), arrived_at_)) continue;
    walk::inflate(section, call, continuation);
    // The section's demand was meant for another home.
    continuation.clear_demand();
    walker_.arrive(continuation);
  }
  forwarder_.send();
}

Arrival Homes::describe_arrival(const pb::Continuation& continuation) {
  if (arriving_ == nullptr) return {.at = clock_.now()};
  return {arrived_at_,
          witnessed_flush(walk::last_hop(continuation), GroupId{continuation.group()})};
}

uint64_t Homes::witnessed_flush(PeerId sender, GroupId group) const {
  if (arriving_ == nullptr || PeerId{arriving_->sender()} != sender) return 0;
  const pb::Witnessed& witnessed = arriving_->witnessed();
  const bool is_named = witnessed.groups_size() <= walk::kMostGroupsWitnessed &&
                        std::ranges::count(witnessed.groups(), raw(group)) != 0;
  return is_named ? witnessed.flush() : 0;
}

uint64_t Homes::term_digest(GroupId group) {
  replica::Replica* replica = replicas_.find(group);
  return replica != nullptr ? replica->term_digest() : 0;
}

// Whether this server is a member of the group, and its leader is down or silent. A continuation
// that was passed to such a leader would be lost, and cost its caller a timeout. If it is kept
// here, it is served the moment that there is a new leader.
bool Homes::awaits_leader(GroupId group) const {
  const replica::Replica* replica = move_channel_.member_of(group);
  if (replica == nullptr || replica->leads() || group == kTopGroup) return false;
  return transport_.is_down(replica->leader()) ||
         transport_.silence_of(replica->leader()) > settings_.leader_silence;
}

void Homes::explain_refusal(const pb::Continuation& continuation, pb::Reply& reply) {
  outages_.explain(continuation, reply);
  // Otherwise every attempt might take the same wrong way, and run out of hops here.
  const replica::Replica* member = move_channel_.member_of(GroupId{continuation.group()});
  if (!continuation.detoured()) return;
  if (member != nullptr && member->group() != kTopGroup && !awaits_leader(member->group())) {
    describe_leader(*member, *reply.mutable_leader());
  } else if (const replica::Replica* top = replicas_.find(kTopGroup);
             member == nullptr && top != nullptr && top->leads()) {
    // The hops were spent on the way to the top branch.
    describe_leader(*top, *reply.mutable_leader());
  }
}

void Homes::list_prepared(pb::ServerStatus& status) const {
  for (replica::Replica* replica : replicas_.replicas()) {
    if (const Home* home = GroupStateMachine::of(*replica).home()) home->list_prepared(status);
  }
}

PeerId Homes::leader_of(GroupId group) {
  if (!awaits_leader(group)) return move_channel_.leader_of(group);
  const PeerId member = member_in_touch(*replicas_.find(group), group, directory_, transport_);
  return member != kNobody ? member : move_channel_.leader_of(group);
}

Home* Homes::update_home(replica::Replica& replica) {
  GroupStateMachine& machine = GroupStateMachine::of(replica);
  if (machine.home() != nullptr && !machine.home()->still_leads()) {
    // The continuations that waited did not come in the packet that is arriving.
    end_packet();
    std::vector<pb::Continuation> waiting = machine.take_home()->step_down();
    for (pb::Continuation& continuation : waiting) walker_.walk(continuation);
  }
  if (machine.home() == nullptr && replica.leads()) {
    const Home::ServerParts parts{
        clock_,        random_,    transport_,     directory_,   planner_advice_,    walker_,
        move_channel_, outages_,   responder_,     recorder_,    counters_,          load_meter_,
        batch_,        forwarder_, expiry_budget_, wait_budget_, provisional_memory_};
    machine.set_home(std::make_unique<Home>(replica, machine.group(), settings_, parts));
  }
  return machine.home();
}

Home* Homes::find(GroupId group) {
  replica::Replica* replica = replicas_.find(group);
  return replica == nullptr ? nullptr : update_home(*replica);
}

}  // namespace roamtree::home

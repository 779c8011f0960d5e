#include "control/replica_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "balance/layout.h"
#include "balance/leaders.h"
#include "base/probes.h"
#include "home/group_state_machine.h"

namespace roamtree::control {
namespace {

// Whether a new voter is about to be anchored (group/group_time.h). If the voter that it replaces
// left first, one silent member would leave the group with nobody to measure its time. The same
// goes for a group that still has the anchor of a voter that has left.
bool awaits_an_anchor(const replica::Replica& replica, const net::Transport& transport) {
  const pb::Timekeeping* timekeeping = home::group_of(replica).time().timekeeping();
  if (timekeeping == nullptr) return false;
  if (home::must_shed_an_anchor(replica.latest_membership(), *timekeeping)) return true;
  return std::ranges::any_of(replica.members(), [&](PeerId voter) {
    return transport.silence_of(voter) < home::MemberClocks::kVoteLife &&
           std::ranges::count(timekeeping->anchors(), raw(voter),
                              &pb::Timekeeping::Anchor::member) == 0;
  });
}

// A leader that keeps losing its group waits up to 2^4 times the usual timeout for it.
constexpr int kMostDoublings = 4;
// A disk that is too slow for an election takes so long over these that its server reports it.
constexpr int kTrialEntries = 3;
constexpr Duration kTimeForTwoDemotions = 2 * raft::Settings{}.demote_after;

bool is_up_to_date(const replica::Replica& replica, PeerId peer, replica::LogIndex stored = {}) {
  return std::ranges::any_of(replica.status().members, [&](const auto& member) {
    return member.id == peer && member.up_to_date && member.match >= stored;
  });
}

bool has_silent_member(const replica::Replica& replica) {
  return !std::ranges::all_of(replica.status().members, &raft::MemberStatus::live);
}

// Only a group of over three voters may have a second demotion to make.
bool has_one_of_many_to_demote(const replica::Replica& replica) {
  return replica.members().size() > balance::kUsualReplicas &&
         std::ranges::any_of(replica.status().members, [&](const raft::MemberStatus& member) {
           return !member.live && std::ranges::count(replica.members(), member.id) != 0;
         });
}

// Logs one entry after another, until the peer has stored the one at `end`.
bool has_passed_trial(replica::Replica& replica, PeerId peer, replica::LogIndex end) {
  if (is_up_to_date(replica, peer, end)) return true;
  if (!is_up_to_date(replica, peer, replica.last_index())) return false;
  // A log that is too full for another entry has kept the peer's disk busy already.
  return !replica.propose(home::empty_command());
}

}  // namespace

ReplicaReconciler::ReplicaReconciler(const ControlSettings& settings, const Clock& clock,
                                     replica::Host& host, const net::Transport& transport,
                                     const routing::Directory& directory, const Identity& identity,
                                     const GracefulShutdown& graceful_shutdown,
                                     const SlowServerDetector& slow_server_detector)
    : settings_(settings),
      clock_(clock),
      host_(host),
      transport_(transport),
      directory_(directory),
      identity_(identity),
      graceful_shutdown_(graceful_shutdown),
      slow_server_detector_(slow_server_detector),
      self_(server_id(settings.address)) {}

void ReplicaReconciler::tick(bool directory_is_current) {
  const bool is_first_current = directory_is_current && !std::exchange(has_been_current_, true);
  if (is_first_current || version_ != directory_.get().version()) create_replicas();
  const auto are_apart = [&](PeerId one, PeerId other) {
    return !domains_.contains(one) || !domains_.contains(other) ||
           domains_.at(one) != domains_.at(other);
  };
  for (auto& [group, assignment] : assignments_) {
    replica::Replica* replica = host_.find(group);
    if (replica == nullptr || !replica->takes_proposals()) {
      assignment.caught_up_since = kNever;
      assignment.trial_entry.reset();
      continue;
    }
    if (directory_is_current && !awaits_an_anchor(*replica, transport_)) {
      replica->reconfigure(assignment.members, are_apart);
    }
    if (hand_over_if_slow(*replica, assignment)) continue;
    return_leadership(*replica, assignment);
  }
}

pb::AuditAnswer ReplicaReconciler::audit(const pb::AuditQuery& query) {
  pb::AuditAnswer answer;
  answer.set_group(query.group());
  replica::Replica* replica = host_.find(GroupId{query.group()});
  const auto assignment = assignments_.find(GroupId{query.group()});
  if (replica == nullptr || assignment == assignments_.end()) return answer;

  answer.set_reads_on_request(true);
  if (query.has_read_within_ms()) {
    const Instant since = clock_.now() - query.read_within_ms() * 1ms;
    replica->read_store(since);
    answer.set_is_sound(host_.read_log(since) && replica->has_read_store(since) &&
                        replica->soundness().holds());
    answer.set_bytes_read(host_.bytes_scrubbed_at_full_speed());
    return answer;
  }
  const auto& last = home::GroupStateMachine::of(*replica).last_audit();
  if (last.nonce == query.nonce()) {
    answer.set_nonce(last.nonce);
    answer.set_index(last.index);
    answer.set_digest(last.digest);
    answer.set_problem(last.problem);
  } else if (assignment->second.audit_proposed != query.nonce() &&
             clock_.now() >= assignment->second.may_audit_at &&
             replica->propose(home::audit_command(query.nonce()))) {
    assignment->second.audit_proposed = query.nonce();
    assignment->second.may_audit_at = clock_.now() + settings_.tick;
  }
  return answer;
}

void ReplicaReconciler::create_replicas() {
  version_ = directory_.get().version();
  domains_ = balance::failure_domains(directory_.get());
  std::map<GroupId, Assignment> before = std::exchange(assignments_, {});
  for (const pb::Directory::Group& group : directory_.get().groups()) {
    if (!balance::names(group, self_)) continue;
    const GroupId id{group.id()};
    Assignment& assignment = assignments_[id] = std::move(before[id]);
    std::vector<PeerId> members = balance::members_of(group);
    if (assignment.members != members) {
      assignment.caught_up_since = kNever;
      assignment.recent_handovers = 0;
    }
    assignment.members = members;
    // An empty replica refers others to these members, and a member that is leaving may hold the
    // only good log.
    if (group.founded()) {
      for (const uint64_t leaver : group.leaving()) members.push_back(PeerId{leaver});
    }
    if (std::ranges::count(members, self_) == 0) members.push_back(self_);
    host_.create(id, std::move(members), may_found(group));
  }
  host_.forget_vanished();
}

// An empty replica may stand where a group's rows were, and the directory may be from before those.
// So this disk must be known to have been here before the group could hold any. A founder's was. So
// was one whose directory the planner has confirmed, except for the first two groups, which serve
// before any directory says that they are founded.
bool ReplicaReconciler::may_found(const pb::Directory::Group& group) const {
  return !group.founded() && !group.was_led() &&
         (!identity_.founders().empty() ||
          (has_been_current_ && GroupId{group.id()} > kFirstGroup));
}

// If this server is slow, transfers the group's leadership to a much faster member, and returns
// true. It never picks a member that is to be removed, which would only hand the group back.
//
// A disk that has nothing to do seems quick, but an election would wait for it. So the successor
// must first store some new entries. If that takes long, it reports its slowness meanwhile.
bool ReplicaReconciler::hand_over_if_slow(replica::Replica& replica, Assignment& assignment) {
  std::optional<replica::LogIndex> trial = std::exchange(assignment.trial_entry, std::nullopt);
  for (const PeerId successor : assignment.members) {
    if (!slow_server_detector_.should_take_over(successor) ||
        graceful_shutdown_.is_leaving(successor)) {
      continue;
    }
    const Instant now = clock_.now();
    if (now < assignment.may_hand_over_at || !is_up_to_date(replica, successor)) continue;
    assignment.trial_entry = trial = trial.value_or(replica.last_index() + kTrialEntries);
    if (!has_passed_trial(replica, successor, *trial)) continue;
    if (!replica.transfer_leadership(successor)) continue;
    RT_REACHED("control: a slow server handed a group over");
    spdlog::warn(
        "Handing group {} over, since this server often waits {} ms for its disk, its network or a "
        "core; check its machine.",
        raw(replica.group()), slow_server_detector_.delay() / 1ms);
    assignment.may_hand_over_at = now + settings_.hand_over_delay;
    return true;
  }
  return false;
}

// That is the first member. But the planner reorders no group that has lost a member, so there the
// members themselves keep the lead off relays.
PeerId ReplicaReconciler::wanted_leader(const replica::Replica& replica,
                                        const Assignment& assignment) const {
  const PeerId first = assignment.members.front();
  const auto is_fit = [&](PeerId member) {
    return member != self_ && !graceful_shutdown_.is_leaving(member) &&
           !slow_server_detector_.is_too_slow(member) && is_up_to_date(replica, member);
  };
  const bool relays = directory_.is_relay(self_);
  if (replica.group() != kTopGroup && (relays || directory_.is_relay(first)) &&
      has_silent_member(replica)) {
    if (!relays) return kNobody;
    const auto other = std::ranges::find_if(assignment.members, [&](PeerId member) {
      return !directory_.is_relay(member) && is_fit(member);
    });
    if (other != assignment.members.end()) return *other;
  }
  return is_fit(first) ? first : kNobody;
}

// Whether the planner wants this gathered leader to keep some of its groups, and so not the others.
bool ReplicaReconciler::is_being_helped() const {
  return directory_.topology().gather_leaders() &&
         std::ranges::any_of(assignments_, [&](const auto& entry) {
           const replica::Replica* replica = host_.find(entry.first);
           return entry.first != kTopGroup && entry.second.members.front() == self_ &&
                  replica != nullptr && replica->leads();
         });
}

void ReplicaReconciler::return_leadership(replica::Replica& replica, Assignment& assignment) {
  const PeerId wanted = wanted_leader(replica, assignment);
  if (wanted == kNobody) {
    assignment.caught_up_since = kNever;
    return;
  }
  const Instant now = clock_.now();
  assignment.caught_up_since = std::min(assignment.caught_up_since, now);
  if (wanted != assignment.handed_to ||
      now - assignment.handed_over_at > settings_.hand_over_delay * (2 << kMostDoublings)) {
    assignment.recent_handovers = 0;
  }
  // A hand-over in the middle of a surge would send every request that waits here round again, or
  // else leave the group without a leader for several of the other server's long turns. But a relay
  // may be saturated just because it still leads, and it then delays all the calls of its clients.
  // A starved server is saturated by any load, so it waits only for a member that has let it down.
  // Nor does a relay wait that stands in for a lost leader, since it has the lost relays' clients
  // too.
  // The same goes for a leader that is given help because it is full (balance/shared_leads.h).
  const bool needs_relief = slow_server_detector_.stolen() >= balance::kStarvedShare ||
                            (slow_server_detector_.is_saturated(self_) && is_being_helped());
  const bool is_surge =
      (slow_server_detector_.is_saturated(self_) && !directory_.is_relay(self_) && !needs_relief) ||
      slow_server_detector_.is_saturated(wanted);
  const int doublings = is_surge ? kMostDoublings : assignment.recent_handovers;
  const bool is_urgent = needs_relief || (directory_.is_relay(self_) && has_silent_member(replica));
  const int delays = (1 << doublings) - (is_urgent ? 1 : 0);
  if (now - assignment.caught_up_since < settings_.hand_over_delay * delays) return;
  // The next leader would count the silence afresh.
  if (now - assignment.caught_up_since < kTimeForTwoDemotions && has_one_of_many_to_demote(replica))
    return;
  if (!replica.transfer_leadership(wanted)) return;
  RT_REACHED("control: leadership was returned to the wanted leader");
  assignment.handed_to = wanted;
  assignment.handed_over_at = now;
  assignment.recent_handovers = std::min(assignment.recent_handovers + 1, kMostDoublings);
}

}  // namespace roamtree::control

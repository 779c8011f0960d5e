#include "control/unshiftable_holds.h"

#include <algorithm>
#include <optional>

#include "base/features.h"
#include "home/group_state_machine.h"

namespace roamtree::control {
namespace {

// Clocks that differ by no more than this agree, as in guarded_clock.cc.
constexpr std::chrono::milliseconds kLargestStep = 1s;

// Empty unless the server has been heard lately, and its clock counts.
std::optional<WallTime> time_of(PeerId server, const net::Transport& transport) {
  if (transport.clock_doubts_of(server).standing == ClockStanding::kStarting) return std::nullopt;
  return transport.wall_clock_of(server);
}

// The jump that a server is ignoring, which may be none.
Leap jump_of(PeerId server, WallTime time, const net::Transport& transport) {
  return {time, time + transport.clock_doubts_of(server).ignored_jump};
}

bool is_past(const Leap& jump, std::optional<WallTime> time) {
  return time && *time > jump.from + kLargestStep && *time > jump.to - kLargestStep;
}

size_t count_voters_past(const Leap& jump, const replica::Replica& replica,
                         const net::Transport& transport) {
  return std::ranges::count_if(
      replica.members(), [&](PeerId voter) { return is_past(jump, time_of(voter, transport)); });
}

size_t majority_of(const replica::Replica& replica) { return replica.members().size() / 2 + 1; }

}  // namespace

bool may_have_unshiftable_holds(const replica::Host& host, const net::Transport& transport) {
  // A replica that has yet to apply its log knows neither its group's holds nor its level.
  const bool is_cluster_below = transport.required_feature_level() < kShiftedHolds;
  if (is_cluster_below && !host.has_started()) return true;
  return std::ranges::any_of(host.replicas(), [&](const replica::Replica* replica) {
    const group::Group& group = home::group_of(*replica);
    if (group.level() >= kShiftedHolds) return false;
    if (!group.has_holds() && (!is_cluster_below || replica->has_applied_its_past())) return false;
    const PeerId self = transport.self();
    const Leap jump = jump_of(self, transport.wall_clock_of(self).value_or(WallTime{}), transport);
    return !is_past(jump, from_unix_ms(group.time().now_ms())) &&
           count_voters_past(jump, *replica, transport) < majority_of(*replica);
  });
}

std::vector<PeerId> fellows_yet_to_be_met(const replica::Host& host, const pb::Directory& directory,
                                          const net::Transport& transport) {
  std::vector<PeerId> fellows;
  if (FeatureLevel{directory.feature_level()} >= kShiftedHolds) return fellows;
  for (const pb::Directory::Group& group : directory.groups()) {
    if (std::ranges::count(group.members(), raw(transport.self())) == 0) continue;
    const auto is_known = [&](const replica::Replica* replica) {
      return raw(replica->group()) == group.id() && !replica->members().empty();
    };
    if (std::ranges::any_of(host.replicas(), is_known)) continue;
    for (const uint64_t member : group.members()) {
      if (PeerId{member} != transport.self()) fellows.push_back(PeerId{member});
    }
  }
  return fellows;
}

bool has_a_fellow_jumped(const replica::Host& host, const net::Transport& transport) {
  const WallTime own = transport.wall_clock_of(transport.self()).value_or(WallTime{});
  const auto has_jumped = [&](PeerId voter) {
    const std::optional<WallTime> time = transport.wall_clock_of(voter);
    return voter != transport.self() && time &&
           std::max(*time, jump_of(voter, *time, transport).to) > own + kLargestStep;
  };
  return std::ranges::any_of(host.replicas(), [&](const replica::Replica* replica) {
    return std::ranges::any_of(replica->members(), has_jumped);
  });
}

bool would_a_vote_end_holds(const replica::Replica& leader, std::span<const PeerId> wanted,
                            const net::Transport& transport) {
  const group::Group& group = home::group_of(leader);
  if (group.level() >= kShiftedHolds || !group.has_holds()) return false;
  return std::ranges::any_of(leader.members(), [&](PeerId voter) {
    const std::optional<WallTime> time = time_of(voter, transport);
    if (!time) return false;
    const Leap jump = jump_of(voter, *time, transport);
    if (jump.to <= jump.from + kLargestStep) return false;
    const size_t past = count_voters_past(jump, leader, transport);
    if (past == 0 || past >= majority_of(leader)) return false;
    // A newcomer first gets its copy, so that the group has three.
    return std::ranges::any_of(wanted, [&](PeerId member) {
      return is_past(jump, time_of(member, transport)) &&
             leader.status().membership.is_learner(member);
    });
  });
}

}  // namespace roamtree::control

#include "replica/reconfiguration.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::replica {
namespace {

bool contains(std::span<const PeerId> peers, PeerId peer) {
  return std::ranges::find(peers, peer) != peers.end();
}

bool change_a_learner(std::span<const PeerId> wanted, raft::Raft& raft, Instant now) {
  const raft::Membership& membership = raft.membership();
  const bool lacks_voters = membership.voters.size() < wanted.size();
  for (const PeerId learner : membership.learners) {
    // A demoted learner is kept, since it may yet come back before its replacement has a copy.
    const bool is_needed = lacks_voters && membership.is_demoted(learner);
    if (!contains(wanted, learner) && !is_needed) return raft.remove(learner);
  }
  for (const PeerId peer : wanted) {
    if (!membership.contains(peer)) return raft.add_learner(peer);
  }
  return std::ranges::any_of(
      wanted, [&](PeerId peer) { return membership.is_learner(peer) && raft.promote(peer, now); });
}

void remove_a_voter(std::span<const PeerId> wanted, raft::Raft& raft, Instant now,
                    TransferLeadership transfer) {
  std::vector<raft::MemberStatus> voters = raft.members(now);
  std::erase_if(voters, [&](const auto& each) { return !raft.membership().is_voter(each.id); });
  // Voters that are not up to date are removed first.
  std::ranges::stable_partition(voters, [](const auto& each) { return !each.up_to_date; });
  const size_t healthy = std::ranges::count_if(voters, &raft::MemberStatus::up_to_date);
  const size_t quorum_afterwards = (voters.size() - 1) / 2 + 1;

  for (const raft::MemberStatus& voter : voters) {
    if (contains(wanted, voter.id) || voter.id == raft.leader()) continue;
    if (healthy - (voter.up_to_date ? 1 : 0) >= quorum_afterwards) raft.remove(voter.id);
    return;
  }
  // Only the leader remains to be removed. It transfers leadership, and its successor removes it.
  for (const PeerId successor : wanted) {
    const auto voter = std::ranges::find(voters, successor, &raft::MemberStatus::id);
    if (voter != voters.end() && voter->up_to_date && transfer(successor)) {
      RT_REACHED("replica: a leader handed over in order to leave");
      return;
    }
  }
}

}  // namespace

void take_step_towards(std::span<const PeerId> wanted, raft::Raft& raft, Instant now,
                       TransferLeadership transfer) {
  if (wanted.empty() || !raft.membership_is_settled() || raft.is_transferring()) return;
  if (change_a_learner(wanted, raft, now)) return;
  if (raft.membership().voters.size() > wanted.size()) remove_a_voter(wanted, raft, now, transfer);
}

}  // namespace roamtree::replica

#include "replica/reconfiguration.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::replica {
namespace {

bool contains(std::span<const PeerId> peers, PeerId peer) {
  return std::ranges::find(peers, peer) != peers.end();
}

// The unwanted member of the learner's failure domain that has a vote or may get one back, unless
// that domain is to have more votes than it has.
PeerId predecessor_of(PeerId learner, const Goal& goal, const raft::Membership& membership) {
  const auto is_near = [&](PeerId peer) {
    return peer != learner && !goal.are_apart(peer, learner);
  };
  const ptrdiff_t held = std::ranges::count_if(membership.demoted, is_near) +
                         std::ranges::count_if(membership.voters, is_near);
  if (held <= std::ranges::count_if(goal.voters, is_near)) return kNobody;
  for (const auto* members : {&membership.demoted, &membership.voters}) {
    for (const PeerId member : *members) {
      if (!contains(goal.voters, member) && is_near(member)) return member;
    }
  }
  return kNobody;
}

// Three voters in three domains survive the loss of any, and four do not. So the fourth waits until
// the fifth can follow at once, unless that one is silent.
bool awaits_a_fifth(PeerId learner, const Goal& goal, const raft::Raft& raft, Instant now) {
  const raft::Membership& membership = raft.membership();
  const auto neighbours_of = [&](PeerId one) {
    return std::ranges::count_if(membership.voters, [&](PeerId other) {
      return other != one && !goal.are_apart(one, other);
    });
  };
  if (membership.voters.size() != 3 || goal.voters.size() != 5 || neighbours_of(learner) == 0 ||
      std::ranges::any_of(membership.voters, neighbours_of)) {
    return false;
  }
  return std::ranges::any_of(raft.members(now), [&](const raft::MemberStatus& other) {
    return membership.is_learner(other.id) && contains(goal.voters, other.id) && other.live &&
           !other.keeps_up;
  });
}

// Takes the next step by which `learner` gets the vote of `predecessor`.
bool succeed(PeerId predecessor, PeerId learner, const Goal& goal, raft::Raft& raft, Instant now,
             TransferLeadership transfer) {
  const raft::Membership& membership = raft.membership();
  const std::vector<raft::MemberStatus> members = raft.members(now);
  const auto successor = std::ranges::find(members, learner, &raft::MemberStatus::id);
  if (membership.is_demoted(predecessor)) {
    return successor->live && !successor->recovering && successor->match > raft::Index{0} &&
           raft.remove(predecessor);
  }
  std::vector<PeerId> others;
  for (const raft::MemberStatus& member : members) {
    if (member.up_to_date && member.id != predecessor && membership.is_voter(member.id)) {
      others.push_back(member.id);
    }
  }
  if (!successor->keeps_up || others.empty()) return false;
  if (membership.voters.size() <= raft::kFewestVoters) return false;
  if (predecessor == raft.leader()) {
    std::ranges::stable_partition(others, [&](PeerId peer) { return contains(goal.voters, peer); });
    return std::ranges::any_of(others, transfer);
  }
  return raft.replace(predecessor, learner, now);
}

bool promote_a_learner(const Goal& goal, raft::Raft& raft, Instant now,
                       TransferLeadership transfer) {
  const raft::Membership& membership = raft.membership();
  // The leader's own successor comes last, or two leaders could hand the group back and forth.
  for (const bool succeeds_leader : {false, true}) {
    for (const PeerId learner : goal.voters) {
      if (!membership.is_learner(learner)) continue;
      const PeerId predecessor = predecessor_of(learner, goal, membership);
      if ((predecessor == raft.leader()) != succeeds_leader) continue;
      if (predecessor == kNobody && awaits_a_fifth(learner, goal, raft, now)) continue;
      if (predecessor == kNobody ? raft.promote(learner, now)
                                 : succeed(predecessor, learner, goal, raft, now, transfer)) {
        return true;
      }
    }
  }
  return false;
}

bool add_or_remove_a_learner(std::span<const PeerId> wanted, raft::Raft& raft) {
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
  return false;
}

void remove_a_voter(std::span<const PeerId> wanted, raft::Raft& raft, Instant now,
                    TransferLeadership transfer) {
  std::vector<raft::MemberStatus> voters = raft.members(now);
  std::erase_if(voters, [&](const auto& each) { return !raft.membership().is_voter(each.id); });
  // Voters that are not up to date are removed first.
  std::ranges::stable_partition(voters, [](const auto& each) { return !each.up_to_date; });
  const size_t healthy = std::ranges::count_if(voters, &raft::MemberStatus::up_to_date);
  const size_t quorum_afterwards = (voters.size() - 1) / 2 + 1;
  const size_t working = std::ranges::count_if(voters, &raft::MemberStatus::is_working);

  for (const raft::MemberStatus& voter : voters) {
    if (contains(wanted, voter.id) || voter.id == raft.leader()) continue;
    // The planner chose whom to keep by older news. This voter stands in for one that has failed.
    if (voter.is_working && working <= wanted.size()) continue;
    if (healthy - (voter.up_to_date ? 1 : 0) >= quorum_afterwards) raft.remove(voter.id);
    return;
  }
  if (contains(wanted, raft.leader()) || working <= wanted.size()) return;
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

void take_step_towards(const Goal& goal, raft::Raft& raft, Instant now,
                       TransferLeadership transfer) {
  const std::span<const PeerId> wanted = goal.voters;
  if (wanted.empty() || !raft.membership_is_settled() || raft.is_transferring()) return;
  if (add_or_remove_a_learner(wanted, raft) || promote_a_learner(goal, raft, now, transfer)) return;
  if (raft.membership().voters.size() > wanted.size()) remove_a_voter(wanted, raft, now, transfer);
}

}  // namespace roamtree::replica

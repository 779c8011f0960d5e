#include "replica/reconfiguration.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/probes.h"

namespace roamtree::replica {
namespace {

// A change that has stood still for this long needs a new trial.
constexpr Duration kTrialLife = 1s;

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
// the fifth can follow at once, and both have stored the trial entry. A fifth that was demoted, and
// is still silent, is not waited for: that group has had five voters already.
bool awaits_a_fifth(PeerId learner, const Goal& goal, raft::Raft& raft, Trial& trial, Instant now) {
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
  std::vector<raft::MemberStatus> newcomers = raft.members(now);
  std::erase_if(newcomers, [&](const raft::MemberStatus& each) {
    return !membership.is_learner(each.id) || !contains(goal.voters, each.id) ||
           (membership.is_demoted(each.id) && !each.live);
  });
  if (!std::ranges::all_of(newcomers, &raft::MemberStatus::keeps_up)) return true;
  const std::optional<raft::Index> entry = trial.entry(goal, raft, now);
  return std::ranges::any_of(
      newcomers, [&](const raft::MemberStatus& each) { return !entry || each.match < *entry; });
}

// Takes the next step by which `learner` gets the vote of `predecessor`.
bool succeed(PeerId predecessor, PeerId learner, const Goal& goal, raft::Raft& raft, Trial& trial,
             Instant now, TransferLeadership transfer) {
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
  const std::optional<raft::Index> entry = trial.entry(goal, raft, now);
  return entry && successor->match >= *entry && raft.replace(predecessor, learner, now);
}

bool promote_a_learner(const Goal& goal, raft::Raft& raft, Trial& trial, Instant now,
                       TransferLeadership transfer) {
  const raft::Membership& membership = raft.membership();
  // The leader's own successor comes last, or two leaders could hand the group back and forth.
  for (const bool succeeds_leader : {false, true}) {
    for (const PeerId learner : goal.voters) {
      if (!membership.is_learner(learner)) continue;
      const PeerId predecessor = predecessor_of(learner, goal, membership);
      if ((predecessor == raft.leader()) != succeeds_leader) continue;
      if (predecessor == kNobody && awaits_a_fifth(learner, goal, raft, trial, now)) continue;
      if (predecessor == kNobody
              ? raft.promote(learner, now)
              : succeed(predecessor, learner, goal, raft, trial, now, transfer)) {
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

// Whether all the wanted voters that seem to work have stored the trial entry, and enough others
// than `leaver` to make up their number.
bool can_do_without(PeerId leaver, std::vector<raft::MemberStatus> voters, const Goal& goal,
                    raft::Raft& raft, Trial& trial, Instant now) {
  std::erase_if(voters, [&](const auto& each) { return each.id == leaver || !each.is_working; });
  if (voters.size() < goal.voters.size()) return false;
  const std::optional<raft::Index> entry = trial.entry(goal, raft, now);
  if (!entry) return false;
  size_t proven = 0;
  for (const raft::MemberStatus& voter : voters) {
    if (voter.match < *entry && contains(goal.voters, voter.id)) return false;
    if (voter.match >= *entry) proven++;
  }
  return proven >= goal.voters.size();
}

void remove_a_voter(const Goal& goal, raft::Raft& raft, Trial& trial, Instant now,
                    TransferLeadership transfer) {
  std::vector<raft::MemberStatus> voters = raft.members(now);
  std::erase_if(voters, [&](const auto& each) { return !raft.membership().is_voter(each.id); });
  const auto merit_of = [&](const raft::MemberStatus& voter) {
    const bool is_last_of_its_domain = std::ranges::none_of(voters, [&](const auto& other) {
      return other.id != voter.id && other.is_working && !goal.are_apart(other.id, voter.id);
    });
    return std::tuple(contains(goal.voters, voter.id), voter.is_working, voter.up_to_date,
                      is_last_of_its_domain, voter.id == raft.leader());
  };
  const raft::MemberStatus leaver = std::ranges::min(voters, {}, merit_of);
  const size_t working = std::ranges::count_if(voters, &raft::MemberStatus::is_working);
  const bool costs_the_quorum = !leaver.is_working && working < raft.membership().quorum();
  if (!costs_the_quorum && !can_do_without(leaver.id, voters, goal, raft, trial, now)) return;

  if (leaver.id != raft.leader()) {
    const size_t healthy = std::ranges::count_if(voters, &raft::MemberStatus::up_to_date);
    const size_t quorum_afterwards = (voters.size() - 1) / 2 + 1;
    if (healthy - (leaver.up_to_date ? 1 : 0) >= quorum_afterwards) raft.remove(leaver.id);
    return;
  }
  // The leader transfers leadership, and its successor removes it.
  for (const PeerId successor : goal.voters) {
    const auto voter = std::ranges::find(voters, successor, &raft::MemberStatus::id);
    if (voter != voters.end() && voter->up_to_date && transfer(successor)) {
      RT_REACHED("replica: a leader handed over in order to leave");
      return;
    }
  }
}

// A group can still come to four voters with no fifth in sight: the fourth stands in for a demoted
// voter, which then returns, or the fifth fails between the two promotions. If three of the four
// are in three domains, the other becomes a learner again, and awaits the fifth.
void take_back_a_fourth_vote(const Goal& goal, raft::Raft& raft, Trial& trial, Instant now,
                             TransferLeadership transfer) {
  const raft::Membership& membership = raft.membership();
  if (membership.voters.size() != 4 || goal.voters.size() != 5 || !membership.demoted.empty())
    return;
  std::vector<PeerId> kept{raft.leader()};
  for (const raft::MemberStatus& member : raft.members(now)) {
    if (!contains(goal.voters, member.id)) return;
    if (!membership.is_voter(member.id)) {
      if (member.keeps_up || member.is_working) return;
      continue;
    }
    if (!member.is_working) return;
    const auto is_apart = [&](PeerId other) {
      return other != member.id && goal.are_apart(other, member.id);
    };
    if (std::ranges::all_of(kept, is_apart)) kept.push_back(member.id);
  }
  if (kept.size() == 3) remove_a_voter({kept, goal.are_apart}, raft, trial, now, transfer);
}

}  // namespace

std::optional<raft::Index> Trial::entry(const Goal& goal, raft::Raft& raft, Instant now) {
  const bool is_recent = now - std::exchange(asked_at_, now) < kTrialLife;
  if (!entry_ || !is_recent || term_ != raft.term() || !std::ranges::equal(voters_, goal.voters)) {
    entry_ = raft.propose_no_op();
    term_ = raft.term();
    voters_.assign(goal.voters.begin(), goal.voters.end());
  }
  return entry_;
}

void take_step_towards(const Goal& goal, raft::Raft& raft, Trial& trial, Instant now,
                       TransferLeadership transfer) {
  const std::span<const PeerId> wanted = goal.voters;
  if (wanted.empty() || !raft.membership_is_settled() || raft.is_transferring()) return;
  if (add_or_remove_a_learner(wanted, raft)) return;
  if (promote_a_learner(goal, raft, trial, now, transfer)) return;
  if (raft.membership().voters.size() > wanted.size()) {
    remove_a_voter(goal, raft, trial, now, transfer);
  } else {
    take_back_a_fourth_vote(goal, raft, trial, now, transfer);
  }
}

}  // namespace roamtree::replica

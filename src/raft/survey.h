// One round of a recovering replica's questions, and the rule for when it has heard enough.
// raft/recovery.h tells how the rounds fit together.
//
// The best log among the answers and the replica's own names the members that matter:
//  - A voter, or a member in transit, needs every other such member. Any one of them may hold the
//    only other copy of an entry, or be a candidate counting on a forgotten vote.
//    If all of them have restarted, it needs the hinted servers too: the voters may have been
//    given up for lost, and the group rescued from one of those.
//  - Anybody else needs a majority, which is enough to be sure that it was never promoted. So a
//    learner can replace a voter that is gone for good. In a group of five, that majority must
//    hold without one member that is recovering too, whose disk may be the second old one.
// Their answers are enough only if the best log is sure to hold every committed entry.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "raft/state.h"

namespace roamtree::raft {

class Survey {
 public:
  struct Answer {
    PeerId from = kNobody;
    LogPosition last;
    Membership membership;
    Generation generation = kNoGeneration;
    bool leads = false;
    std::vector<PeerId> referrals;
    bool recovering = false;
    bool has_token = false;
    bool unsynced = false;
    std::optional<LogPosition> lost_end;
    // The claim to its address that the sender's disk knew of.
    Generation claim = kNoGeneration;

    bool is_empty() const { return last.index == Index{0}; }
  };

  explicit Survey(State& state) : state_(&state), nonce_(state.random.next()) {}

  // Sends the question to the servers that have not been asked yet. `hinted` are always asked, but
  // seldom need answer.
  void ask(const std::vector<PeerId>& hinted);
  // Asks these by way of each member that has answered, in case the direct link is cut. It is a
  // member's answer that makes recovery safe, whichever way that comes.
  void ask_indirectly(const std::vector<PeerId>& silent);
  // Lets `ask` ask everybody again, also those who answered: they may know of a newer membership.
  void repeat() { asked_.clear(); }
  void receive(PeerId from, const pb::RaftMessage& envelope);
  // Drops the answers of superseded processes. The later process at the same address may hold
  // entries that the earlier lacks, and may not have heard of this replica's generation.
  void forget_superseded();
  // Leaves out the members that are recovering, and have no restart token.
  Survey without_doubtful_members() const;

  // The answer with the most up-to-date log, or the replica's own log if none is better.
  Answer best() const;
  bool found_leader() const;
  // Whether members that are known to have lost entries could have committed one by themselves,
  // which the best log lacks.
  bool may_lack_commits() const;
  // The servers that must still answer. `hinted` is Hint::members.
  std::vector<PeerId> missing(const std::vector<PeerId>& hinted) const;
  std::vector<PeerId> silent_among(std::vector<PeerId> peers) const;
  std::vector<PeerId> answered() const;
  // Whether this replica and those that have answered are a quorum.
  bool has_quorum() const;
  // The same, but only those count that have recovered, and there must be one.
  bool has_witnesses() const;
  // Whether all of `founders` are empty, and name the same founders.
  bool all_agree_to_found(const std::vector<PeerId>& founders) const;

 private:
  void send_question(PeerId to, PeerId via);
  Answer own_answer() const;
  LogPosition forgotten_by(const Answer& answer) const;
  bool has_answered(PeerId peer) const;
  bool excuses_a_referral(const Membership& best) const;
  std::vector<PeerId> referrals_of(const std::vector<PeerId>& peers) const;
  std::vector<PeerId> short_of_majority(const std::vector<PeerId>& peers, size_t old_disks) const;

  State* state_;
  uint64_t nonce_;
  std::vector<PeerId> asked_;
  std::map<PeerId, Answer> answers_;
};

}  // namespace roamtree::raft

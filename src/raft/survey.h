// One round of a recovering replica's questions, and the rule for when it has heard enough.
// raft/recovery.h tells how the rounds fit together.
//
// The best log among the answers and the replica's own names the members that matter:
//  - A voter, or a member in transit, needs every other such member. Any one of them may hold the
//    only other copy of an entry, or be a candidate counting on a forgotten vote.
//  - Anybody else needs a majority, which is enough to be sure that it was never promoted. So a
//    learner can replace a voter that is gone for good.
#pragma once

#include <map>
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
    bool in_every_quorum = false;
    std::vector<PeerId> referrals;

    bool is_empty() const { return last.index == Index{0}; }
  };

  explicit Survey(State& state) : state_(&state), nonce_(state.random.next()) {}

  // Sends the question to the servers that have not been asked yet. `hinted` are always asked, but
  // need not answer.
  void ask(const std::vector<PeerId>& hinted);
  // Lets `ask` ask everybody again, also those who answered: they may know of a newer membership.
  void repeat() { asked_.clear(); }
  void receive(PeerId from, Generation generation, const pb::RaftMessage::Answer& message);
  // Drops the answers of superseded processes. The later process at the same address may hold
  // entries that the earlier lacks, and may not have heard of this replica's generation.
  void forget_superseded();

  // The answer with the most up-to-date log, or the replica's own log if none is better.
  Answer best() const;
  bool found_leader() const;
  // Whether every committed entry is sure to be on some other disk than this replica's: there are
  // other voters, and none says that it has lost anything.
  bool others_hold_all_entries() const;
  // The servers that must still answer. `referrals` are the replica's own.
  std::vector<PeerId> missing(const std::vector<PeerId>& referrals) const;
  // Whether all of `founders` are empty, and name the same founders.
  bool all_agree_to_found(const std::vector<PeerId>& founders) const;

 private:
  PeerId excused() const;
  std::vector<PeerId> referrals_of(const std::vector<PeerId>& peers) const;
  std::vector<PeerId> silent_among(std::vector<PeerId> peers) const;
  std::vector<PeerId> short_of_majority(const std::vector<PeerId>& peers) const;

  State* state_;
  uint64_t nonce_;
  std::vector<PeerId> asked_;
  std::map<PeerId, Answer> answers_;
};

}  // namespace roamtree::raft

// The candidate's role: it campaigns first in a pre-vote, which raises no term and so disturbs
// nobody, and only then in the vote itself.
//
// When a vote times out, the next pre-vote runs beside it. Late votes still count, so a group whose
// disks take longer than an election timeout still gets a leader. And an answer that comes after
// its ballot has closed shows that the round trip is too long for the timeout, so later rounds are
// given that much longer.
#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "raft/state.h"

namespace roamtree::raft {

class Candidate {
 public:
  enum class Reason { kSilence, kLeaseGivenUp };

  // A leader that is removing itself may hold the only log that can win, so it may stand too. So
  // may a member that is joining, once that is known to be committed: only then is every recovering
  // voter sure to ask it. Neither counts its own vote.
  static bool is_eligible(const State& state);

  Candidate(State& state, Reason reason);
  // Begins a takeover, as in Raft::begin_takeover.
  Candidate(State& state, Duration leader_silence);

  void receive(PeerId from, const pb::RaftMessage::VoteReply& reply);
  // Notes that another candidate is campaigning in the same term, so the vote may be split. The
  // candidate with the more up-to-date log, or else the higher ID, soon tries again. The other
  // waits at least `election_min`, so as not to split that vote too.
  void saw_rival(PeerId rival, LogPosition rivals_last);
  void poll();
  Instant deadline() const { return std::min(ask_at_, give_up_at_); }
  bool is_in_vote() const { return vote_.has_value(); }
  // Two followers miss a stalled leader at the same moment, and would split the vote if each
  // granted the other's pre-vote.
  bool takes_over_before(PeerId rival, LogPosition rivals_last) const;
  // Whether to withhold a pre-vote from a rival that ranks lower. If each granted the other's, they
  // would split the vote. That holds only in the first round, since this one may be unable to win.
  bool stands_before(PeerId rival, LogPosition rivals_last) const;
  bool has_won() const { return vote_ && has_quorum(*vote_); }
  // The longest that a grant has come after its ballot had timed out, which is about a round trip.
  Duration lateness() const { return lateness_; }

 private:
  struct Ballot {
    // An earlier incarnation may have stood in the same term with another log. Its votes are void.
    uint64_t nonce;
    std::vector<PeerId> granted;
  };

  Ballot open_ballot();
  void begin_vote();
  Instant end_of_round() { return state_.now + state_.draw_election_timeout() + lateness_; }
  bool has_quorum(const Ballot& ballot) const;
  void canvass(const Ballot& ballot, bool pre_vote);

  State& state_;
  std::optional<Ballot> pre_vote_;
  std::optional<Ballot> vote_;
  uint64_t rounds_ = 0;
  // The nonces of the latest pre-votes that timed out, and when they did.
  std::deque<std::pair<uint64_t, Instant>> timed_out_;
  Duration lateness_{};
  bool lease_given_up_ = false;
  // Not zero during the pre-vote of a takeover.
  Duration leader_silence_{};
  // The vote's requests go out, and its timeout begins, once the candidate's own vote is on the
  // disk.
  bool awaits_disk_ = false;
  Instant ask_at_ = kNever;
  Instant give_up_at_ = kNever;
};

}  // namespace roamtree::raft

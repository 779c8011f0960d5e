// The follower's role in one term: it accepts the leader's appends and acknowledges them. A
// recovering replica follows like any other, except that its replies say that they do not count.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "raft/election_timer.h"
#include "raft/state.h"

namespace roamtree::raft {

class Follower {
 public:
  explicit Follower(State& state);

  void receive(PeerId from, const pb::RaftMessage::Append& append);
  // The peer has answered a ping.
  void heard_from(PeerId peer);
  // Sends one reply, if there is news for the leader.
  void reply(bool recovering);
  Instant reply_by() const { return reply_by_; }

  PeerId leader() const { return leader_; }
  bool hears_leader() const { return leader_ != kNobody && state_.now < state_.promised_until; }
  // Whether the disk holds what the leader had committed an election timeout ago.
  bool is_in_step(Instant now) const { return now < in_step_until_; }

  Instant deadline() const { return std::min(election_timer_.deadline(), reply_by_); }
  bool has_timed_out();
  // Waits a whole election timeout from `start`.
  void wait_from(Instant start) { election_timer_.restart(start + election_timeout_); }
  // See Raft::postpone_election.
  void postpone_election();
  void time_out_at(Instant deadline) { election_timer_.restart(deadline); }
  // Ignores the leader for a heartbeat, after granting the pre-vote of a takeover. A leader that
  // woke now would be deposed anyway, and its new entries would keep the candidate from winning.
  void stand_still() { still_until_ = state_.now + state_.settings.heartbeat; }
  bool stands_still() const { return state_.now < still_until_; }

 private:
  void note_commit(Index commit);
  void check_on(PeerId suspect);
  bool defends_suspect() const;

  State& state_;
  const Duration election_timeout_;
  ElectionTimer election_timer_;

  PeerId leader_ = kNobody;
  Instant appended_at_{};
  Instant still_until_{};
  // The log is known to match the leader's up to here.
  Index matched_{};
  // A commit index that the disk has yet to reach, and when the leader told it.
  std::optional<std::pair<Index, Instant>> awaited_commit_;
  Instant in_step_until_ = Instant::min();
  int64_t stamp_ = INT64_MIN;
  // Set if the append with that stamp failed the consistency check: the earliest position to retry
  // from that has been found since the last reply.
  std::optional<LogPosition> retry_from_;

  Instant reply_by_ = kNever;
  Index acknowledged_{};
  bool said_recovering_ = false;

  // The voter that the leader does not hear. If this replica does, the leader may be at fault.
  PeerId suspect_ = kNobody;
  int64_t unanswered_pings_ = 0;
  Instant ping_at_{};
};

}  // namespace roamtree::raft

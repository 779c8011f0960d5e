// What a leader knows of one other member (the paper's matchIndex and nextIndex), and what it may
// send to that member next.
//
// Appends are always pipelined. A wrong guess at `next`, or a lost append, shows as a rejection of
// a later one, if only of a heartbeat, and costs at most one window of bytes.
//
// Every append carries a stamp that rises strictly, and replies echo it. That one number dates a
// reply: it renews the lease, and tells replies from before a rewind, or from an earlier
// incarnation, from those that came after.
#pragma once

#include <optional>

#include "raft/state.h"

namespace roamtree::raft {

class Progress {
 public:
  // `stamp`, here and below, is the last that the leader has used.
  Progress(State& state, PeerId id, Instant stamp);

  void receive(const pb::RaftMessage::AppendReply& reply, Instant stamp);
  // Unless this is the incarnation already known, forgets all that the member has acknowledged,
  // and all that is still on its way.
  void observe_incarnation(uint64_t incarnation, Instant stamp);
  // Forgets the same if a later process has started at the member's address, which the leader may
  // hear from others.
  void forget_if_superseded(Instant stamp);

  // A spare's entries may wait for the next heartbeat (raft/hedge.h).
  void set_spare(bool spare) { spare_ = spare; }
  bool is_spare() const { return spare_; }
  // Makes the next `send` send an append that is to be answered at once (raft/read_index.h).
  void ask_for_reply() { probe_due_ = wants_reply_ = true; }
  bool has_entries_to_send() const;
  // Sends the entries that fit the window; failing that, a heartbeat if one is owed.
  void send(Instant stamp, bool heartbeat, PeerId suspect);

  PeerId id() const { return id_; }
  Index match() const { return match_; }
  bool is_live(Instant now) const;
  // For how long the member has been silent in this term. The time is counted in heartbeats, so
  // that a pause of the leader's own is not held against the member.
  Duration silence() const { return unanswered_heartbeats_ * state_->settings.heartbeat; }
  // Whether the member answers, but has stored nothing for Settings::stall_after: either none of
  // the committed entries that it was sent, or by its own word nothing in any group.
  bool is_stalled() const;
  // The voter that this member can hear, though the leader cannot; or kNobody.
  PeerId defends() const { return defends_; }
  bool is_recovering() const { return recovering_; }
  // The match index that counts towards a quorum: zero while the member is recovering.
  Index counted_match() const { return recovering_ ? Index{0} : match_; }
  // The stamp of the latest append that the member acknowledged. It will not vote for a lease's
  // length after this instant.
  Instant acked_at() const { return acked_at_; }
  // What the member must say to confirm this leader (raft/term_digest.h). Zero unless its replies
  // count.
  uint64_t term_digest() const;
  // Like `acked_at`, but the reply of a recovering member counts too.
  Instant echoed() const { return echoed_; }

 private:
  void forget(Instant stamp);
  bool entries_may_wait() const;
  void rewind(LogPosition theirs, Instant stamp);

  State* state_;
  PeerId id_;

  Index match_{};
  Index next_;
  // The entries in (window_from_, next_) are in flight.
  Index window_from_;

  Generation generation_;
  std::optional<uint64_t> incarnation_;
  bool recovering_ = false;
  // Replies to appends up to these stamps are ignored: altogether, or as far as they reject.
  Instant forgotten_at_;
  Instant rewound_at_;

  Instant acked_at_ = Instant::min();
  Instant echoed_ = Instant::min();
  Instant heard_at_ = Instant::min();
  int64_t unanswered_heartbeats_ = 0;
  // The heartbeats that it has answered since it last stored anything that it lacked.
  int64_t fruitless_heartbeats_ = 0;
  bool disk_hangs_ = false;
  PeerId defends_ = kNobody;
  Instant sent_at_ = Instant::min();
  // The end of the log at the last heartbeat.
  Index due_through_{};
  // No entries were sent at that heartbeat, nor since.
  bool is_idle_ = true;
  bool probe_due_ = true;
  bool wants_reply_ = false;
  bool spare_ = false;
};

}  // namespace roamtree::raft

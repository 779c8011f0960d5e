// The leader's role in one term: replication and commitment, the lease, changes of membership, and
// the transfer of leadership.
//
// The caller decides who the members are. The leader makes two changes by itself: it demotes a
// silent voter to a learner, and promotes it again as soon as it is back. Meanwhile every
// commit is on the disks of the voters that remain, so one that restarts need not wait for the
// silent member (journal/demotion.md). A demotion makes the leader indispensable, so it must not be
// the one at fault: a member that another voter can hear keeps its vote.
//
// A voter that answers but stores nothing is demoted too, if there are over three. Each such voter
// would use up one of the failures that the group survives. With three the quorum is two either
// way.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "raft/election_timer.h"
#include "raft/hedge.h"
#include "raft/read_index.h"
#include "raft/term_digest.h"
#include "raft/tracker.h"

namespace roamtree::raft {

class Leader {
 public:
  enum class Verdict {
    kKeepLeading,
    kStepDown,
    // The lease was given up and nobody took over. Only a new term can have another.
    kCampaign,
  };

  // `hinted` is Hint::members (recovery.h). It must outlive the Leader, and may change.
  // `lateness` is that of the election's answers (raft/candidate.h).
  Leader(State& state, const std::vector<PeerId>& hinted, Duration lateness);

  void receive(PeerId from, const pb::RaftMessage::AppendReply& reply);
  void receive(PeerId from, const pb::RaftMessage::Question& question);
  Verdict poll();
  Instant deadline() const;

  // raft.h describes the rest.
  std::optional<Index> propose(std::string command, EntryKind kind);
  bool extend(Index index, std::string_view more);
  Instant lease_end() const { return transfer_ ? Instant{} : lease_end_; }
  bool may_serve_reads(Instant now, Index applied) const;
  bool is_followed(Instant now, Index applied) const;
  ReadTicket take_read_ticket() { return read_index_.take_ticket(stamp_); }
  ReadTicket confirmed_reads() const { return acked_at_; }
  Duration confirmation_time() const { return confirmation_time_; }
  Witnesses witnesses() const;
  ReadTicket ask_all_voters();
  std::optional<ReadTicket> answered_by(PeerId member) const;
  // Whether a quorum has followed this leader since the question was first asked. A lease would not
  // show that on a machine that was paused with its clock. The asker repeats its question.
  bool has_led_since(uint64_t question) const;
  bool transfer_to(PeerId successor);
  bool is_transferring() const { return transfer_.has_value(); }

  bool add_learner(PeerId peer);
  bool promote(PeerId learner);
  bool replace(PeerId voter, PeerId learner);
  bool remove(PeerId member);
  bool membership_is_settled() const;
  std::vector<MemberStatus> members(Instant now) const;

 private:
  struct Transfer {
    PeerId successor;
    Instant deadline;
    // A TimeoutNow is out, and may arrive at any time in the rest of this term.
    bool lease_given_up = false;
  };

  bool takes_commands() const;
  void advance_commit();
  void renew_lease();
  void send_appends(bool heartbeat);
  void ask_to_confirm_reads();
  void send_timeout_now_if_caught_up(bool heartbeat);
  void send_timeout_now_to_any_voter();
  bool may_change_membership() const;
  // Whether the leader has appended the entry that completes its own removal or demotion.
  bool has_left() const;
  bool is_promotable(const Progress& learner) const;
  void promote_demoted_learner();
  void choose_suspect();
  // Each of these two returns kNobody if there is none.
  PeerId undefended_suspect();
  PeerId stalled_voter() const;
  void demote_a_voter();
  bool begin_removal(PeerId voter, Membership membership);
  void finish_transit();
  void change_membership(Membership membership);
  MemberStatus status_of(const Progress& other, Instant now) const;

  State& state_;
  const std::vector<PeerId>& hinted_;
  ProgressTracker tracker_;
  Hedge hedge_;
  ReadIndex read_index_{state_};
  // This term's first entry.
  Index term_start_;
  // The stamp of the latest append: the time, made to rise strictly (raft/progress.h).
  Instant stamp_;
  Instant heartbeat_at_;

  Instant acked_at_ = Instant::min();
  Duration confirmation_time_{};
  Instant lease_end_{};
  Instant followed_until_{};
  // How much longer than an election timeout a quorum may take to answer. It is zero once a quorum
  // has answered quickly.
  Duration lateness_;
  // CheckQuorum: the leader steps down when no quorum has answered for an election timeout.
  ElectionTimer check_quorum_timer_;
  std::optional<Transfer> transfer_;
  // A read ticket for each recent question, by its nonce.
  std::map<uint64_t, ReadTicket> questions_;
  // A voter that has been silent for half as long as a demotion takes. The others ping it.
  PeerId suspect_ = kNobody;
  Instant suspected_since_{};
  // The last suspect that others went on defending. Any other silent voter comes before it.
  PeerId defended_ = kNobody;
  // The voter that is to be demoted, and an entry appended since that was decided. Its commit shows
  // that the other voters can do without that one.
  PeerId on_trial_ = kNobody;
  std::optional<Index> trial_entry_;

  // Under load nobody holds the very last entry, so "up to date" looks back a little.
  Index commit_at_last_heartbeat_;
  Index commit_a_heartbeat_earlier_;
  // The same for "keeps up", which is marked once in an election timeout.
  Instant mark_at_{};
  Index commit_at_last_mark_ = term_start_;
  Index commit_a_mark_earlier_ = term_start_;
};

}  // namespace roamtree::raft

// One replica's part in Raft, as a pure state machine: messages and time in, Effects out.
//
// It does no I/O, reads no clock, and belongs to one thread. A turn goes:
//
//   raft.receive(from, message, now);  raft.synced(id, now);  raft.propose(command);  // any number
//   if (now >= raft.deadline()) carry_out(raft.poll(now));
//
// `now` never goes back, and the one given to `receive` was read after the message arrived.
//
// No start trusts its disk. A replica begins by recovering: it asks the other voters how far they
// have got, and neither votes nor counts until its own disk is as up to date as the best of theirs.
// raft/recovery.h tells that protocol, and journal/consensus.md argues for the rest.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "base/era.h"
#include "base/random.h"
#include "raft/candidate.h"
#include "raft/effects.h"
#include "raft/follower.h"
#include "raft/leader.h"
#include "raft/recovery.h"
#include "raft/settings.h"

namespace roamtree::raft {

struct Start {
  PeerId self = kNobody;
  Saved saved;
  Hint hint;
  Assurance assurance = Assurance::kNone;
  // A rescue has just written this disk, which begins an era, so there is nobody to recover from.
  bool is_salvaged = false;
  // How far the log of a damaged replica had got, if this one is taking its place. Should another
  // voter have lost its log too, entries up to here may be committed and held by nobody. This
  // replica then waits until somebody has got as far, rather than let the group forget them.
  // Without this, an empty replica may have lost anything.
  std::optional<LogPosition> lost_log_end;
  // Only for drawing generations (raft/generations.h).
  WallTime wall{};
};

enum class Role { kRecovering, kFollower, kCandidate, kLeader };

class Raft {
 public:
  // `random` must outlive this, and must not repeat the draws of an earlier start.
  Raft(Start start, const Settings& settings, Random& random, Instant now);
  Raft(const Raft&) = delete;
  Raft& operator=(const Raft&) = delete;

  // ---- Driving it ----

  // Malformed messages are ignored.
  void receive(PeerId from, const pb::RaftMessage& message, Instant now);
  // Reports that this write, and all before it, are durable.
  void synced(WriteId id, Instant now);
  // For when the leader's heartbeats may be waiting behind a long packet. A follower restarts its
  // election timer, unless its leader's last append is `longest_postponement` old. It promises
  // nothing by that, so it votes as it would have, and no lease is any longer.
  void postpone_election(Instant now);
  // For when the leader has stalled (control/takeovers.h). A follower stands at once, and its
  // pre-vote states `leader_silence`. The caller of `receive` must clear that field unless it has
  // not heard the leader for as long, since a voter then grants it within the lease.
  void begin_takeover(Duration leader_silence, Instant now);
  void set_hint(Hint hint);
  // Says for how long the server has been waiting for a write to the log that its replicas share. A
  // group that takes no writes could not otherwise tell that this disk hangs.
  void set_disk_wait(Duration wait) { state_.disk_hangs = wait > state_.settings.stall_after(); }
  // When to call `poll`: in the past if there is something to do. This only reads a member.
  Instant deadline() const { return deadline_; }
  // Runs the timers and hands over all that is owed: at most one append for each follower.
  Effects poll(Instant now);

  // ---- Leading. Elsewhere these refuse ----

  // The command took effect if the entry committed at that index has the present term. Refused
  // during a transfer, when too much is waiting, and by a leader that is about to leave.
  std::optional<Index> propose(std::string command, EntryKind kind = EntryKind::kCommand);
  // The same for an empty entry, which shows whose disks work.
  std::optional<Index> propose_no_op();
  // Adds bytes to the command that `propose` has put at `index`, so that one entry can gather a
  // turn's work. Refused as a proposal is, and once the entry may have been sent, written or
  // followed by another, which is at the next `poll` at the latest.
  bool extend(Index index, std::string_view more);
  // No other replica can lead before this instant. In the past if there is no lease.
  Instant lease_end() const;
  // Whether the lease is live, and the caller has applied an entry of this term. A read must have
  // been confirmed as well, since the clock may have stood still.
  bool may_serve_reads(Instant now, Index applied) const;
  // The same, but timed from the arrival of a quorum's answer, since a distant one comes when the
  // lease is over. Another replica may lead by now, so this is only for work that is then confirmed
  // or logged.
  bool is_followed(Instant now, Index applied) const;
  // For a read that has arrived. The read is confirmed once, in the same term, `confirmed_reads`
  // has reached its ticket (raft/read_index.h).
  ReadTicket take_read_ticket();
  ReadTicket confirmed_reads() const;
  // How long the latest append that a quorum has answered took to be answered.
  Duration confirmation_time() const { return leading() ? leading()->confirmation_time() : 0ns; }
  // Who else may confirm a read. None are needed, and none may, unless this replica leads as one of
  // several voters that have a vote each.
  Witnesses witnesses() const { return leading() ? leading()->witnesses() : Witnesses{}; }
  // Takes a ticket that every voter is asked to answer at once.
  ReadTicket ask_all_voters();
  // The latest ticket that another member has answered. Empty if it has left the heartbeats of two
  // election timeouts unanswered, or if this replica does not lead.
  std::optional<ReadTicket> answered_by(PeerId member) const;
  // Gives up the lease at once, so whatever the caller has promised under it must have ended.
  // Refused unless `to` is a live, recovered voter. If the transfer times out, this replica goes on
  // leading, perhaps in a new term.
  bool transfer_leadership(PeerId to, Instant now);
  bool is_transferring() const;

  // Each is refused unless `membership_is_settled`, and during a transfer.
  bool add_learner(PeerId peer);
  // Refused unless the learner keeps up, or was demoted and would not enlarge the quorum.
  bool promote(PeerId learner, Instant now);
  // Gives a voter's vote to a learner of the same failure domain (raft/membership.h). Refused
  // unless the learner keeps up, and there are at least three voters. The leader does the
  // rest.
  bool replace(PeerId voter, PeerId learner, Instant now);
  // Refused if no live quorum would be left, or only one voter. A leader that removes itself steps
  // down afterwards. To transfer first saves an election timeout.
  bool remove(PeerId member);
  // This replica leads, has committed an entry of its term, and has no change under way. Only then,
  // and under a live lease, may a server that `membership` leaves out be told to delete its
  // replica.
  bool membership_is_settled() const;
  // On a leader, the status of every member, its own included.
  std::vector<MemberStatus> members(Instant now) const;

  // ---- The log, which is all in memory ----

  // For an index in [first_index, last_index]. A committed entry stays put until it is compacted.
  const Entry& entry(Index index) const { return state_.log.at(index); }
  Index first_index() const { return state_.log.base().index + 1; }
  Index last_index() const { return state_.log.last_index(); }
  // Also for the index before the first.
  LogPosition position(Index index) const { return state_.log.position(index); }
  LogPosition last_position() const { return state_.log.last(); }
  // Entries up to here may be applied, at the caller's own pace. It may be ahead of the own disk.
  Index commit_index() const { return state_.log.commit(); }
  // As in Log.
  EntryId known_committed() const { return state_.log.known_committed(); }
  TermHistory terms() const { return state_.log.terms(); }
  // Roughly the memory that the entries after `index` take.
  size_t bytes_after(Index index) const { return state_.log.bytes_between(index, last_index()); }
  // Describes the state after applying a committed `index`, which is at least first_index - 1.
  SnapshotInfo snapshot_info(Index index) const { return state_.log.snapshot_info(index); }
  // Forgets the entries up to an applied index. A member that still needs them will need a
  // snapshot, and the caller must be able to supply one at that index or later.
  void compact(Index through) { state_.log.compact(through); }

  // The caller has durably replaced its state with a snapshot, from any member, that is ahead of
  // what it had applied. It must keep its stored entries until the next Write is durable.
  void install_snapshot(const SnapshotInfo& snapshot);
  // The snapshot for `peer` was installed, or failed. The peer's own replies tell which.
  void snapshot_ended(PeerId peer, Instant now);
  // Entries travel with a long snapshot. This packs a batch of the committed ones after `previous`,
  // which is at least first_index - 1, and returns the index of the last.
  Index pack_committed(Index previous, size_t max_bytes, pb::RaftMessage::Entries& entries) const;
  // Takes such a batch from any member, with the term that it had then. False if it does not fit.
  bool add_committed(Term senders_term, const pb::RaftMessage::Entries& entries, Instant now);
  // Whether less than one window of entries waits for the disk.
  bool disk_keeps_up() const {
    return state_.log.unsynced_bytes() < state_.settings.max_in_flight_bytes;
  }

  // ---- A lost majority. None of the promises above holds from one era to the next ----

  // Makes this replica the only voter, in a later era. All its log will be committed, and then
  // `command`. Refused if it is empty, leads, or has just heard from a leader.
  bool revive(Era later, std::string command, Instant now);
  // Whether the message is from a later era. `receive` ignores it, and the caller must discard this
  // replica: what it has committed may no longer be the group's history.
  bool is_outdated_by(const pb::RaftMessage& message) const;
  // Whether the leader lacks an entry that was committed here (raft/term_history.h). The caller
  // must set this replica aside, and not delete it.
  bool has_forked() const { return has_forked_; }

  // For when two rescues have forked (net/lineage.h). Messages of this era and earlier ones are
  // ignored from now on, and a replica of such an era does nothing until it is revived or outdated.
  // Era 0 halts nothing.
  void halt_through(Era last);
  bool is_halted() const { return is_halted(term()); }

  // ---- Status ----

  Role role() const;
  bool is_leader() const { return leading() != nullptr; }
  // Whether it leads, or asks for votes in its present term.
  bool leads_or_stands() const;
  Term term() const { return state_.term(); }
  Era era() const { return era_of(raw(term())); }
  // kNobody if none is known.
  PeerId leader() const;
  // Whether this replica leads, or has heard from a leader within the last lease.
  bool has_leader() const;
  // Whether this replica leads, or follows and has stored what was committed a moment ago.
  bool is_in_step(Instant now) const;
  // What this replica says as a witness (raft/term_digest.h). Zero unless it is a voter that has
  // recovered, and follows a leader.
  uint64_t term_digest() const;
  // The latest in the log. It has no voters while the replica is empty.
  const Membership& membership() const { return state_.log.membership(); }
  const Membership& committed_membership() const {
    return state_.log.membership_at(commit_index());
  }
  // The servers that must answer before this replica can recover. Empty if it only has to catch up.
  std::vector<PeerId> waiting_for() const;
  // Whether the replica cannot recover, because committed entries may be on no member's disk.
  bool may_lack_commits() const {
    return is_halted() || (recovering() && recovering()->recovery.may_lack_commits());
  }
  // Whether an assurance would count for this replica: see HardState::established.
  bool is_established() const { return state_.is_established(); }
  // Whether the synced writes hold all that this replica has promised, so that a start from just
  // those may be given Assurance::kRestartToken.
  bool deserves_token() const;
  Generation generation() const { return state_.generation(); }
  const Generations& generations() const { return state_.generations(); }
  // Whether the replica had recovered, and has since heard of a later process at its address. It
  // then stands by (raft/recovery.h), and waits for every member that is silent or is recovering
  // too.
  bool is_superseded() const { return recovering() && recovering()->recovery.stands_by(); }

 private:
  struct Recovering {
    Recovery recovery;
    // Replaced at each new term, and whenever a copy changes the log behind the leader's back.
    std::optional<Follower> follower;
  };
  struct OwedVote {
    PeerId candidate;
    uint64_t nonce;
  };
  struct OwedAnswer {
    PeerId asker;
    uint64_t nonce;
    // The member that passed the question on, if any.
    PeerId via;
    auto operator<=>(const OwedAnswer&) const = default;
  };

  bool is_halted(Term of) const;
  void advance_to(Instant now);
  void wake() { deadline_ = state_.now; }
  Leader* leading() { return std::get_if<Leader>(&role_); }
  const Leader* leading() const { return std::get_if<Leader>(&role_); }
  Recovering* recovering() { return std::get_if<Recovering>(&role_); }
  const Recovering* recovering() const { return std::get_if<Recovering>(&role_); }

  void observe_term(Term term);
  void become_follower();
  void become_candidate(Candidate::Reason reason);
  void begin_recovery(Assurance assurance);
  void finish_recovery(Follower follower);
  void recover_if_superseded();

  void receive_by_way_of(PeerId via, PeerId from, const pb::RaftMessage& message);
  void on_relayed(PeerId from, const pb::RaftMessage::Relayed& relayed);
  // Notes the generations that a message tells of. Returns whether to act on the rest of it.
  bool admit(PeerId via, PeerId from, const pb::RaftMessage& message);
  // Answers a sender that is not admitted. Returns false.
  bool turn_away(PeerId via, PeerId from, const pb::RaftMessage& message);
  void on_append(PeerId from, Term term, const pb::RaftMessage::Append& append);
  void on_vote_request(PeerId from, Term term, const pb::RaftMessage::VoteRequest& request);
  void on_pre_vote(PeerId from, const pb::RaftMessage::VoteRequest& request, bool is_worthy);
  bool knows_of_removal(PeerId candidate, const pb::RaftMessage::VoteRequest& request) const;
  void on_vote_reply(PeerId from, Term term, const pb::RaftMessage::VoteReply& reply);
  void on_question(PeerId via, PeerId from, const pb::RaftMessage::Question& question);
  void owe_answer(PeerId via, PeerId to, const pb::RaftMessage::Question& question);
  void send_owed_answers();
  void send_answer(const OwedAnswer& owed);
  void on_copy_request(PeerId from, const pb::RaftMessage::CopyRequest& request);
  void on_copy(const pb::RaftMessage::Copy& copy);
  void on_forked(Term term, const pb::RaftMessage::Forked& forked);
  void send_vote(PeerId to, uint64_t nonce, bool granted);
  void send_owed_vote();

  // Each returns when to run again, or nothing if the role has changed.
  std::optional<Instant> run(Recovering& role);
  std::optional<Instant> run(Follower& follower);
  std::optional<Instant> run(Candidate& candidate);
  std::optional<Instant> run(Leader& leader);

  State state_;
  Hint hint_;
  std::variant<Follower, Recovering, Candidate, Leader> role_;
  // A vote that has been granted, and is sent once it is on the disk.
  std::optional<OwedVote> owed_vote_;
  // Answers to questions, which are sent once the askers' generations are on the disk.
  std::set<OwedAnswer> owed_answers_;
  // Since when answers have been waiting for the disk.
  std::optional<Instant> answers_held_since_;
  // An answer has told of hard state that is not on the disk yet.
  bool has_answered_from_memory_ = false;
  bool has_forked_ = false;
  Instant deadline_;
};

}  // namespace roamtree::raft

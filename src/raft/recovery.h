// Recovery: how a replica that has just started earns back the right to vote and to count towards
// a quorum. This header tells the whole protocol, and names the file that holds each part.
//
// Raft assumes that a server never forgets a vote or an entry that it has acknowledged. But a disk
// may be *old* (restored from a backup, or cut short by damage) or *empty* (new or wiped), and an
// old disk looks just like a current one. So no start trusts its disk. A *recovering* replica takes
// appends like any follower, but it does not vote, and its replies say that they do not count.
//
// The rules hold for any size of group, through one number. A committed entry has at least
// Membership::fewest_copies: two in a group of three or four voters, and three in one of five or
// six. Fewer disks than that may be old or empty at a time.
//
// ---- The steps ----
//
// 1. The replica takes a new *generation*, a number above that of every earlier process that it
//    knows of, and syncs it. Every message names its sender's generation, and a process is ignored
//    once it is *superseded* by a later one at the same address (generations.h, Raft::admit).
//
// 2. The first round of questions, or *survey* (survey.h), fences off the earlier processes at this
//    address, which may still be running. A member answers only once it has the asker's generation
//    on its disk (Raft::send_owed_answers). A leader also forgets all that the earlier processes
//    acknowledged (progress.h). After this round, nothing more can be committed on their word. One
//    member whose disk has stalled may answer from memory (Survey::has_answered).
//
// 3. The second round finds a *target*: the end of the most up-to-date log among the answers, which
//    holds every entry that the earlier processes helped to commit. The first round's answers would
//    not do, since an entry may have been committed between two of them. The best log may have been
//    unsynced, and vanish, so surveys are repeated, and reaching any one target is enough.
//
// 4. The replica catches up. A leader brings its log up to date as it would any follower's. Without
//    a leader, the replica copies from the member with the best log (Recovery::request_copy).
//
// 5. Once its disk has reached the target, the replica is *established* (HardState, in types.h) and
//    becomes a follower. It treats its vote in the latest term that it was told of as spent, and
//    for one lease it helps elect nobody, since an earlier process may have voted or backed a
//    lease.
//
// ---- Who must answer (Survey::missing) ----
//
// A voter needs an answer from every other voter, and from any member that is joining or leaving
// (membership.h). A majority is not enough: any one of them may hold the only other copy of an
// entry, or be a candidate that is counting on a forgotten vote. A learner needs only a majority.
//
// So a dead voter would block the recovery of all the others. To prevent that, the leader *demotes*
// a silent voter to a learner, and promotes it again when it is back (leader.h). Demotion never
// leaves fewer than two voters, and in a group of two, every commit is on both disks. But if
// both voters restart together they ask all hinted servers, of which a rescue may have revived one.
// A question that goes unanswered is also sent by way of the other members.
//
// ---- Empty disks ----
//
// The log of a replica that is not established may name members that left long ago, or none. Such a
// replica also asks the servers in its Hint, and its own answers *refer* askers to those servers.
// If all the hinted servers are empty and agree on the list, they may found the group.
//
// ---- A group never goes back in silence (Survey::may_lack_commits) ----
//
// If as many voters are not established as an entry has copies, no other may have it. No survey
// ends then, and the group stops until one of those disks is back, or the operator rescues it. The
// exception is a replica that replaces a damaged one: it knows how far the lost log reached
// (Start::lost_log_end), and has lost nothing if the best log reaches as far. A lone voter, which a
// rescue leaves, is a quorum by itself, so after a restart it stops likewise.
//
// Some old disks can be recognised. Between its two surveys a replica *claims* its address, on its
// own disk and then on those of the members that it asks. A disk that knows only an earlier claim
// has missed a process that may have counted, and is not established. Generations would not do for
// this: a server that starts without its volume takes one too, and the volume is then not old.
//
// If a majority's disks are old and none is recognised, the group does go back. term_history.h
// tells how a replica with the forgotten history is then kept out of it.
//
// ---- A disk that is vouched for (Assurance) ----
//
// A replica whose disk is current has forgotten nothing, and could do without any answer. But the
// word for that may be wrong, the machine may have been replaced, or the group rescued. So it takes
// the same steps as any other, and the word only stands in for members that stay silent: a survey
// may end once a quorum of the voters has answered, and the others have had `trust_after` to do so.
// A later claim in any answer voids the word.
//
// The operator's word needs no more. A restart token (replica/restart_token.h) says nothing of
// replacements or rescues, so with it the rest of the quorum must be *witnesses*: voters that have
// recovered, of which there must be one at least. A replacement would have made its claim at one of
// them, and a rescue leaves no such quorum in the old era.
//
// ---- A superseded process ----
//
// A replica that had recovered, and then learns that it is superseded, knows that its disk is old.
// It first *stands by*: it answers nobody, and leaves the address to the later process, until the
// members that it needs have answered and none of them is recovering. A recovering member may have
// lost its disk, and be waiting for the only other copy of an entry, which the later process holds.
// The replica then starts again from step 1. It need not wait for a recovering member that has a
// restart token, nor for any if the later process never claimed the address.
//
// ---- Invariants ----
//
//  - A recovering replica casts no vote, and counts towards no commit and no lease.
//  - A process sends nothing until its generation is durable, and the generation that a replica
//    knows for an address never falls.
//  - A replica finishes recovering only when its disk holds every entry that an earlier process at
//    its address helped to commit.
//  - A copy replaces entries only with those of a more up-to-date log.
//
// So committed entries survive any crashes, and one disk at a time that is old or empty; or two,
// once five voters all know that they vote. The price is availability: when a server that must
// answer is silent, the replica waits, and says for whom.
//
// journal/old-disks.md, journal/twins.md, journal/demotion.md and journal/five-replicas.md give the
// arguments, and tools/model checks a model of the protocol.
#pragma once

#include <optional>
#include <vector>

#include "raft/survey.h"

namespace roamtree::raft {

// What the caller knows of the group from outside it.
struct Hint {
  // The servers that should hold a replica, this one included. They are asked as well as the
  // members that the log names, who may all be gone. An empty replica has nobody else to ask.
  std::vector<PeerId> members;
  // If all of `members` are empty and were given the same list, they become the first voters.
  bool may_found = false;
};

// What says that a replica's disk holds all that its last process acknowledged. It counts only
// while the replica is established.
enum class Assurance { kNone, kRestartToken, kOperator };

// Runs steps 2 to 4 for one start of one replica. Raft owns it while the replica is recovering.
class Recovery {
 public:
  // The replica stands by if it is already superseded. `hint` must outlive the Recovery, and may
  // change.
  Recovery(State& state, const Hint& hint, Assurance assurance);

  void receive(PeerId from, const pb::RaftMessage& answer);
  // Returns whether the log may have changed.
  bool receive(const pb::RaftMessage::Copy& copy);
  // The member with the best log lacks an entry that was committed here (raft/term_history.h).
  void note_forked_source() { is_source_forked_ = true; }
  void poll(bool hears_leader);
  Instant deadline() const { return repeat_at_; }

  bool is_done() const;
  bool stands_by() const { return stands_by_; }
  Assurance assurance() const { return state_.is_established() ? assurance_ : Assurance::kNone; }
  // Whether the replica must take a new generation, and recover from the beginning.
  bool must_start_over() const;
  // Whether all have answered, and committed entries may be on none of their disks.
  bool may_lack_commits() const;
  // The servers that have yet to answer the present survey, and without which it cannot end.
  std::vector<PeerId> waiting_for() const;
  // The servers that others should ask instead of relying on this replica's answer.
  std::vector<PeerId> referrals() const;
  bool may_answer() const { return !stands_by_ && !has_no_trusted_membership(); }

 private:
  // The replica can neither rely on its own log nor say whom to ask instead.
  bool has_no_trusted_membership() const {
    return !state_.is_established() && hint_.members.empty();
  }
  bool has_heard_enough(const Survey& survey) const;
  bool is_in_doubt() const;
  bool may_conclude();
  bool assurance_covers_the_silent() const;
  bool later_process_is_harmless() const;
  bool has_caught_up() const;
  void stand_by();
  void ask_round_cut_links();
  void begin_survey();
  void conclude_survey();
  void choose_source();
  void found_group();
  void request_copy(LogPosition from);

  State& state_;
  const Hint& hint_;
  const Assurance assurance_;
  const bool stands_by_;

  Survey survey_;
  Instant survey_began_;
  bool survey_concluded_ = false;
  Instant repeat_at_;
  // Since when the assurance has covered whoever is silent in this survey.
  std::optional<Instant> covered_since_;
  // Who answered the last survey, if it ended on the assurance. No others are waited for again.
  std::optional<std::vector<PeerId>> last_heard_;
  // The first survey is complete.
  bool has_fenced_predecessors_ = false;
  // The lowest target of any survey so far. Otherwise the replica would never catch up with a busy
  // group.
  std::optional<LogPosition> target_;

  // The member to copy from, if any. One request is outstanding at a time.
  PeerId source_ = kNobody;
  bool is_source_forked_ = false;
  std::optional<uint64_t> copy_nonce_;
  Instant copy_again_at_;
};

}  // namespace roamtree::raft

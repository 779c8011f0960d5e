// Brings a replica that has just started to the point where it may vote and count again.
//
// The first complete survey only fences off the earlier processes at this address: whoever answers
// has this one's generation on its disk, and if it leads, has forgotten what they acknowledged.
// After it, nothing more can be committed on their word, even if they are still running. So each
// later survey yields a target: a log that holds all that they helped to commit. Any one target
// will do, and surveys go on until one is reached, because the best log may have been unsynced, and
// vanish.
//
// A leader brings the log up to date as it would any follower's. Without one, the replica copies
// from whoever has the best log.
//
// A replica that had recovered, and then learns that it is superseded, knows that its disk is old.
// It first *stands by*: it answers nobody, and leaves the address to the later process, until the
// members that it needs have answered and none of them is recovering. One that is may have lost its
// disk, and be waiting for the only other copy of an entry, which that later process holds.
#pragma once

#include <optional>
#include <vector>

#include "raft/survey.h"

namespace roamtree::raft {

// What the caller knows of the group from outside it.
struct Hint {
  // Who should hold a replica, this one included. They are asked as well as the members that the
  // log names, who may all be gone. An empty replica has nobody else to ask.
  std::vector<PeerId> members;
  // If all of `members` are empty and were given the same list, they become the first voters.
  bool may_found = false;
};

class Recovery {
 public:
  // Stands by if the replica is superseded. `hint` must outlive this, and may change.
  Recovery(State& state, const Hint& hint);

  void receive(PeerId from, Generation generation, const pb::RaftMessage::Answer& answer);
  // Returns whether the log may have changed.
  bool receive(const pb::RaftMessage::Copy& copy);
  void poll(bool hears_leader);
  Instant deadline() const { return repeat_at_; }

  bool is_done() const;
  bool stands_by() const { return stands_by_; }
  // The replica must take a new generation, and recover from the beginning.
  bool must_start_over() const;
  std::vector<PeerId> waiting_for() const;
  // Whom others should ask instead of relying on this replica's answer.
  std::vector<PeerId> referrals() const;
  bool may_answer() const { return !stands_by_ && !is_adrift(); }

 private:
  // It can neither vouch for its own log nor say whom to ask instead.
  bool is_adrift() const { return !state_.is_established() && hint_.members.empty(); }
  bool has_heard_enough() const;
  bool has_caught_up() const;
  void stand_by();
  void begin_survey();
  void conclude_survey();
  void found_group();
  void request_copy(LogPosition from);

  State& state_;
  const Hint& hint_;
  const bool stands_by_;

  Survey survey_;
  Instant survey_began_;
  bool survey_concluded_ = false;
  Instant repeat_at_;
  bool forgotten_by_all_ = false;
  // The lowest so far, or a busy group would never be caught up with.
  std::optional<LogPosition> target_;

  // Whom to copy from, if anybody. One request is out at a time.
  PeerId source_ = kNobody;
  std::optional<uint64_t> copy_nonce_;
  Instant copy_again_at_;
};

}  // namespace roamtree::raft

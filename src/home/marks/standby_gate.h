// Keeps other writes out of a standby whose feeder went by the rules of feature level 6
// (backup/restore_jobs.h). Stored data may hold one.
//
// Such a feeder raises a group's feeders' fence (group/restore_fences.h), but it tells the group
// neither which keys are the standby's nor when a takeover has ended that. Only group 0 knows. So a
// home that finds such a fence asks group 0, in a confirmed read, before it logs a write without a
// fence:
//
//  - If there is no such standby, the home logs that, and no later home asks about this fence.
//  - Otherwise writes to other keys go on. One to the standby's keys waits for an answer to a
//    question that was sent after it came, so a takeover counts at once. Then it is refused.
#pragma once

#include "home/leadership.h"
#include "home/move/move_channel.h"

namespace roamtree::home {

class StandbyGate {
 public:
  using Ticket = raft::ReadTicket;

  StandbyGate(Leadership& leadership, MoveChannel& channel)
      : leadership_(leadership), channel_(channel) {}

  // Whether, by the last answer, the write may be to a standby's keys. It must then take a ticket,
  // and wait until that has been cleared.
  bool may_exclude(const pb::Continuation& write) const;
  // Whether it is, for a write that has been cleared.
  bool excludes(const pb::Continuation& write) const { return has_answer() && may_exclude(write); }
  Ticket take_ticket() { return wanted_ = asked_ + 1ns; }
  Ticket cleared() const { return cleared_; }

  void receive(const pb::MarkMessage::StandbyAnswer& answer);
  Instant turn(Instant now);

 private:
  const group::RestoreFences& fences() const { return leadership_.group().fences(); }
  bool has_answer() const { return answered_fence_ == fences().feeders_fence(); }

  Leadership& leadership_;
  MoveChannel& channel_;

  Ticket wanted_{};
  Ticket asked_{};
  Ticket cleared_{};
  size_t repeats_ = 0;
  // The last answer: the fence that it was about, and the standby's keys.
  uint64_t answered_fence_ = 0;
  KeyRanges keys_;
};

}  // namespace roamtree::home

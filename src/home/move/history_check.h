// Finds out whether a group has gone back to before one of its moves, as it has if all its disks
// were restored from copies that are older than another group's. It then holds keys that it gave
// away, and would use the number of that move again.
//
// Nothing on the group's own disks shows this. But a target keeps the number of the last move from
// each source, and tells it in every answer. If that number is beyond the last that this group
// sent, the home logs `ForgottenMove`, and the group stops until a rescue has settled who owns
// what.
//
// A group that went back has only new processes. So a server that leads a group asks every other
// group, until each has answered it once. The group serves meanwhile, since a group that is down
// must not stop the others.
#pragma once

#include "home/leadership.h"
#include "home/move/move_channel.h"

namespace roamtree::home {

class HistoryCheck {
 public:
  HistoryCheck(Leadership& leadership, MoveChannel& move_channel)
      : leadership_(leadership), move_channel_(move_channel) {}

  // Returns false if the message answers a move that this group has forgotten.
  bool receive(const pb::MoveMessage& message);
  Instant turn(Instant now);

 private:
  bool is_possible() const;

  Leadership& leadership_;
  MoveChannel& move_channel_;

  size_t rounds_ = 0;
  Instant ask_at_{};
};

}  // namespace roamtree::home

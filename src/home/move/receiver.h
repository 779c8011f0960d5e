// Answers other groups' movers (home/move/mover.h): as a move's target, and as the top branch's
// home. Every answer that matters is logged before it is given.
#pragma once

#include <map>

#include "balance/load.h"
#include "home/leadership.h"
#include "home/move/move_channel.h"

namespace roamtree::home {

class Receiver {
 public:
  Receiver(Leadership& leadership, MoveChannel& move_channel, balance::Load& load,
           const Clock& clock, Duration most_time_apart, Duration catching_up)
      : leadership_(leadership),
        move_channel_(move_channel),
        load_(load),
        clock_(clock),
        most_time_apart_(most_time_apart),
        catching_up_(catching_up) {}

  // May take bytes out of the message.
  void receive(PeerId from, pb::MoveMessage& message);
  void turn();

 private:
  struct Adoption {
    ReturnPath path;
    uint64_t number = 0;
  };
  struct Recording {
    ReturnPath path;
    pb::Route route;
  };

  bool agrees_to(const pb::Burden& burden);
  bool is_ahead_of(uint64_t source_ms) const;
  void consider(const ReturnPath& path, pb::Slice& slice);
  void record(const ReturnPath& path, const pb::Route& route);
  pb::MoveMessage& answer(const ReturnPath& path);

  Leadership& leadership_;
  MoveChannel& move_channel_;
  balance::Load& load_;
  const Clock& clock_;
  const Duration most_time_apart_;
  const Duration catching_up_;

  // Proposed and not yet answered: by source, and by index in the log.
  std::map<GroupId, Adoption> adoptions_;
  std::map<replica::LogIndex, Recording> recordings_;
};

}  // namespace roamtree::home

// The answering side of a move, whose whole story is in home/move/mover.h.
//
// As a move's target, a home agrees to a slice (step 1) and adopts it (step 3). As the home of
// group 0, it records the new route (step 4). The last two are answered only once they have been
// applied.
#pragma once

#include <map>

#include "balance/load_meter.h"
#include "home/leadership.h"
#include "home/move/move_channel.h"
#include "home/move/mover.h"

namespace roamtree::home {

class Receiver {
 public:
  Receiver(Leadership& leadership, MoveChannel& move_channel, const Mover& mover,
           balance::LoadMeter& meter, Random& random)
      : leadership_(leadership),
        move_channel_(move_channel),
        mover_(mover),
        meter_(meter),
        random_(random) {}

  // May take bytes out of the message.
  void receive(PeerId from, pb::MoveMessage& message);
  void turn();

 private:
  struct Adoption {
    ReturnPath path;
    uint64_t number = 0;
  };
  // An offer of holds waits until a majority has told the time (home/time/member_clocks.h).
  struct Offer {
    ReturnPath path;
    pb::Slice slice;
    pb::PresentTime present;
    raft::ReadTicket ticket;
  };
  struct Recording {
    ReturnPath path;
    pb::Route route;
  };

  bool agrees_to(const pb::Burden& burden);
  bool commits_on_one_disk() const;
  void receive_offer(const ReturnPath& path, pb::MoveMessage& message);
  bool is_new(const ReturnPath& path, uint64_t number);
  bool adopt_holds(Offer& offer);
  void adopt(const ReturnPath& path, pb::Slice& slice, bool refuses);
  void record(const ReturnPath& path, const pb::Route& route);
  void tell_fate(const ReturnPath& path, const pb::MoveFate& move);
  pb::MoveMessage& answer(const ReturnPath& path);

  Leadership& leadership_;
  MoveChannel& move_channel_;
  const Mover& mover_;
  balance::LoadMeter& meter_;
  Random& random_;

  // By source.
  std::map<GroupId, Offer> offers_;
  // Entries that are proposed and not yet answered: adoptions by source, and routes by log index.
  std::map<GroupId, Adoption> adoptions_;
  std::map<replica::LogIndex, Recording> recordings_;
};

}  // namespace roamtree::home

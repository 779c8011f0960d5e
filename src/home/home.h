// A group's home: what its leader does, for one term, with the continuations that reach it.
//
// While the leader's lease is live and the key is its own, it gives each to the Reader, the Writer
// or the Copies. Whatever cannot go on yet waits here for a while, and is then turned away.
#pragma once

#include <vector>

#include "home/balancer.h"
#include "home/chores.h"
#include "home/copies.h"
#include "home/load_spreader.h"
#include "home/mover.h"
#include "home/reader.h"
#include "home/reaper.h"
#include "home/receiver.h"
#include "home/seat.h"
#include "home/waiting_room.h"
#include "home/writer.h"

namespace roamtree::home {

class Home {
 public:
  Home(Context& context, replica::Replica& replica, const Group& group);

  bool is_in_office() const { return seat_.is_held(); }
  void take(pb::Continuation& continuation);
  void receive(PeerId from, pb::MoveMessage& message);
  void applied(replica::LogIndex index, replica::Term term, Ruling& ruling);
  Instant turn();
  // Tells the callers of logged writes that their outcome is open, and returns whatever else waits.
  std::vector<pb::Continuation> resign();

  // Recalls the leases on its leaves, and returns whether they have all ended.
  bool prepare_to_hand_over();
  // Logs that the group's time goes back to its members' clocks, if it is ahead of them.
  void reset_time();
  std::chrono::milliseconds time_ahead() const { return seat_.time_ahead(); }

  GroupId id() const { return seat_.group.id(); }
  const Holdings& holdings() const { return seat_.group.holdings(); }
  Leases& leases() { return seat_.leases; }
  Mover& mover() { return mover_; }
  const Mover& mover() const { return mover_; }
  Heat& heat() { return seat_.heat; }

 private:
  // False if the continuation must wait.
  bool run(pb::Continuation& continuation);
  bool refuses_for_want_of_room(const pb::Continuation& read);
  void back_up(pb::Continuation& continuation, Instant now);
  bool is_quiet(const KeyRange& range) const;
  Instant release_held(Instant now);
  Instant retry_waiting();

  Seat seat_;
  Reaper reaper_{seat_};
  Copies copies_{seat_, reaper_};
  Reader reader_{seat_, copies_, reaper_};
  Mover mover_{seat_};
  Receiver receiver_{seat_};
  Balancer balancer_{seat_, mover_};
  LoadSpreader spreader_{seat_, mover_};

  WaitingRoom waiting_{seat_.context, &seat_.replica};
  // Those that wait for a move are thousands, so they are looked at only when it has got on.
  WaitingRoom held_{seat_.context, &seat_.replica};
  Instant held_due_ = kNever;
  Writer writer_{seat_, copies_, reaper_, spreader_, waiting_};
  Chores chores_{seat_};
};

}  // namespace roamtree::home

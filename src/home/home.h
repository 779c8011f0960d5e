// A group's home: what its leader does, for one term, with the continuations that reach it.
//
// While the leader's lease is live and the key is its own, it gives each to the Reader, the Writer
// or the Copies. Whatever cannot go on yet waits here for a while, and is then rejected.
#pragma once

#include <vector>

#include "home/copies.h"
#include "home/expirer.h"
#include "home/leadership.h"
#include "home/maintenance.h"
#include "home/move/balancer.h"
#include "home/move/load_spreader.h"
#include "home/move/mover.h"
#include "home/move/receiver.h"
#include "home/reader.h"
#include "home/wait_queue.h"
#include "home/writer.h"

namespace roamtree::home {

class Home {
 public:
  Home(Context& context, replica::Replica& replica, const group::Group& group);

  bool is_in_office() const { return leadership_.is_held(); }
  void take(pb::Continuation& continuation);
  void receive(PeerId from, pb::MoveMessage& message);
  void applied(replica::LogIndex index, replica::Term term, group::ApplyResult& apply_result);
  Instant turn();
  // Tells the callers of logged writes that their outcome is open, and returns whatever else waits.
  std::vector<pb::Continuation> resign();

  // Recalls the leases on its leaves, and returns whether they have all ended.
  bool prepare_to_hand_over();
  // Logs that the group's time goes back to its members' clocks, if it is ahead of them.
  void reset_time();
  std::chrono::milliseconds time_ahead() const { return leadership_.time_ahead(); }

  GroupId id() const { return leadership_.group.id(); }
  const group::OwnedBranches& owned_branches() const { return leadership_.group.owned_branches(); }
  Leases& leases() { return leadership_.leases; }
  Mover& mover() { return mover_; }
  const Mover& mover() const { return mover_; }
  balance::Heat& heat() { return leadership_.heat; }

 private:
  // False if the continuation must wait.
  bool run(pb::Continuation& continuation);
  bool refuses_for_want_of_room(const pb::Continuation& read);
  void back_up(pb::Continuation& continuation, Instant now);
  bool is_quiet(const KeyRange& range) const;
  Instant release_held(Instant now);
  Instant retry_waiting();

  Leadership leadership_;
  Expirer expirer_{leadership_};
  Copies copies_{leadership_, expirer_};
  Reader reader_{leadership_, copies_, expirer_};
  Mover mover_{leadership_};
  Receiver receiver_{leadership_};
  Balancer balancer_{leadership_, mover_};
  LoadSpreader spreader_{leadership_, mover_};

  WaitQueue waiting_{leadership_.context, &leadership_.replica};
  // Those that wait for a move are thousands, so they are looked at only when it has got on.
  WaitQueue held_{leadership_.context, &leadership_.replica};
  Instant held_due_ = kNever;
  Writer writer_{leadership_, copies_, expirer_, spreader_, waiting_};
  Maintenance maintenance_{leadership_};
};

}  // namespace roamtree::home

// Decides whether a server's loop keeps its core through the pauses between its turns, yielding to
// any other thread, instead of sleeping. In a virtual machine an idle core is slow to wake, and a
// relayed call waits for four such pauses. See journal/cost-of-a-turn.md.
//
// That costs the rest of a core. So it is only for a busy loop in a cluster with a long gap, in a
// process that has other cores, and not while others keep the core once they are given it.
#pragma once

#include "base/network.h"

namespace roamtree::net {

class Spinner {
 public:
  // Ask before each pause. `pace` is how far apart the turns begin.
  bool should_spin(Instant now, const LoopTimes& times, Duration pace);

 private:
  bool is_worthwhile_ = false;
  Instant judged_at_{};
  LoopTimes judged_;
  Instant rests_until_{};
};

}  // namespace roamtree::net

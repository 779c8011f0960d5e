// How hard this server is working, and whether it should take on more.
//
// The share of its time that a server is busy says whether it is in trouble, but not by how much:
// a paced loop spends most of it on packets, and fits more into each as the load grows. So servers
// are compared by the work that their homes do.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "proto/move.pb.h"

namespace roamtree::balance {

struct Load {
  float busy = 0;
  // How long an arrival waits, on average, for the turn that is under way. It is the long turns
  // that count, so this shows a machine that stalls, however little it has to do.
  float lag_ms = 0;
  float work_per_s = 0;
  // Operations that it passes on, which are part of its work.
  float relayed_per_s = 0;
  // Agreed to lately, and perhaps not measured yet.
  float promised_per_s = 0;

  // For each packet that it receives. While this is small, being busy is the packets' doing.
  float work_per_packet = 0;
  // Callers should come through relays.
  bool crowded = false;
  // Until then it is busy with the backlog that came with a slice, which no further move would
  // help.
  Instant catching_up_until{};

  float expected_per_s() const { return work_per_s + promised_per_s; }

  // A hot spot is taken only if that leaves this server better off than its source is now, by a
  // margin that stops it from being handed back and forth.
  bool would_take(const pb::Burden& burden) const {
    if (burden.gathering()) return true;
    constexpr float kSpareBusy = 0.05F;
    // Behind relays, a surge's backlog keeps every carrier busy for a moment, and no move helps.
    constexpr float kMostBusyInCrowd = 0.75F;
    if (crowded && busy > kMostBusyInCrowd) return false;
    return busy <= burden.source_busy() + kSpareBusy &&
           expected_per_s() + 1.5F * burden.work_per_s() <= burden.source_work_per_s();
  }
};

}  // namespace roamtree::balance

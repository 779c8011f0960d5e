// Looks for one order of the accesses to several keys that respects real time and gives each what
// it needs: strict serializability. Like the search of one key, it is exact.
#pragma once

#include "check/joint.h"
#include "check/search.h"

namespace roamtree::check {

// Enough spare steps for a history of a simulated run, with its unknown outcomes.
inline constexpr uint64_t kQuickJointSearchSteps = 200'000;

// Gives up after a few steps for each access and `spare_steps` more.
SearchResult find_order(JointHistory history, uint64_t spare_steps);

// Limits that make a search quick, but may hide an order from it.
struct Guess {
  // Unknown writes pile up, and each could take effect anywhere. One is taken to be stale once so
  // many later accesses to one of its keys have ended.
  size_t stale_after = SIZE_MAX;
  // It may take very long to prove a move wrong. After so many dead ends it is taken to be.
  uint64_t dead_ends_per_move = UINT64_MAX;
  // Otherwise a stale write is still tried where it would give an access what that needs.
  bool stale_is_void = false;
  // Whether to change recent moves at random, rather than refute each in turn.
  bool is_local = false;
};

// False proves nothing.
bool has_likely_order(const History& calls, JointHistory history, Guess guess,
                      uint64_t spare_steps);

}  // namespace roamtree::check

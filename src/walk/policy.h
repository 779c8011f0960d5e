// Fetch or ship: the choice that a walker makes at each node whose home is another process.
// Clients, relays and homes all make it alike.
//
// The choice is a pure function of prices and recent history, and policy.cc has all of it.
// docs/policies.md explains it, and journal/mirrors.md says what else was tried.
#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include "roamtree/client.h"

namespace roamtree::walk {

inline constexpr std::array kPolicies = {Policy::kAdaptive, Policy::kFetch,  Policy::kShip,
                                         Policy::kRoute,    Policy::kStatic, Policy::kRepeat};

// What each kind of work costs the holder and the home together, in nanoseconds, weighted by how
// short of time each is (walk/prices.h).
struct Prices {
  // To ship a read, less what it costs to answer it from a mirror, waiting included.
  float read = 0;
  // To ask about one range, to bring one change to a mirror, and to fetch one leaf.
  float check = 0;
  float change = 0;
  float leaf = 0;
};

// What a mirror of one range needs for each of this holder's reads, going by the last few hundred.
// It is measured whether or not there is a mirror.
struct Upkeep {
  // The share of reads that find no other in their turn to share a check with.
  float checks = 1;
  // Everybody's changes to the range.
  float changes = 0;
};

// What the walker knows about one operation at one node. A write is put to the policy only in the
// top branch, because it has to reach its home anyway.
struct Access {
  bool in_top = false;

  // The rest are about the leaf that a read is heading for, and the range around it.
  bool holds_leaf = false;
  // For the repeat policy: the leaf was read twice between its last two changes.
  bool reads_repeat = false;
  bool has_room = true;
  size_t leaves_held = 0;
  // The leaves that the next check asks for already.
  size_t leaves_wanted = 0;
  // What a mirror has saved or would have saved, less the leaves that were bought with that.
  float savings = 0;
  // Null unless the home has offered a mirror, and enough reads have been seen since.
  const Prices* prices = nullptr;
};

enum class Move {
  // Send the continuation to the node's home, which carries on. A mirror of the leaf is given up.
  kShip,
  // Get a copy, or have the home confirm the copy that is held, and carry on here.
  kFetch,
};

struct Choice {
  Move move;
  // The reason, as `roamtree explain` prints it.
  std::string_view why;
};

// For each read.
inline float price_of_upkeep(const Prices& prices, const Upkeep& upkeep) {
  return upkeep.checks * prices.check + upkeep.changes * prices.change;
}
// Returns `access.savings` after one more read.
float savings_after_read(const Access& access, const Upkeep& upkeep);
Choice choose(Policy policy, const Access& access);

}  // namespace roamtree::walk

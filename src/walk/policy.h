// Fetch or ship: the choice that a walker makes at each node that is somewhere else.
// docs/policies.md says where each rule comes from.
#pragma once

#include <array>
#include <string_view>

#include "roamtree/client.h"

namespace roamtree::walk {

inline constexpr std::array kPolicies = {Policy::kAdaptive, Policy::kFetch,  Policy::kShip,
                                         Policy::kRoute,    Policy::kStatic, Policy::kRepeat};

enum class Move {
  // Send the continuation to the node's home, which carries on.
  kShip,
  // Get a copy, or have the one held checked, and carry on here.
  kFetch,
  // The same, and ask for a lease, so that the next reads need no message.
  kLease,
};

struct Access {
  bool in_top = false;
  bool is_write = false;
  // The rest are about the leaf that the operation is heading for.
  bool holds_copy = false;
  // All are zero unless the leaf's home has advised that a copy might pay.
  float own_reads_per_s = 0;
  float writes_per_s = 0;
  // This caller's reads of it in one round trip, which one check would answer together.
  float reads_per_check = 0;
};

// Where one move becomes cheaper than another. See journal/fetch-or-ship.md.
struct Thresholds {
  // Fewer say nothing of the next, and would not meet within one lease.
  float reads_per_s = 20;
  // Each write sends each holder a patch, which costs about as much as one shipped read,
  float reads_per_patch = 2;
  // or it ends each lease, which costs two.
  float reads_per_recall = 4;
  // At worst the leaf has changed at every check and comes whole, which costs about three.
  float reads_per_check = 4;
  // A copy is kept until its reads fall to this share of what it took to get it. So nothing flaps.
  float hysteresis = 0.5;
};

struct Choice {
  Move move;
  // For `roamtree explain`.
  std::string_view why;
};

Choice choose(Policy policy, const Access& access, const Thresholds& needed = {});

}  // namespace roamtree::walk

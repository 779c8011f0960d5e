// Fetch or ship: the choice that a walker makes at each node whose home is another process.
//
// The choice is a pure function of a few measured rates, and policy.cc has all of it. history.h
// gathers the rates, and docs/policies.md says where each rule comes from.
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
  // Get a copy, or have the home confirm the copy that is held, and carry on here.
  kFetch,
  // Like kFetch, and ask for a lease too, so that the next reads need no message.
  kLease,
};

// What the walker knows about one operation at one node.
struct Access {
  bool in_top = false;
  bool is_write = false;
  // The rest are about the leaf that the operation is heading for.
  bool holds_copy = false;
  // The three rates are zero unless the leaf's home has advised that a copy might pay.
  float own_reads_per_s = 0;
  float writes_per_s = 0;
  // This caller's reads of the leaf in one round trip, which one version check would answer
  // together.
  float reads_per_check = 0;
};

// Where one move becomes cheaper than another. See journal/fetch-or-ship.md.
struct Thresholds {
  // A lower rate does not predict the next read, and two such reads would not fall within one
  // lease.
  float reads_per_s = 20;
  // Each write sends a patch to each holder of a copy, which costs about as much as one shipped
  // read.
  float reads_per_patch = 2;
  // Under leases, each write recalls every lease instead, which costs about two shipped reads.
  float reads_per_recall = 4;
  // At worst the leaf has changed at every check and is sent whole, which costs about three shipped
  // reads.
  float reads_per_check = 4;
  // A copy is kept until its reads fall to this share of the rate that it took to fetch it, so that
  // the choice does not flap.
  float hysteresis = 0.5;
};

struct Choice {
  Move move;
  // The reason, as `roamtree explain` prints it.
  std::string_view why;
};

Choice choose(Policy policy, const Access& access, const Thresholds& needed = {});

}  // namespace roamtree::walk

// A home's recent reads and writes, for the leaves that see many. Its size is fixed: a cold leaf
// gives its place to the next that wants it.
#pragma once

#include <array>

#include "base/decaying_rate.h"
#include "base/ids.h"

namespace roamtree::home {

class LeafRates {
 public:
  struct Leaf {
    NodeId id = kNoNode;
    Instant first_seen;
    Rate reads;
    // When a rush of writes ends, this must fall fifty-fold before copies return.
    DecayingRate<100> writes;
    // Whose the last shipped read was.
    PeerId reader = kNobody;
  };

  // Null if a warmer leaf has its place.
  Leaf* find(NodeId id, Instant now) {
    // A group's IDs are consecutive, so neighbours do not collide.
    Leaf& leaf = leaves_[raw(id) % leaves_.size()];
    if (leaf.id == id) return &leaf;
    if (leaf.reads.recent(now) + leaf.writes.recent(now) >= kWarmAccesses) return nullptr;
    leaf = {.id = id, .first_seen = now};
    return &leaf;
  }

 private:
  static constexpr float kWarmAccesses = 3;

  std::array<Leaf, 2048> leaves_;
};

}  // namespace roamtree::home

// One number by which a third party can tell that a follower still follows a given leader
// (walk/witnesses.h).
//
// The leader computes it for each voter whose replies it counts, and that voter computes it for
// itself. The two agree only if the leader would count a reply that the voter sent now: the term is
// the same, the voter has lost nothing since the leader last heard it, and the voter knows of no
// later process at the leader's address (raft/generations.h).
#pragma once

#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include <array>

#include "raft/generations.h"
#include "raft/types.h"

namespace roamtree::raft {

// Never zero.
inline uint64_t term_digest(Term term, Generation of_leader, uint64_t incarnation_of_follower) {
  const std::array<uint64_t, 3> parts = {raw(term), raw(of_leader), incarnation_of_follower};
  return XXH3_64bits(&parts, sizeof parts) | 1;
}

// The voters that can confirm a leader. With the leader, any `needed` of them are a quorum.
struct Witnesses {
  struct Witness {
    PeerId id;
    uint64_t digest;
  };
  absl::InlinedVector<Witness, 4> all;
  size_t needed = 0;
};

}  // namespace roamtree::raft

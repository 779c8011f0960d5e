// Which rescues a server knows of, and what happens if two of them knew nothing of each other.
//
// Eras are ordered by their numbers (base/era.h), and a later one replaces every copy from an
// earlier one. That is right if the later rescue knew of the earlier. But two rescues may have no
// server in common, and then only clocks have ordered them, which may have been wrong. Each may
// have confirmed writes that the other lacks. This is a *fork*:
//
//  1. Before a rescue changes anything, it tells the servers its ID, and those of all the rescues
//     that any of them knows of. The servers whose copies it will use must have stored that.
//  2. A server states its *lineage* in every packet, and merges each that it receives into its own,
//     before it looks at the rest of the packet.
//  3. Two lineages have forked if each has a rescue that the other lacks, and one of those is
//     established. The merged lineage then *halts* all eras up to the latest of both, for good,
//     and remembers on which *side* its server was. If neither is established, the lower is
//     forgotten, so that a server which has seen it end still finds the fork.
//  4. A replica of a halted era does nothing, and is not discarded (raft::Raft::halt_through). No
//     server takes the directory of another halted era than its own.
//  5. The operator stops the servers of one side, and rescues the other, in an era above both.
//
// A server that has lost its identity has lost its lineage too. If its replicas are of an era that
// the others do not name, it makes up an ID for that rescue, which forks from theirs
// (Gossip::recover_lineage).
#pragma once

#include <cstdint>

#include "base/era.h"
#include "proto/cluster.pb.h"

namespace roamtree::net {

// A rescue's ID is its era's first number plus 32 random bits, since two may have the same era.
constexpr uint64_t rescue_id(Era era, uint32_t random_bits) { return first_of(era) + random_bits; }

// The latest era that the lineage has heard of, established or not.
Era latest_era(const pb::Lineage& lineage);
inline bool is_halted(Era era, const pb::Lineage& lineage) {
  return lineage.halted_era() != 0 && era <= Era{lineage.halted_era()};
}

// Whether the lineage has a rescue of this era, or may have had one that it no longer lists.
bool names_era(Era era, const pb::Lineage& lineage);
bool have_forked(const pb::Lineage& one, const pb::Lineage& other);
void merge(const pb::Lineage& theirs, pb::Lineage& own);
void add_rescue(uint64_t id, pb::Lineage& lineage);
bool knows_rescue(uint64_t id, const pb::Lineage& lineage);

}  // namespace roamtree::net

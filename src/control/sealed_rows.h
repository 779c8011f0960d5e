// Makes a node store of one sealed branch, which can be read as an orphan of its group.
#pragma once

#include <optional>

#include "replica/replica.h"

namespace roamtree::control {

// The store has the replica's present state, but no other branch and no retry records. Returns
// nothing if a node is not in memory yet.
std::optional<store::Changes> store_of_sealed_rows(replica::Replica& replica, const KeyRange& keys,
                                                   uint64_t cluster);

}  // namespace roamtree::control

// Makes replica sets few again, after repairs, drains or a change of size have scattered them.
//
// A *replica set* is the servers that some group has for members. With few sets a server has few
// peers, and few pairs of servers have a group in common that their failure would stop. A *swap*
// exchanges one member between two groups, so every server keeps as many replicas as it had.
//
// Sets are ranked by how many groups have them. A set gains a group by a chain of swaps among
// groups whose sets rank lower, and only if the whole chain is allowed. So each chain enlarges one
// set and shrinks none above it, and the swaps come to an end. A set can gain until one of its
// servers is in no lower set, which leaves disjoint teams wherever servers hold equally many. See
// journal/few-replica-sets.md.
#pragma once

#include <array>
#include <vector>

#include "balance/layout.h"

namespace roamtree::balance {

using Swap = std::array<Layout::Move, 2>;

// The next swaps, no two of which have a group or a receiving server in common. There are none
// until every group is at rest and of the directory's size. `layout` is that of `directory`.
std::vector<Swap> gather_replica_sets(pb::Directory& directory, const Layout& layout);

}  // namespace roamtree::balance

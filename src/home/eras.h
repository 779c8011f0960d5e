// How the copies that a rescue gave up are kept from answering.
//
// A rescue begins an era (base/era.h). The servers that it gave up may still run, with a majority
// of their old group, and nothing in that group tells them of the rescue. So the news travels by
// every other way:
//
//  1. A rescue freezes every group in its era before it settles any. So once one group has settled,
//     the era is *established*: whatever group is of an earlier one has been given up.
//  2. A server learns that from its own replicas, keeps it on its disk, and states it in every
//     packet. Whoever gets such a packet, client or server, knows it too (net::Transport::era).
//  3. A home of an earlier era than its server knows refuses every operation, and ignores moves.
//  4. A continuation states the latest era that its caller, or any server on its way, has known. A
//     home of an earlier era refuses it before it logs anything. A client's word counts for that
//     one continuation, so no client can stop a group for others.
//  5. A result states the era of its home, and a mirror keeps that of the check which confirmed it.
//     A client takes no result from an earlier era than it knows when the result arrives.
#pragma once

#include "base/era.h"
#include "group/group.h"

namespace roamtree::home {

// The latest era that the group has seen settled. A group that was founded since has that from the
// epochs of its branches, which are all of one era.
inline Era established_era(const group::Group& group) {
  const auto& branches = group.owned_branches().all();
  const Era of_branches = branches.empty() ? Era{} : era_of(branches.begin()->second.epoch);
  return group.rescue().frozen() ? of_branches : std::max(of_branches, Era{group.rescue().era()});
}

// The latest era that the group is known to be part of.
inline Era era_of_group(const group::Group& group) {
  return std::max(established_era(group), Era{group.rescue().era()});
}

// Whether keys with the first epoch have moved since they had the second. A rescue sets all epochs
// anew, so those of different eras say nothing of moves.
inline bool is_later_epoch(uint64_t epoch, uint64_t than) {
  return epoch > than && era_of(epoch) == era_of(than);
}

// Whether the group holds keys as they were before that era.
inline bool holds_keys_from_before(Era era, const group::Group& group) {
  return era != Era{} && !group.owned_branches().all().empty() && era_of_group(group) < era;
}

}  // namespace roamtree::home

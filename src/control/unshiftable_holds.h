// What keeps a group's holds through a jump ahead of the clocks, below the feature level at which
// it can shift them (kShiftedHolds).
//
// A group goes by the time of most of its voters, so those must go on ignoring the jump
// (guarded_clock.h) until the holds have ended or the upgrade is finished. A server that has no
// such holds follows the jump, so it must not become the voter that tips the balance.
#pragma once

#include <span>
#include <vector>

#include "base/clock.h"
#include "net/transport.h"
#include "replica/host.h"

namespace roamtree::control {

// Whether this server might end such holds by following a jump ahead. A group whose time has
// already reached the jump's target does not count: this server was then slow, or is the last.
bool may_have_unshiftable_holds(const replica::Host& host, const net::Transport& transport);

// The other members of the groups that the directory lists this server in, and of which it knows
// nothing yet, as after it has lost its disk. Empty once the cluster can shift holds.
std::vector<PeerId> fellows_yet_to_be_met(const replica::Host& host, const pb::Directory& directory,
                                          const net::Transport& transport);

// Whether any other voter of this server's groups is ignoring a jump ahead, or is ahead of it.
bool has_a_fellow_jumped(const replica::Host& host, const net::Transport& transport);

// Whether a vote for one of the `wanted` members would make a majority of the leader's group that
// has followed a jump, and so end its holds.
bool would_a_vote_end_holds(const replica::Replica& leader, std::span<const PeerId> wanted,
                            const net::Transport& transport);

}  // namespace roamtree::control

// Keeps a group's time while a program that knows no anchors may lead it: step 7 of
// group/group_time.h. Such a home goes by the members' *bare* steady clocks.
#pragma once

#include <span>

#include "home/votes.h"
#include "net/transport.h"
#include "replica/host.h"

namespace roamtree::home {

// How far the time would advance if all offsets became zero. There must be a majority of votes.
int64_t lead_of_bare_clocks(const Votes& votes);
// The most by which an older home's time can be ahead. It also counts the clocks that have no vote
// here, and those that are not heard.
int64_t most_lead_of_older_homes(size_t voters, const HeardMembers& heard, const Votes& votes);

// The anchors with which a group that has had only older homes begins. A member that has rebooted
// since it ran release 0.4.0 gets no vote by them, unless another has rebooted too.
pb::Timekeeping first_anchors(std::span<const PeerId> voters, const HeardMembers& heard);

// Lowers every offset that is above zero. An older home could date a hold before such a vote.
void keep_votes_behind_bare_clocks(pb::Timekeeping& timekeeping);

// An entry that older replicas store without reading it.
pb::Command entry_for_older_replicas(const pb::Timekeeping& timekeeping);

// Whether this server's clock began at a reboot, and could take an older home's time ahead.
bool may_mislead_older_homes(const replica::Host& replicas, const net::Transport& transport,
                             const SteadyTime& own);

}  // namespace roamtree::home

// Keeps a group's time while a program that knows no anchors may lead it: step 7 of
// group/group_time.h. Such a home goes by the members' *bare* steady clocks.
#pragma once

#include <span>

#include "home/time/votes.h"
#include "net/transport.h"
#include "replica/host.h"

namespace roamtree::home {

// By how much the time must be relabelled to catch up with an older home's. There must be a
// majority of votes.
int64_t lag_behind_older_homes(const Votes& votes, const pb::Timekeeping& timekeeping);
// After a small such relabelling, returns the votes that it took beyond their bare clocks to those.
void drop_overshoots(int64_t relabel_ms, pb::Timekeeping& timekeeping);
// Release 0.4.0 never says that it is synchronised, so a member that was anchored beside it lost a
// round trip. This gives that back, once most members do say so.
void make_up_round_trips(const Votes& votes, pb::Timekeeping& timekeeping);
// The most by which an older home's time can be ahead. It also counts the clocks that have no vote
// here, and those that are not heard.
int64_t most_lead_of_older_homes(size_t voters, const HeardMembers& heard, const Votes& votes);

// The anchors with which a group that has had only older homes begins. A member that has rebooted
// since it ran release 0.4.0 gets no vote by them, unless another has rebooted too, and a third has
// not. Its vote is then no later than that one's, since a reboot sets its clock by the wall clock.
pb::Timekeeping first_anchors(std::span<const PeerId> voters, const HeardMembers& heard);

// An entry that older replicas store without reading it. An older home could date a hold before a
// vote whose offset is above zero, so such offsets last only for this term and the next.
pb::Command entry_for_older_replicas(const pb::Timekeeping& timekeeping, replica::Term term);

// Whether this server's clock began at a reboot, and could take an older home's time ahead.
bool may_mislead_older_homes(const replica::Host& replicas, const net::Transport& transport,
                             const SteadyTime& own);

}  // namespace roamtree::home

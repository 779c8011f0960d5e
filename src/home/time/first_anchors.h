// Gives a time to a group whose stored data is from before anchors: step 7 of group/group_time.h.
#pragma once

#include <span>

#include "home/time/votes.h"

namespace roamtree::home {

// Such a group went by its members' bare steady clocks, so every offset begins as zero. A member
// that has rebooted since gets no vote, unless another has rebooted too, and a third has not. Its
// vote is then no later than that one's, since a reboot sets its clock by the wall clock.
pb::Timekeeping first_anchors(std::span<const PeerId> voters, const HeardMembers& heard);

}  // namespace roamtree::home

// A server's part in `roamtree rescue` (admin/rescue_task.cc). It keeps no state: each step is
// logged, counts once, and is asked for again until the answer shows that it was applied.
#pragma once

#include "group/group.h"
#include "proto/cluster.pb.h"
#include "replica/host.h"

namespace roamtree::control {

// What the group tells a rescue of itself.
pb::RescueAnswer rescue_answer_of(const group::Group& group, bool with_claims);
// Takes one step of a rescue. The answer is empty unless this server is the group's home.
// `now` is by most servers' clocks.
pb::RescueAnswer take_rescue_step(const pb::Rescue& step, replica::Host& host, WallTime now);
// Says which keys a group holds, likewise. Group 0 holds none, and gives its routes instead, each
// as a claim whose move leads to the owner.
pb::RescueAnswer tell_ownership(const pb::OwnershipQuery& query, replica::Host& host);

}  // namespace roamtree::control

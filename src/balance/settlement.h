// After a rescue has revived groups from copies that may be behind, a key may have two owners or
// none. Given what every group holds while no branch can move, this gives each key exactly one.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/key_ranges.h"
#include "proto/cluster.pb.h"
#include "routing/routes.h"

namespace roamtree::balance {

// Whether a branch is sealed for a group that has been retired. Only the routes that group 0 has
// recorded can tell what became of it.
bool needs_recorded_routes(const std::map<GroupId, pb::RescueAnswer>& frozen);

// Returns a settlement for each group in `frozen`, and one for group 0 with all the routes.
std::map<GroupId, pb::Settlement> settle(const std::map<GroupId, pb::RescueAnswer>& frozen,
                                         const routing::Routes& recorded);

// The keys of which a revived group gives up a copy that may be the newer one. Only epochs tell two
// copies apart if the keys last moved below feature level 8, and those can mislead.
KeyRanges doubtfully_settled(const std::map<GroupId, pb::RescueAnswer>& frozen,
                             const routing::Routes& recorded);

}  // namespace roamtree::balance

// Looks for one order of the accesses to several keys that respects real time and gives each what
// it needs: strict serializability. Like the search of one key, it is exact.
#pragma once

#include "check/joint.h"
#include "check/search.h"

namespace roamtree::check {

// Enough spare steps for a history of a simulated run, with its unknown outcomes.
inline constexpr uint64_t kQuickJointSearchSteps = 200'000;

// Gives up after a few steps for each access and `spare_steps` more.
SearchResult find_order(JointHistory history, uint64_t spare_steps);

// Unknown writes pile up, and each could take effect anywhere. This looks for an order in which few
// do so once `patience` later accesses to one of their keys have ended. False proves nothing.
bool has_likely_order(const History& calls, JointHistory history, size_t patience,
                      uint64_t spare_steps);

}  // namespace roamtree::check

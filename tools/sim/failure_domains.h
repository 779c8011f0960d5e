// Checks that no machine holds a quorum of a group, nor a zone if the cluster has three. It could
// otherwise confirm a write alone, and lose it, and the group could not outlive it.
#pragma once

#include <string>

#include "sim/cluster.h"

namespace roamtree::sim {

// Looks at the latest membership of each group that `server` leads, committed or not. Returns what
// is wrong, or "". The lone voter that a rescue leaves is not reported.
std::string find_quorum_in_one_domain(SimulatedServer& server, Cluster& cluster);

}  // namespace roamtree::sim

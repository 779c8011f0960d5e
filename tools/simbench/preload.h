// Gives a simulated cluster the keys that a workload expects.
//
// A real index is so large that an event lies whole in one group, until its load has it cut. An
// index that a simulation has time for would be spread so thinly that no range was ever hot. So it
// is laid out by hand, in whole events, and the planner is told to leave the groups' sizes alone.
#pragma once

#include "sim/cluster.h"
#include "traffic/workload.h"

namespace roamtree::sim {

// The fewest keys that give each server the same number of events, and leave some events cold.
uint64_t few_keys(const traffic::WorkloadSettings& workload, size_t servers);
void leave_data_in_place(server::ServerSettings& settings);
// Founds the cluster, and deals the keys out among its servers.
void preload(Cluster& cluster, const traffic::WorkloadSettings& workload);

}  // namespace roamtree::sim

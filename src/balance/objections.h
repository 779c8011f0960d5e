// Why the planner refuses an operator's request. Each function tries the request on a copy of the
// directory, and returns a sentence for the operator, or "" if the request can be carried out.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "balance/layout.h"

namespace roamtree::balance {

// What the cluster has to place replicas on.
struct Resources {
  size_t groups_per_server = 0;
  // These servers are listed, but will take no replica.
  std::set<PeerId> dead;
  Capacities capacities;
  DiskReports disks;
};

// A drain must leave enough machines, room for the servers' replicas, and room to repair the loss
// of one more server in each of their zones.
std::string objection_to_drain(const std::vector<std::string>& addresses, pb::Directory directory,
                               const Resources& resources);
std::string objection_to_replicas(int replicas, pb::Directory directory,
                                  const Resources& resources);

}  // namespace roamtree::balance

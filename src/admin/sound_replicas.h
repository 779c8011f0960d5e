// Judges which replicas of a group are sound (base/soundness.h), from their servers' reports. The
// leader knows best who votes and keeps up, and each replica knows the state of its own disk.
#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace roamtree::admin {

using ReplicaReports = std::map<PeerId, const pb::ReplicaReport*>;

// A replica without a report is not sound, and none is unless `leader` serves.
std::set<PeerId> sound_replicas(const pb::ReplicaReport& leader, const ReplicaReports& reports);

// Whether `replicas`, less any on `server`, are most of a group that has, or should have, `size`.
bool are_majority_without(PeerId server, const std::set<PeerId>& replicas, size_t size);

}  // namespace roamtree::admin

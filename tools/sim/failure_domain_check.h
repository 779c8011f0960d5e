// Checks that no machine holds a quorum of a group, nor a zone if the cluster has three. It could
// otherwise confirm a write alone, and lose it.
#pragma once

#include <string>

#include "sim/cluster.h"

namespace roamtree::sim {

class FailureDomainCheck {
 public:
  explicit FailureDomainCheck(Cluster& cluster) : cluster_(cluster) {}

  // Looks at the latest membership of each group that `server` leads, committed or not. The lone
  // voter that a rescue leaves is not reported.
  void look_at(SimulatedServer& server);
  // The first thing that was wrong, or "".
  const std::string& finding() const { return finding_; }

 private:
  void note_zones(const pb::Directory& directory);

  Cluster& cluster_;
  uint64_t directory_version_ = 0;
  // Once a directory has had fewer than three zones to choose from, replicas may share one.
  bool zones_count_ = true;
  bool has_had_five_ = false;
  std::string finding_;
};

}  // namespace roamtree::sim

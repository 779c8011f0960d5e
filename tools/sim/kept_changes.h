// Whether the servers still have every change since a watch began, as seen from outside. If they
// have, restarts, snapshots and changes of members are no excuse for ending its token.
#pragma once

#include <cstdint>
#include <map>

#include "sim/cluster.h"

namespace roamtree::sim {

class KeptChanges {
 public:
  // Call it before the watch's first call.
  void begin(Cluster& cluster);
  // Call it with each token, so that a group is remembered though it retires.
  void note_groups(Cluster& cluster);
  // Whether each group has a running replica whose stream goes from that beginning to the end.
  bool are_all_there(Cluster& cluster);

 private:
  std::map<GroupId, uint64_t> beginnings_;
};

}  // namespace roamtree::sim

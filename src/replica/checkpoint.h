// What a checkpoint holds besides its nodes (docs/formats/replica.md).
#pragma once

#include <optional>
#include <string>

#include "base/features.h"
#include "raft/effects.h"
#include "replica/group_log.h"
#include "replica/pager.h"
#include "store/node_store.h"

namespace roamtree::replica {

// A default-constructed Checkpoint is that of a new, empty replica.
struct Checkpoint {
  // Returns kDamaged if the blob is malformed, and kFatal if it is in a newer format.
  static store::Result<Checkpoint> parse(const store::Checkpoint& stored);
  // Returns kDamaged if the checkpoint is known to belong to another cluster or group.
  store::Status check_owner(uint64_t own_cluster, GroupId own_group) const;
  // Returns kDamaged if the store names no cluster, and the log was written beside another.
  store::Status check_fits(const ReplayedLog& log) const;
  std::string blob(FeatureLevel level = kFirstFeatureLevel) const;

  raft::SnapshotInfo raft;
  NodeTotals node_totals;
  std::string machine;
  // The checkpoint's owner. Older programs wrote neither field, and then only the nodes' IDs tell
  // the group.
  uint64_t cluster = 0;
  std::optional<GroupId> group;
  // The size of the nodes, which is known only once the checkpoint is in the store.
  uint64_t stored_bytes = 0;
};

}  // namespace roamtree::replica

// What a checkpoint holds besides its nodes (docs/formats/replica.md).
#pragma once

#include <optional>
#include <string>

#include "base/features.h"
#include "raft/effects.h"
#include "replica/pager.h"
#include "store/node_store.h"

namespace roamtree::replica {

// The default is a new replica's.
struct Checkpoint {
  // kDamaged if the blob makes no sense, and kFatal if its format is newer.
  static store::Result<Checkpoint> parse(const store::Checkpoint& stored);
  // kDamaged if it is known to belong to any other cluster or group than these.
  store::Status check_owner(uint64_t own_cluster, GroupId own_group) const;
  std::string blob(FeatureLevel level = kFirstFeatureLevel) const;

  raft::SnapshotInfo raft;
  NodeTotals node_totals;
  std::string machine;
  // Whose it is. An older program wrote neither, and then only its nodes' IDs tell the group.
  uint64_t cluster = 0;
  std::optional<GroupId> group;
  // Known only once it is in the store.
  uint64_t stored_bytes = 0;
};

}  // namespace roamtree::replica

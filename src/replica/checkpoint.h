// What a checkpoint holds besides its nodes (docs/formats/replica.md).
#pragma once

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
  std::string blob(FeatureLevel level = kFirstFeatureLevel) const;

  raft::SnapshotInfo raft;
  Census census;
  std::string machine;
  // Known only once it is in the store.
  uint64_t stored_bytes = 0;
};

}  // namespace roamtree::replica

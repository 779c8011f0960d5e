// The leaves of a checkpoint whose record is lost, for other copies to fill their holes from.
//
// Nothing says which entries that checkpoint had applied, so no log can be replayed on it. But each
// leaf states its own keys, and versions are drawn in order. If some node has the last version that
// another copy's checkpoint had drawn, or a later one, this checkpoint is no earlier than that. Its
// leaves with versions from before then are exactly what the other copy had. Any leaf is still
// better than none, as rows that are named as stale.
//
// There is no digest to check, so a write that the disk has dropped shows only if the checkpoint
// before has a later version of that leaf. Such a leaf is left out.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/key_ranges.h"
#include "proto/salvage.pb.h"
#include "store/quarantine.h"

namespace roamtree::control {

// Every method but `keys` and `last_version` blocks.
class UnrecordedLeaves {
 public:
  explicit UnrecordedLeaves(const store::DamagedStore& store);

  // The keys that have a sound leaf.
  const KeyRanges& keys() const { return keys_; }
  // The highest of any sound node.
  uint64_t last_version() const { return last_version_; }
  // About `bytes` of rows, from the start of the range. Nothing if no leaf has its first key.
  std::optional<pb::SalvagedRows> rows_in(const KeyRange& range, size_t bytes) const;
  // Answers a question for ROWS from a copy of the same history.
  pb::MendingReply lend(const pb::MendingQuestion& question, size_t bytes) const;

 private:
  struct Leaf {
    std::string high;
    NodeId id = kNoNode;
    uint64_t version = 0;
  };

  const store::DamagedStore& store_;
  // By their low fences. No two overlap.
  std::map<std::string, Leaf> leaves_;
  KeyRanges keys_;
  uint64_t last_version_ = 0;
};

}  // namespace roamtree::control

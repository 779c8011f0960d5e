// Rows that a salvage has found elsewhere for the lost leaves of a checkpoint.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/key_ranges.h"
#include "proto/salvage.pb.h"
#include "store/quarantine.h"
#include "tree/node_builder.h"

namespace roamtree::control {

class ReplacementRows {
 public:
  // `packed` holds all the rows of `keys`. Any others in it are ignored.
  void add(const KeyRanges& keys, std::string_view packed);

  // The keys that are known to be present or absent.
  const KeyRanges& keys() const { return keys_; }
  std::vector<tree::Row> rows_in(const KeyRange& range) const;
  // Null unless all the keys between the fences are known, and their rows fit in one node.
  tree::NodeRef build_leaf(const tree::Frame& frame) const;

 private:
  struct Value {
    std::string bytes;
    uint64_t expiry;
  };

  KeyRanges keys_;
  std::map<std::string, Value> rows_;
};

// What other copies have shown of a damaged checkpoint (control/mending.h).
struct Corrections {
  // These nodes are sound, but are older versions than the checkpoint had.
  std::set<NodeId> old_nodes;
  // Keyed by tree, as in pb::MendingQuestion.
  std::map<uint32_t, ReplacementRows> trees;
  // Those of later checkpoints, by how many writes each has had.
  std::map<uint64_t, pb::WriteOutcomes> outcomes;
  // The doubts that came with those rows, as in pb::SalvageAnswer.
  KeyRanges doubtful;
  bool may_hold_old_nodes = false;
};

// The fences of the lost leaves whose parents are sound.
using LostLeaves = std::map<NodeId, KeyRange>;

// The last resort for the holes `keys`: the latest leaves, with versions below `next_version`, that
// the store has outside its index or among `old_nodes`. Any of them may be out of date. One that
// does not fit among the other nodes certainly is, and is left out.
ReplacementRows find_leftover_rows(const store::DamagedStore& store,
                                   const std::set<NodeId>& old_nodes, const KeyRanges& keys,
                                   const LostLeaves& lost_leaves, uint64_t next_version);

}  // namespace roamtree::control

// Makes a sound branch out of one that has lost some of its nodes.
//
// All rows are in the leaves, so a lost inner node costs nothing if its leaves can be found. A lost
// leaf costs the keys between its fences, and the branch goes on holding that range with no rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/key_ranges.h"
#include "tree/branch.h"
#include "tree/workspace.h"

namespace roamtree::tree {

// Null for a node that is lost. Nodes are not kept, so a branch need not fit in memory.
using ReadNode = absl::FunctionRef<NodeRef(NodeId)>;

class DamagedBranch {
 public:
  // Reads every node that can be reached from the root. A node counts as lost unless it matches
  // what its parent says of it.
  DamagedBranch(ReadNode read, Branch branch);

  bool is_whole() const { return is_whole_; }
  // Whether an inner node is lost, so that the branch may have leaves which it cannot reach.
  bool has_hidden_leaves() const { return !hidden_.empty(); }
  // The nodes that were reached from the root and are sound.
  const std::vector<NodeId>& reached() const { return reached_; }
  // Takes back a leaf that cannot be reached from the root, if its keys lie under a lost inner node
  // and it overlaps no other leaf.
  void adopt(const Node& leaf);

  // Visits each lost leaf whose parent is sound, with the ID of the next leaf that is known.
  void visit_lost_leaves(absl::FunctionRef<void(const Child& leaf, NodeId right)> visit) const;
  // The keys for which there is no leaf.
  KeyRanges lost() const;
  // Puts new inner nodes over the leaves. The old ones are not freed. Empty if a read fails.
  std::optional<Branch> rebuild(ReadNode read, Workspace& nodes) const;

 private:
  struct Leaf {
    std::string high;
    NodeId id = kNoNode;
    // The leaf is a new, empty one, which stands in for lost leaves.
    bool is_new = false;
  };

  void trace(ReadNode read, const Child& child, uint32_t level, const Summary& summary);

  Branch branch_;
  // Keyed by their low fences.
  std::map<std::string, Leaf> leaves_;
  std::map<std::string, Leaf> lost_leaves_;
  std::vector<NodeId> reached_;
  // The keys under lost inner nodes, for which no leaf has been found yet.
  KeyRanges hidden_;
  bool is_whole_ = true;
};

}  // namespace roamtree::tree

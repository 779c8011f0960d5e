// What an edit starts from, and what it leaves for its group to commit.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "tree/node.h"
#include "tree/node_builder.h"

namespace roamtree::tree {

// The next node ID and the next version, which are part of a group's replicated state. Both only
// grow, so no ID or version is used twice.
struct Counters {
  // A node's ID is its group's number, followed by a serial number of this many bits. That is
  // enough for five years of 100,000 new nodes a second.
  static constexpr int kSerialBits = 44;
  static Counters first(GroupId group) { return {uint64_t{raw(group)} << kSerialBits | 1, 1}; }

  uint64_t next_node = 1;
  uint64_t next_version = 1;

  bool operator==(const Counters&) const = default;
};

// A change to one row, which the holder of the leaf makes in place when it commits.
struct LeafChange {
  NodeId leaf = kNoNode;
  uint64_t version = 0;
  Splice splice;

  void apply_to(NodeRef& node) const { NodeBuilder::splice(node, splice, version); }
};

// Most writes change a row, and perhaps the request ID table.
using LeafChanges = absl::InlinedVector<LeafChange, 2>;

struct Changes {
  // New and replaced nodes, and the IDs of those that existed before and no longer do. No ID occurs
  // twice, and both are in order of ID.
  std::vector<NodeRef> written;
  std::vector<NodeId> freed;
  // To be made in this order. Their leaves are in neither of those lists.
  LeafChanges in_place;
  Counters counters;
  // Rows added less rows erased. The rows of a dropped branch are not counted, since its leaves are
  // not read.
  int64_t row_change = 0;
};

}  // namespace roamtree::tree

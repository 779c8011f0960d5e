// Nodes that are all in memory, for tests and benchmarks of anything that reads a tree.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "tree/branch.h"
#include "tree/changes.h"

namespace roamtree::tree {

class MemoryNodes : public NodeSource {
 public:
  explicit MemoryNodes(GroupId group = kFirstGroup) : counters_(Counters::first(group)) {}

  const Node* get(NodeId id) override { return nodes_.at(id).get(); }
  const Node* peek(NodeId id) override { return holds(id) ? get(id) : nullptr; }
  bool holds(NodeId id) const { return nodes_.contains(id); }
  Counters counters() const { return counters_; }
  size_t size() const { return nodes_.size(); }

  void commit(const Changes& changes) {
    for (const NodeRef& node : changes.written) nodes_[node->id()] = node;
    for (NodeId id : changes.freed) RT_CHECK(nodes_.erase(id) == 1);
    for (const LeafChange& change : changes.in_place) change.apply_to(nodes_.at(change.leaf));
    counters_ = changes.counters;
  }

 private:
  absl::flat_hash_map<NodeId, NodeRef> nodes_;
  Counters counters_;
};

}  // namespace roamtree::tree

// An edit's private view of a group's nodes: its own changes, laid over the source.
//
// Every node that a workspace has made stays alive as long as the workspace does, even a node that
// has since been replaced.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "tree/branch.h"
#include "tree/changes.h"

namespace roamtree::tree {

class Workspace final : public NodeSource {
 public:
  Workspace(NodeSource& source, Counters counters, size_t node_limit);

  const Node* get(NodeId id) override;
  size_t node_limit() const { return node_limit_; }

  NodeId new_id() { return NodeId{counters_.next_node++}; }
  uint64_t new_version() { return counters_.next_version++; }
  // Makes `node` the current version of its ID.
  const Node* write(NodeRef node);
  void free(NodeId id);

  Changes changes() const;

 private:
  NodeSource& source_;
  Counters counters_;
  const NodeId first_new_id_;
  const size_t node_limit_;
  // Null for a freed node.
  absl::btree_map<NodeId, const Node*> changed_;
  absl::InlinedVector<NodeRef, 4> made_;
};

}  // namespace roamtree::tree

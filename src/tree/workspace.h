// An edit's private view of a group's nodes: its own changes, laid over the source.
//
// A node that the workspace has made, and has since replaced or freed, stays alive until
// `release_replaced`, because the step that replaced it may still be reading it.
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
  const Node* peek(NodeId id) override;
  size_t node_limit() const { return node_limit_; }

  NodeId new_id() { return NodeId{counters_.next_node++}; }
  uint64_t new_version() { return counters_.next_version++; }
  // Makes `node` the current version of its ID.
  const Node* write(NodeRef node);
  void free(NodeId id);
  void release_replaced() { replaced_.clear(); }

  // The bytes of all the nodes and drafts that were written, replaced ones too. That measures the
  // work done, and is the same on every replica.
  size_t work_bytes() const { return work_bytes_; }
  void note_draft(size_t bytes) { work_bytes_ += bytes; }

  Changes changes() const;

 private:
  void replace(NodeId id, NodeRef node);

  NodeSource& source_;
  Counters counters_;
  const NodeId first_new_id_;
  const size_t node_limit_;
  // Null for a freed node.
  absl::btree_map<NodeId, NodeRef> changed_;
  absl::InlinedVector<NodeRef, 4> replaced_;
  size_t work_bytes_ = 0;
};

}  // namespace roamtree::tree

#include "tree/workspace.h"

#include "base/check.h"

namespace roamtree::tree {

Workspace::Workspace(NodeSource& source, Counters counters, size_t node_limit)
    : source_(source),
      counters_(counters),
      first_new_id_{counters.next_node},
      node_limit_(node_limit) {
  RT_CHECK(node_limit <= kMaxNodeBytes);
}

const Node* Workspace::get(NodeId id) {
  const auto found = changed_.find(id);
  if (found == changed_.end()) return source_.get(id);
  RT_CHECK(found->second.get() != nullptr);
  return found->second.get();
}

const Node* Workspace::peek(NodeId id) {
  const auto found = changed_.find(id);
  return found == changed_.end() ? source_.peek(id) : found->second.get();
}

const Node* Workspace::write(NodeRef node) {
  const Node* written = node.get();
  work_bytes_ += written->size();
  replace(written->id(), std::move(node));
  return written;
}

void Workspace::free(NodeId id) { replace(id, {}); }

void Workspace::replace(NodeId id, NodeRef node) {
  if (NodeRef old = std::exchange(changed_[id], std::move(node)))
    replaced_.push_back(std::move(old));
}

Changes Workspace::changes() const {
  Changes changes{.counters = counters_};
  for (const auto& [id, node] : changed_) {
    if (node) {
      changes.written.emplace_back(node);
    } else if (id < first_new_id_) {
      changes.freed.push_back(id);
    }
  }
  return changes;
}

}  // namespace roamtree::tree

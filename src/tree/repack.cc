#include "tree/repack.h"

#include <algorithm>

namespace roamtree::tree {
namespace {

// The leaves that `repack` would rewrite. `path` is left at their parent.
std::optional<std::vector<NodeId>> find_run(NodeSource& nodes, const Branch& branch,
                                            const KeyRange& range, Path& path) {
  std::vector<NodeId> ids;
  if (branch.root_level == 0) return ids;
  const Node* parent = descend(nodes, branch, {range.low}, 1, &path);
  if (parent == nullptr) return std::nullopt;
  for (size_t index = parent->child_index({range.low});
       index < parent->count() && ids.size() < kMostLeavesInARun; ++index) {
    const Child child = parent->child_at(index);
    if (child.range.low < range.low ||
        lower_high(child.range.high, range.high) != child.range.high) {
      break;
    }
    ids.push_back(child.id);
  }
  return ids;
}

// Adds the leaves' rows to `draft`, and returns the frame of them all.
std::optional<Frame> gather(NodeSource& nodes, std::span<const NodeId> ids, Draft& draft) {
  Siblings leaves;
  for (const NodeId id : ids) leaves.push_back(nodes.get(id));
  if (std::ranges::count(leaves, nullptr) != 0) return std::nullopt;
  for (const Node* leaf : leaves) draft.add(*leaf, 0, leaf->count());
  Frame frame = Frame::of(*leaves.front());
  frame.high = leaves.back()->high();
  frame.right = leaves.back()->right();
  return frame;
}

}  // namespace

std::optional<KeyRange> run_from(NodeSource& nodes, const Branch& branch, std::string_view from) {
  if (branch.root_level == 0) return branch.range;
  const Node* parent = descend(nodes, branch, {from}, 1);
  if (parent == nullptr) return std::nullopt;
  const size_t first = parent->child_index({from});
  const size_t end = std::min<size_t>(first + kMostLeavesInARun, parent->count());
  return KeyRange{parent->child_at(first).range.low, parent->child_at(end - 1).range.high};
}

std::optional<bool> is_worth_repacking(NodeSource& nodes, const Branch& branch,
                                       const KeyRange& range, size_t node_limit) {
  Path path;
  const std::optional<std::vector<NodeId>> ids = find_run(nodes, branch, range, path);
  if (!ids) return std::nullopt;
  if (ids->size() < 2) return false;
  // Most runs are full, and two samples spare reading those.
  const Node* one = nodes.get((*ids)[ids->size() / 4]);
  const Node* other = nodes.get((*ids)[ids->size() * 3 / 4]);
  if (one == nullptr || other == nullptr) return std::nullopt;
  if (std::min(one->size(), other->size()) > node_limit * 3 / 4) return false;
  Draft draft;
  const std::optional<Frame> frame = gather(nodes, *ids, draft);
  if (!frame) return std::nullopt;
  return 3 * split_points(*frame, draft, node_limit, Fill::kTight).size() <= 2 * ids->size();
}

bool repack(Workspace& nodes, Branch& branch, const KeyRange& range) {
  Path path;
  const std::optional<std::vector<NodeId>> ids = find_run(nodes, branch, range, path);
  if (!ids) return false;
  if (ids->size() < 2) return true;
  Draft draft;
  const std::optional<Frame> frame = gather(nodes, *ids, draft);
  if (!frame) return false;
  for (const NodeId id : std::span(*ids).subspan(1)) nodes.free(id);
  install(nodes, branch, ancestors_of(path, path.size()),
          write_nodes(nodes, *frame, draft, Fill::kTight));
  return rebalance(nodes, branch, {range.low});
}

}  // namespace roamtree::tree

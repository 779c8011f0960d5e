#include "tree/salvage.h"

#include "tree/reshape.h"

namespace roamtree::tree {

DamagedBranch::DamagedBranch(ReadNode read, Branch branch) : branch_(std::move(branch)) {
  trace(read, {branch_.root, branch_.range}, branch_.root_level, branch_.summary);
}

void DamagedBranch::trace(ReadNode read, const Child& child, uint32_t level,
                          const Summary& summary) {
  const NodeRef node = read(child.id);
  if (!node || node->level() != level || node->low() != child.range.low ||
      node->high() != child.range.high || node->summary() != summary) {
    is_whole_ = false;
    if (level > 0) append(hidden_, child.range);
    if (level == 0) lost_leaves_[child.range.low] = {child.range.high, child.id};
    return;
  }
  reached_.push_back(child.id);
  if (node->is_leaf()) {
    leaves_[child.range.low] = {child.range.high, child.id};
    return;
  }
  for (size_t index = 0; index < node->count(); ++index) {
    trace(read, node->child_at(index), level - 1, node->child_summary(index));
  }
}

void DamagedBranch::adopt(const Node& leaf) {
  const KeyRanges range = {{std::string(leaf.low()), std::string(leaf.high())}};
  if (intersection_of(hidden_, range) != range) return;
  hidden_ = difference_of(hidden_, range);
  leaves_[range[0].low] = {range[0].high, leaf.id()};
}

void DamagedBranch::visit_lost_leaves(
    absl::FunctionRef<void(const Child& leaf, NodeId right)> visit) const {
  for (const auto& [low, leaf] : lost_leaves_) {
    const auto& neighbours = leaves_.contains(leaf.high) ? leaves_ : lost_leaves_;
    const auto right = leaf.high.empty() ? neighbours.end() : neighbours.find(leaf.high);
    visit({leaf.id, {low, leaf.high}}, right == neighbours.end() ? kNoNode : right->second.id);
  }
}

KeyRanges DamagedBranch::lost() const {
  KeyRanges sound;
  for (const auto& [low, leaf] : leaves_) append(sound, {low, leaf.high});
  return difference_of({branch_.range}, sound);
}

std::optional<Branch> DamagedBranch::rebuild(ReadNode read, Workspace& nodes) const {
  if (is_whole_) return branch_;
  const KeyRanges gaps = lost();
  std::map<std::string, Leaf> leaves = leaves_;
  for (const KeyRange& gap : gaps) leaves[gap.low] = {gap.high, nodes.new_id(), /*is_new=*/true};

  Draft children;
  for (auto each = leaves.begin(); each != leaves.end();) {
    const auto& [low, leaf] = *each++;
    const NodeId right = each == leaves.end() ? kNoNode : each->second.id;
    NodeRef node = leaf.is_new ? NodeRef() : read(leaf.id);
    if (!node && !leaf.is_new) return std::nullopt;
    if (!node || node->right() != right) {
      Draft rows;
      if (node) rows.add(*node, 0, node->count());
      const Frame frame{leaf.id, nodes.new_version(), /*level=*/0, low, leaf.high, right};
      node = NodeRef(nodes.write(NodeBuilder::build(frame, rows, 0, rows.count())));
    }
    children.add(ChildRow(*node).row());
  }

  Branch branch{.range = branch_.range};
  const Frame frame{
      .id = nodes.new_id(), .level = 1, .low = branch.range.low, .high = branch.range.high};
  build_root(nodes, branch, write_nodes(nodes, frame, children));
  // Only a root may be an empty leaf, and a root may not have an only child.
  bool rebalanced = rebalance(nodes, branch, {branch.range.low});
  for (const KeyRange& gap : gaps) rebalanced = rebalanced && rebalance(nodes, branch, {gap.low});
  return rebalanced ? std::optional(branch) : std::nullopt;
}

}  // namespace roamtree::tree

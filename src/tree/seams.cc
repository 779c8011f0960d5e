#include "tree/seams.h"

#include "base/check.h"
#include "base/probes.h"
#include "tree/reshape.h"

namespace roamtree::tree {
namespace {

// The three functions below rewrite one level. `below` is what the level under it has become, and
// takes the place of the children on the seam.

Siblings write_part_before(Workspace& nodes, const Node& node, std::string_view key,
                           const Siblings& below) {
  Draft draft;
  draft.add(node, 0, node.lower_bound(key) - (node.is_leaf() ? 0 : 1));
  draft.add_children(below);
  Frame frame = Frame::of(node);
  frame.high = key;
  frame.right = kNoNode;
  return write_nodes(nodes, frame, draft);
}

Siblings write_part_from(Workspace& nodes, const Node& node, std::string_view key,
                         const Siblings& below) {
  // The key is a fence already, so the node to the right is the first of its level as it stands.
  if (node.high() == key) return {};
  Draft draft;
  draft.add_children(below);
  draft.add(node, node.lower_bound(key), node.count());
  Frame frame = Frame::of(node);
  frame.id = nodes.new_id();
  frame.low = key;
  return write_nodes(nodes, frame, draft);
}

// Above the root of the shorter branch, that side's node is null.
Siblings write_joined(Workspace& nodes, const Node* left, const Node* right,
                      const Siblings& below) {
  const size_t replaced = below.empty() ? 0 : 1;
  Draft draft;
  if (left != nullptr) draft.add(*left, 0, left->count() - replaced);
  draft.add_children(below);
  if (right != nullptr) draft.add(*right, replaced, right->count());

  Frame frame = Frame::of(left != nullptr ? *left : *right);
  frame.low = left != nullptr ? left->low() : below.front()->low();
  frame.high = right != nullptr ? right->high() : below.back()->high();
  frame.right = right != nullptr ? right->right() : kNoNode;
  if (left != nullptr && right != nullptr) nodes.free(right->id());
  return write_nodes(nodes, frame, draft);
}

const Node* at_level(const Path& path, uint32_t level) {
  return level < path.size() ? path[path.size() - 1 - level] : nullptr;
}

// Tries both, so that both ask for what they are missing.
bool rebalance_both_sides(Workspace& nodes, Branch& left, Branch& right, std::string_view seam) {
  const bool left_done = rebalance(nodes, left, {.key = seam, .before = true});
  return rebalance(nodes, right, {seam}) && left_done;
}

}  // namespace

std::optional<std::pair<Branch, Branch>> cut_branch(Workspace& nodes, const Branch& branch,
                                                    std::string_view key) {
  RT_CHECK(branch.range.contains(key) && key != branch.range.low);
  Path path;
  if (descend(nodes, branch, {.key = key, .before = true}, 0, &path) == nullptr) return {};

  Siblings before;
  Siblings from;
  for (uint32_t level = 0; level <= branch.root_level; ++level) {
    before = write_part_before(nodes, *at_level(path, level), key, before);
    from = write_part_from(nodes, *at_level(path, level), key, from);
  }
  Branch left{.range = {branch.range.low, std::string(key)}};
  Branch right{.range = {std::string(key), branch.range.high}};
  build_root(nodes, left, before);
  build_root(nodes, right, from);
  if (!rebalance_both_sides(nodes, left, right, key)) return {};
  return std::pair(std::move(left), std::move(right));
}

std::optional<Branch> join_branches(Workspace& nodes, const Branch& left, const Branch& right) {
  const std::string_view seam = right.range.low;
  RT_CHECK(!seam.empty() && left.range.high == seam);
  Path left_edge;
  Path right_edge;
  const Node* last = descend(nodes, left, {.key = seam, .before = true}, 0, &left_edge);
  const Node* first = descend(nodes, right, {seam}, 0, &right_edge);
  if (last == nullptr || first == nullptr) return {};

  if (left.root_level != right.root_level) RT_REACHED("tree: branches of unequal height joined");
  Siblings written;
  for (uint32_t level = 0; level <= std::max(left.root_level, right.root_level); ++level) {
    written = write_joined(nodes, at_level(left_edge, level), at_level(right_edge, level), written);
  }
  Branch joined{.range = {left.range.low, right.range.high}};
  build_root(nodes, joined, written);
  if (!rebalance(nodes, joined, {seam})) return {};
  return joined;
}

}  // namespace roamtree::tree

#include "tree/reshape.h"

#include "base/probes.h"

namespace roamtree::tree {
namespace {

void set_root(Branch& branch, const Node& root) {
  branch.root = root.id();
  branch.root_level = root.level();
  branch.summary = root.summary();
}

// Takes the sibling on the left if there is one. Returns as `merge` does, or nothing if that
// sibling is missing.
std::optional<size_t> merge_with_sibling(Workspace& nodes, Branch& branch, Ancestors ancestors,
                                         const Node& node) {
  const Node& parent = *ancestors.back();
  const size_t index = parent.child_index({node.low()});
  const Node* left = index > 0 ? nodes.get(parent.child_id(index - 1)) : &node;
  const Node* right = index > 0 ? &node : nodes.get(parent.child_id(1));
  if (left == nullptr || right == nullptr) return std::nullopt;
  return merge(nodes, branch, ancestors, *left, *right, Fill::kEven);
}

}  // namespace

Siblings write_nodes(Workspace& nodes, const Frame& frame, const Draft& draft, Fill fill) {
  nodes.note_draft(draft.encoded_size(0, draft.count()));
  Siblings written;
  NodeId id = frame.id;
  size_t begin = 0;
  for (const size_t end : split_points(frame, draft, nodes.node_limit(), fill)) {
    Frame part = part_of(frame, draft, begin, end);
    part.id = id;
    part.version = nodes.new_version();
    if (end < draft.count()) part.right = nodes.new_id();
    written.push_back(nodes.write(NodeBuilder::build(part, draft, begin, end)));
    id = part.right;
    begin = end;
  }
  return written;
}

Siblings write_change(Workspace& nodes, const Node& node, const Splice& change, Fill fill) {
  const uint64_t version = nodes.new_version();
  if (const auto size = NodeBuilder::size_after(node, change);
      size && *size <= nodes.node_limit()) {
    // The source, or the workspace, has a reference too, so this changes a copy.
    NodeRef copy(&node);
    NodeBuilder::splice(copy, change, version);
    return {nodes.write(std::move(copy))};
  }
  Draft draft;
  draft.add(node, 0, change.index);
  if (change.adds) draft.add(*change.adds);
  draft.add(node, change.index + (change.removes ? 1 : 0), node.count());
  return write_nodes(nodes, Frame::of(node), draft, fill);
}

void build_root(Workspace& nodes, Branch& branch, Siblings top) {
  while (top.size() > 1) {
    Draft draft;
    draft.add_children(top);
    const Frame frame{.id = nodes.new_id(),
                      .level = top.front()->level() + 1,
                      .low = top.front()->low(),
                      .high = top.back()->high()};
    top = write_nodes(nodes, frame, draft);
  }
  set_root(branch, *top.front());
}

void install(Workspace& nodes, Branch& branch, Ancestors ancestors, Siblings written) {
  for (; !ancestors.empty(); ancestors = ancestors.first(ancestors.size() - 1)) {
    const Node& parent = *ancestors.back();
    const size_t begin = parent.lower_bound(written.front()->low());
    const size_t end = parent.count_below(written.back()->high());
    if (written.size() == 1 && end - begin == 1) {
      if (parent.child_summary(begin) == written.front()->summary()) return;
      const ChildRow child(*written.front());
      written = write_change(nodes, parent, {.index = begin, .removes = true, .adds = child.row()});
    } else {
      Draft draft;
      draft.add(parent, 0, begin);
      draft.add_children(written);
      draft.add(parent, end, parent.count());
      written = write_nodes(nodes, Frame::of(parent), draft);
    }
  }
  build_root(nodes, branch, std::move(written));
}

size_t merge(Workspace& nodes, Branch& branch, Ancestors ancestors, const Node& left,
             const Node& right, Fill fill) {
  Draft draft;
  draft.add(left, 0, left.count());
  draft.add(right, 0, right.count());
  Frame frame = Frame::of(left);
  frame.high = right.high();
  frame.right = right.right();
  nodes.free(right.id());
  const Siblings written = write_nodes(nodes, frame, draft, fill);
  install(nodes, branch, ancestors, written);
  return written.size();
}

bool rebalance(Workspace& nodes, Branch& branch, Position at) {
  // A bit for each level where two nodes were evened out. Beside a large record one of them may
  // still be underfull, and trying again would never end.
  uint64_t evened_levels = 0;
  const auto needs_merge = [&](const Node* node) {
    const bool evened = (evened_levels >> node->level() & 1) != 0;
    return evened ? is_degenerate(*node) : is_underfull(*node, nodes.node_limit());
  };

  for (Path path; descend(nodes, branch, at, 0, &path) != nullptr;) {
    if (path.size() > 1 && is_degenerate(*path[0])) {
      RT_REACHED("tree: a root with an only child was removed");
      nodes.free(path[0]->id());
      set_root(branch, *path[1]);
      continue;
    }
    // Merge the highest such node first. Its parent needs no merge, so the node is sure to have a
    // sibling.
    const size_t depth = std::find_if(path.begin() + 1, path.end(), needs_merge) - path.begin();
    if (depth == path.size()) return true;
    RT_REACHED("tree: an underfull node was merged");
    const auto made = merge_with_sibling(nodes, branch, ancestors_of(path, depth), *path[depth]);
    if (!made) return false;
    if (*made > 1) evened_levels |= uint64_t{1} << path[depth]->level();
  }
  return false;
}

}  // namespace roamtree::tree

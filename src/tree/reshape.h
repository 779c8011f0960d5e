// The steps from which every change of a tree's shape is made: rewrite nodes, update their parents,
// and merge the nodes that have become too small.
//
// When a rewrite turns one node into several, the first keeps the ID. So the right link that leads
// to them stays valid, and a node's left neighbour is never touched.
#pragma once

#include <span>

#include "tree/branch.h"
#include "tree/split.h"
#include "tree/workspace.h"

namespace roamtree::tree {

// Adjacent nodes of one level, from left to right.
using Siblings = absl::InlinedVector<const Node*, 2>;
// A path that ends at the parent of some nodes; empty if they are the top level.
using Ancestors = std::span<const Node* const>;

inline Ancestors ancestors_of(const Path& path, size_t depth) { return {path.data(), depth}; }
inline Ancestors ancestors_of_last(const Path& path) { return ancestors_of(path, path.size() - 1); }

// Writes the draft as one node with this frame, or as several that together fill it.
Siblings write_nodes(Workspace& nodes, const Frame& frame, const Draft& draft,
                     Fill fill = Fill::kEven);

// Writes a node's next version, which may have to be split.
Siblings write_change(Workspace& nodes, const Node& node, const Splice& change,
                      Fill fill = Fill::kEven);

// Puts new levels above `top` until one node, the branch's root, holds it all.
void build_root(Workspace& nodes, Branch& branch, Siblings top);

// Makes `written` their parent's children for the keys that they cover, and rewrites or splits the
// ancestors as far up as is needed.
void install(Workspace& nodes, Branch& branch, Ancestors ancestors, Siblings written);

// Rewrites two siblings as one node, or as two if they do not fit in one. Returns how many nodes it
// wrote.
size_t merge(Workspace& nodes, Branch& branch, Ancestors ancestors, const Node& left,
             const Node& right, Fill fill);

// Merges the underfull nodes on the way to `at`, and removes roots with an only child. False if a
// node is missing.
[[nodiscard]] bool rebalance(Workspace& nodes, Branch& branch, Position at);

}  // namespace roamtree::tree

// Where entries are divided between nodes, and when a node has too few.
#pragma once

#include <absl/container/inlined_vector.h>

#include "tree/draft.h"
#include "tree/node_builder.h"

namespace roamtree::tree {

enum class Fill {
  // Equal parts, since the next rows may land anywhere.
  kEven,
  // Nearly full from the left, since the next rows will land to the right. For leaves only.
  kTight,
};

// The end of each node's run of entries; the last is draft.count(). Every node is within `limit`,
// unless it is a leaf of one row or an inner node of up to three children.
absl::InlinedVector<size_t, 2> split_points(const Frame& frame, const Draft& draft, size_t limit,
                                            Fill fill);

// The frame of the part of `whole` that holds the entries [begin, end). The caller sets its IDs and
// its version.
Frame part_of(const Frame& whole, const Draft& draft, size_t begin, size_t end);

// Whether a node must be merged, unless it is a root: it is an empty leaf or has an only child.
bool is_degenerate(const Node& node);
// Whether a node is so small that it should be merged, or would be without an entry that takes
// `lost_bytes`.
bool is_underfull(const Node& node, size_t limit, size_t lost_bytes = 0);
// Whether a leaf is about as full as Fill::kTight would make it.
bool is_tight(const Node& leaf, size_t limit);

}  // namespace roamtree::tree

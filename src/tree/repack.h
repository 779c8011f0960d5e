// Packs a *run* of leaves, which are adjacent and have one parent, into fewer.
//
// An erasure merges only a leaf that is nearly empty (tree/reshape.h). Rows that are erased evenly
// leave every leaf thinner, and free none.
#pragma once

#include <optional>

#include "tree/reshape.h"

namespace roamtree::tree {

inline constexpr size_t kMostLeavesInARun = 32;

// The keys of the longest run whose first leaf holds `from`. Nothing if a node is missing.
std::optional<KeyRange> run_from(NodeSource& nodes, const Branch& branch, std::string_view from);

// Whether repacking the range would free a third of its leaves. Less is not worth it, since leaves
// that grow by splitting leave nearly that much unused. Nothing if a node is missing.
std::optional<bool> is_worth_repacking(NodeSource& nodes, const Branch& branch,
                                       const KeyRange& range, size_t node_limit);

// Rewrites the longest run that begins at the range's low end and lies within it, as nearly full
// leaves. False if a node is missing.
[[nodiscard]] bool repack(Workspace& nodes, Branch& branch, const KeyRange& range);

}  // namespace roamtree::tree

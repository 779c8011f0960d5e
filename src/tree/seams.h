// Cutting a branch in two, and joining two into one. The *seam* is the key at which the two
// branches meet. Each function rewrites the nodes along the seam, from the leaves up, and then
// merges those that are too small. An empty result means that a node was missing.
#pragma once

#include <optional>
#include <utility>

#include "tree/branch.h"
#include "tree/workspace.h"

namespace roamtree::tree {

std::optional<std::pair<Branch, Branch>> cut_branch(Workspace& nodes, const Branch& branch,
                                                    std::string_view key);

std::optional<Branch> join_branches(Workspace& nodes, const Branch& left, const Branch& right);

}  // namespace roamtree::tree

// Taking a range out of a branch and putting one back: a move does both to a group's rows and to
// its request ID table. Each returns nothing if a node is missing.
#pragma once

#include <optional>

#include "tree/edit.h"

namespace roamtree::group {

// Adjacent branches, in order.
struct Pieces {
  std::optional<tree::Branch> left;
  tree::Branch middle;
  std::optional<tree::Branch> right;
};

// The middle piece is `range`, which must lie within the branch.
std::optional<Pieces> cut_out(tree::Edit& edit, const tree::Branch& branch, const KeyRange& range);
std::optional<tree::Branch> rejoin(tree::Edit& edit, const Pieces& pieces);

}  // namespace roamtree::group

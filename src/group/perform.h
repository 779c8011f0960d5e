// What a write does to a branch, once it is known to be owned here and never to have run before.
#pragma once

#include <optional>

#include "base/features.h"
#include "group/logged_write.h"
#include "tree/edit.h"

namespace roamtree::group {

// Whether the result of a write that finds this row holds the row's value.
bool returns_value(const LoggedWrite& write, const std::optional<tree::Row>& row);

// The branch and the leaf that hold a write's key, and its place there.
struct Target {
  Target(const tree::Branch& its_branch, const tree::Node& its_leaf)
      : branch(its_branch), leaf(its_leaf) {}

  const tree::Branch& branch;
  const tree::Node& leaf;
  size_t index = 0;
  // The row with that key, though it may have expired.
  std::optional<tree::Row> row;
  // What the branch has become, unless the write has changed no more than the leaf, in place.
  std::optional<tree::Branch> changed;
};

// Tests the write's condition, changes the target if it holds, and fills in the empty `result`.
// `now_ms` and `level` are the group's. A row that has expired by then counts as absent, and is
// erased even if the condition fails. Returns false if a node is missing. The write's bytes must
// live until the edit is committed.
[[nodiscard]] bool perform(const LoggedWrite& write, uint64_t now_ms, FeatureLevel level,
                           tree::Edit& edit, Target& target, pb::WriteResult& result);

}  // namespace roamtree::group

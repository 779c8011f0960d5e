// What a load does to a branch.
#pragma once

#include "base/features.h"
#include "group/logged_write.h"
#include "tree/edit.h"

namespace roamtree::group {

// Stores the write's rows that are in the branch, or the first of them, and fills in the empty
// `result`. It skips and counts the rows that have ended by `now_ms` and, with `if_absent`, those
// whose keys are present. Returns false if a node is missing.
[[nodiscard]] bool load(const LoggedWrite& write, uint64_t now_ms, FeatureLevel level,
                        tree::Edit& edit, tree::Branch& branch, pb::WriteResult& result);

}  // namespace roamtree::group

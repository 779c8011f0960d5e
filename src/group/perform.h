// What a write does to a branch, once it is known to be owned here and never to have run before.
#pragma once

#include <optional>

#include "base/features.h"
#include "proto/group.pb.h"
#include "tree/edit.h"

namespace roamtree::group {

// Whether the result of a write that finds this row holds the row's value.
bool returns_value(const pb::Write& write, const std::optional<tree::Row>& row);

// Tests the write's condition and, if it holds, changes the branch. `path` leads to the key's leaf,
// and `now_ms` and `level` are the group's. A row that has expired by then counts as absent, and is
// erased even if the condition fails. Returns nothing if a node is missing. `logged` must live
// until the edit is committed.
std::optional<pb::WriteResult> perform(const pb::Command::KeyWrite& logged, const tree::Path& path,
                                       uint64_t now_ms, FeatureLevel level, tree::Edit& edit,
                                       tree::Branch& branch);

}  // namespace roamtree::group

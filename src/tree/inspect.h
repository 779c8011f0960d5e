// Checks a branch's invariants a bounded stretch at a time, so that it can run under traffic.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tree/branch.h"

namespace roamtree::tree {

struct Inspection {
  // The next cursor; the branch's high end after its last stretch.
  std::string next;
  // The rows and leaves that begin in [cursor, next), so that none is counted twice if the tree
  // changes shape between two stretches.
  uint64_t rows = 0;
  uint64_t leaves = 0;
  uint64_t leaf_bytes = 0;
  // A sentence on the first broken invariant, or "". If there is one, `next` is the branch's end.
  std::string problem;
};

// Checks the path from the root to the lowest inner node that covers `cursor`, and that node's
// leaves. The cursor must be in the branch. Empty if nodes are missing: try again later.
std::optional<Inspection> inspect(NodeSource& source, const Branch& branch,
                                  std::string_view cursor);

}  // namespace roamtree::tree

// Changes to single rows of a leaf that stands alone, such as a copy of another server's leaf.
//
// A change is made in place if `leaf` is the only reference to its node. Otherwise `leaf` is
// pointed at a changed copy, and the other references keep the old version. Either way, pointers
// and views into the old node are no longer valid. No checksum is taken until somebody asks for the
// bytes.
//
// The leaf never splits or merges. It gets the rows that its original has after the same changes,
// but not always the same bytes, because a leaf that is built afresh may choose a longer prefix.
#pragma once

#include <cstdint>
#include <string_view>

#include "tree/node.h"

namespace roamtree::tree {

// Inserts or replaces a row, which must not be a view into the leaf. Returns false, having changed
// nothing, if the row is outside the fences or too large, or the leaf would exceed kMaxNodeBytes.
[[nodiscard]] bool put_row(NodeRef& leaf, const Row& row, uint64_t version);
// Returns false, having changed nothing, if the key is absent.
bool erase_row(NodeRef& leaf, std::string_view key, uint64_t version);

}  // namespace roamtree::tree

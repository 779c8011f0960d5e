// Choosing and packing the part of a branch that one move carries. Each returns nothing if a node
// is missing, having asked for all that it can.
#pragma once

#include <optional>
#include <string>

#include "group/group.h"

namespace roamtree::group {

// As much of `range`, from its low end, as is about `pages` of rows and as many of request ID
// table. It is empty (low == high, and not "") if the first key's request ID table alone is too
// much.
std::optional<KeyRange> measure_slice(const Group& group, tree::NodeSource& nodes,
                                      const KeyRange& range, uint64_t pages);

struct PackedSlice {
  pb::Slice slice;
  uint64_t rows = 0;
};

// All but the move's number. The range must lie in one holding.
std::optional<PackedSlice> pack_slice(const Group& group, tree::NodeSource& nodes,
                                      const KeyRange& range);

// Whether a range is one that a slice may have.
bool is_movable(const KeyRange& range);
bool is_well_formed(const pb::Slice& slice);

}  // namespace roamtree::group

// Choosing and packing a slice: the part of a branch that one move carries, with its retry records.
// `measure_slice` and `pack_slice` return nothing if a node is missing, having begun to load all
// the nodes that they can.
#pragma once

#include <optional>
#include <string>

#include "group/group.h"

namespace roamtree::group {

// The start of `range`, up to about `pages` pages of rows and as many of the request ID table. The
// result is empty (low == high, and not "") if the first key's retry records alone are too large.
std::optional<KeyRange> measure_slice(const Group& group, tree::NodeSource& nodes,
                                      const KeyRange& range, uint64_t pages);
// The same for a slice that leaves the request ID table behind (former_owners.h).
std::optional<KeyRange> measure_rows(const Group& group, tree::NodeSource& nodes,
                                     const KeyRange& range, uint64_t pages);

struct PackedSlice {
  pb::Slice slice;
  uint64_t rows = 0;
};

// Fills in everything but the move's number. The range must lie within one owned branch.
std::optional<PackedSlice> pack_slice(const Group& group, tree::NodeSource& nodes,
                                      const KeyRange& range);
// Only its rows, their records of callers' IDs and their pins, which is enough to load its nodes
// and for `has_holds`. With many clients, the sessions take far longer to pack than these.
std::optional<PackedSlice> pack_contents(const Group& group, tree::NodeSource& nodes,
                                         const KeyRange& range, bool leaves_records);

// A slice that holds all the group's retry records, and nothing else.
std::optional<pb::Slice> pack_retry_records(const Group& group, tree::NodeSource& nodes);

// The slice's retry records alone, as a group with this total of shifts (hold_shift.h) must store
// them. Empty if they can be stored as they are.
std::optional<pb::Slice> rebase_retry_records(const pb::Slice& slice, int64_t total_shift_ms);

// Whether any of its rows has a time to live.
bool has_holds(const pb::Slice& slice);

// Whether a slice that has come from another server is safe to log and to apply.
bool is_well_formed(const pb::Slice& slice);

}  // namespace roamtree::group

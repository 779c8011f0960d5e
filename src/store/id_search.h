// Finds a node's entry in a block of a store's table.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/ids.h"

namespace roamtree::store {

// IDs are nearly dense, so a guess touches one or two of a block's cache lines where a binary
// search would touch seven. `first` and `last` are the IDs at the ends of the block, and `id` must
// lie between them.
inline size_t guess_place(size_t count, NodeId first, NodeId last, NodeId id) {
  const double share =
      static_cast<double>(raw(id) - raw(first)) / (static_cast<double>(raw(last) - raw(first)) + 1);
  return std::min<size_t>(std::lround(share * static_cast<double>(count)), count - 1);
}

// Returns an empty entry if there is none.
template <typename Entry>
Entry find_between(const std::vector<Entry>& entries, NodeId first, NodeId last, NodeId id) {
  if (id < first || id > last) return {};
  size_t at = guess_place(entries.size(), first, last, id);
  while (entries[at].id < id) at++;
  while (entries[at].id > id) at--;
  return entries[at].id == id ? entries[at] : Entry{};
}

}  // namespace roamtree::store

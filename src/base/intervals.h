// Searching an ordered map of disjoint key intervals, in which each entry is keyed by its
// interval's low end.
#pragma once

#include <absl/strings/string_view.h>

#include "base/keys.h"

namespace roamtree {

// The entry whose interval holds `at`, or end(). `high_of` reads an entry's high end.
template <typename Map, typename HighOf>
auto find_interval(Map& map, Position at, HighOf high_of) {
  const absl::string_view key(at.key.data(), at.key.size());
  auto next = !at.before ? map.upper_bound(key) : key.empty() ? map.end() : map.lower_bound(key);
  if (next == map.begin()) return map.end();
  --next;
  // The search has already compared the low end.
  return at.within({}, high_of(next->second)) ? next : map.end();
}

// The first entry that reaches beyond `low`, or end().
template <typename Map, typename HighOf>
auto first_overlapping(Map& map, std::string_view low, HighOf high_of) {
  const auto entry = find_interval(map, Position{low}, high_of);
  return entry != map.end() ? entry : map.lower_bound(absl::string_view(low.data(), low.size()));
}

// Erases the entries that overlap [low, high), after showing each to `on_erase`.
template <typename Map, typename HighOf, typename OnErase>
void erase_overlapping(Map& map, std::string_view low, std::string_view high, HighOf high_of,
                       OnErase on_erase) {
  auto entry = first_overlapping(map, low, high_of);
  while (entry != map.end() && is_below(entry->first, high)) {
    on_erase(entry->second);
    entry = map.erase(entry);
  }
}

}  // namespace roamtree

#include "base/key_ranges.h"

#include <algorithm>

namespace roamtree {

void append(KeyRanges& set, KeyRange range) {
  if (!set.empty() && set.back().high == range.low) {
    set.back().high = std::move(range.high);
  } else {
    set.push_back(std::move(range));
  }
}

bool contains_key(const KeyRanges& set, std::string_view key) {
  const auto after = std::ranges::upper_bound(
      set, key, {}, [](const KeyRange& range) -> std::string_view { return range.low; });
  return after != set.begin() && std::prev(after)->contains(key);
}

KeyRanges intersection_of(const KeyRanges& a, const KeyRanges& b) {
  KeyRanges both;
  for (auto in_a = a.begin(), in_b = b.begin(); in_a != a.end() && in_b != b.end();) {
    const std::string_view high = lower_high(in_a->high, in_b->high);
    if (in_a->overlaps(*in_b)) append(both, {std::max(in_a->low, in_b->low), std::string(high)});
    ++(high == in_a->high ? in_a : in_b);
  }
  return both;
}

KeyRanges difference_of(const KeyRanges& set, const KeyRanges& removed) {
  KeyRanges rest;
  std::string low;
  for (const KeyRange& range : removed) {
    if (low < range.low) rest.push_back({low, range.low});
    low = range.high;
  }
  if (removed.empty() || !low.empty()) rest.push_back({low, ""});
  return intersection_of(set, rest);
}

KeyRanges union_of(const KeyRanges& a, const KeyRanges& b) {
  const KeyRanges all = {KeyRange{}};
  return difference_of(all, difference_of(difference_of(all, a), b));
}

}  // namespace roamtree

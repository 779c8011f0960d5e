// Sets of keys, each a list of ranges in ascending order that neither overlap nor touch.
#pragma once

#include <string_view>
#include <vector>

#include "base/keys.h"

namespace roamtree {

using KeyRanges = std::vector<KeyRange>;

// `range` must begin at or after the end of the last one.
void append(KeyRanges& set, KeyRange range);
bool contains_key(const KeyRanges& set, std::string_view key);
KeyRanges intersection_of(const KeyRanges& a, const KeyRanges& b);
KeyRanges union_of(const KeyRanges& a, const KeyRanges& b);
KeyRanges difference_of(const KeyRanges& set, const KeyRanges& removed);

}  // namespace roamtree

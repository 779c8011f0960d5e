// Which keys a copy of a group holds, at the end of its log. A replica applies nothing without a
// leader, so this follows the moves in the entries that it has yet to apply.
#pragma once

#include <vector>

#include "base/key_ranges.h"
#include "replica/quarantined_replicas.h"
#include "replica/replica.h"

namespace roamtree::control {

struct HeldKeys {
  KeyRange keys;
  uint64_t epoch = 0;
};
// They do not overlap, and are in any order.
using Holdings = std::vector<HeldKeys>;

Holdings holdings_of(const replica::Replica& replica);
Holdings holdings_of(GroupId group, const replica::QuarantinedData& copy);
KeyRanges keys_of(const Holdings& holdings);
Holdings without(const Holdings& holdings, const KeyRanges& removed);

}  // namespace roamtree::control

// Tells whether the parts of a write have seen holds *half ended*: one gone, and another standing
// whose given end (group/given_ends.h) may be the same, or whose expiry time is no later.
// part_holds.h has the invariant.
#pragma once

#include <cstdint>
#include <span>

#include "proto/atomic.pb.h"

namespace roamtree::home {

struct PartView {
  const pb::HoldsMet* met = nullptr;
  // Its group's time, at an instant that is the same for all parts.
  uint64_t time_ms = 0;
};

bool is_half_ended(std::span<const PartView> parts);

// The least that must be added to every part's time, for steps that are run again as of those times
// to see no holds half ended.
int64_t wait_for_ends_ms(std::span<const PartView> parts);

}  // namespace roamtree::home

// The numbers that keep superseded restores out. backup/restore_jobs.h tells the protocol.
//
// From its high end, a fence holds the cluster's era, a count of its restores, and random bits.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/era.h"

namespace roamtree {

// A rescue may lose a group's fence, so each group refuses those of earlier eras than its keys'.
constexpr uint64_t least_fence_in(Era era) { return uint64_t{raw(era)} << 48; }

// The random bits let only one of two rivals find its own fence in the standby's record.
constexpr uint64_t fence_above(uint64_t fence, Era era, uint64_t random) {
  constexpr uint64_t kRandomBits = (uint64_t{1} << 24) - 1;
  return ((std::max(fence, least_fence_in(era)) | kRandomBits) + 1) | (random & kRandomBits);
}

}  // namespace roamtree

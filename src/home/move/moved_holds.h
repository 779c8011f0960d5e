// Keeps the time that holds have left when they move to another group: step 6 of
// group/group_time.h.
#pragma once

#include <optional>

#include "home/leadership.h"
#include "proto/move.pb.h"

namespace roamtree::home {

// What the source's home states with an offer. Most members must have votes, and have just spoken:
// the holds gain as much as their word is old.
pb::PresentTime present_time_of(const Leadership& source);

// What the target must add to the ends of the offer's holds. A majority must have spoken since the
// offer came. Empty if the target may not date a hold yet.
std::optional<int64_t> shift_for(const pb::PresentTime& source, Leadership& target);
// Adds it, or has the target owe it.
void apply_shift(int64_t shift_ms, const Leadership& target, pb::Slice& offer);

}  // namespace roamtree::home

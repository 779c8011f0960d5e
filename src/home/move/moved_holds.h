// Keeps the time that holds have left when they move to another group: step 6 of
// group/group_time.h.
#pragma once

#include <optional>

#include "home/leadership.h"
#include "proto/move.pb.h"

namespace roamtree::home {

// What the source's home states with an offer.
pb::PresentTime present_time_of(const Leadership& source);

// What the target must add to the ends of the offer's holds. The offer came `age` ago, and a
// majority has spoken since. Empty if the target may not date a hold yet.
std::optional<int64_t> shift_for(const pb::PresentTime& source, Leadership& target, Duration age);

}  // namespace roamtree::home

// Finds a call that saw a hold after the hold should have been gone (promise 7).
//
// The history checker lets a hold last for ever, since it knows no wall clock. The simulator knows
// the right time, and answers carry each hold's expiry time, so here the bound is exact.
#pragma once

#include <functional>
#include <string>

#include "check/history.h"

namespace roamtree::sim {

// Describes the first such call, or returns "". A write may find no hold whose time had come when
// the write began, and a read none whose time had come `grace` earlier. Faults of clocks add
// `excused(key, end)` to that, for a hold on that key and a call that ended then.
std::string find_late_hold(
    const check::History& history, Duration grace,
    const std::function<Duration(std::string_view, Instant)>& excused = nullptr);

}  // namespace roamtree::sim

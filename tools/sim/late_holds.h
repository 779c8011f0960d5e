// Finds a call that saw a hold after the hold should have been gone (promise 7).
//
// The history checker lets a hold last for ever, since it knows no wall clock. The simulator knows
// the right time, and answers carry each hold's expiry time, so here the bound is exact. It applies
// only to calls that ended before any server's wall clock was stepped.
#pragma once

#include <string>

#include "check/history.h"

namespace roamtree::sim {

// Describes the first such call, or returns "". A write may find no hold whose time had come when
// the write began, and a read none whose time had come `grace` earlier.
std::string find_late_hold(const check::History& history, Duration grace);

}  // namespace roamtree::sim

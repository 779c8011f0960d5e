// Switches for a trial. Bits: 1, no sender's thread; 2, that thread from 30% busy; 4, it may share
// the loop's core; 8, a link that has heard nothing since its last packet waits half a gap more.
#pragma once

#include <cstdlib>

namespace roamtree::net {
inline int capacity_trial = std::getenv("X_TRIAL") ? std::atoi(std::getenv("X_TRIAL")) : 0;
}

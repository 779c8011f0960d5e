// The faults of a run in which two strike together, whenever the cluster is healthy again.
#pragma once

#include <string>

#include "sim/nemesis.h"

namespace roamtree::sim {

// Goes on for the length of the run. Returns what went wrong, or "".
std::string strike_in_pairs(Nemesis& nemesis);

}  // namespace roamtree::sim

// Shrinks bounds far below their real values, so that a run of a few hundred keys reaches what
// happens at each, and beyond it.
#pragma once

#include "sim/fault_model.h"

namespace roamtree::sim {

// Shrinks some of the model's settings, and some of the process's Bounds (base/bound.h), and names
// them in `model.small_bounds`. Those named there already are shrunk as it says. Every other Bound
// gets its usual value.
FaultModel with_small_bounds(FaultModel model);

// How many calls a home can have waiting, or writes in its log, if those bounds have been shrunk.
// Otherwise there is no limit.
size_t calls_admitted_at_once(const FaultModel& model, bool are_writes);

}  // namespace roamtree::sim

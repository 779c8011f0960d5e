// The `random` workload: the operations of one shape. See shape.h for what a shape may be.
//
// Held still, a shape has a flat rate and a hot set that stays where it begins. Its fills, queues
// and drains become inserts and deletes in place, with the same skew: what went to the ends of a
// lane goes to the thousand keys beside that lane's beginning.
#pragma once

#include <memory>

#include "traffic/shape.h"
#include "traffic/workload.h"

namespace roamtree::traffic {

std::unique_ptr<Workload> make_random_workload(const Shape& shape, const WorkloadSettings& settings,
                                               uint32_t client);

}  // namespace roamtree::traffic

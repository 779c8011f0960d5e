// Says what each operation of several steps promises, as accesses (joint.h):
//  - An atomic, an add or a touch is one access. One that failed reads only its failed step's key.
//  - A claim is one access for its run and its steps, and a sighting for each run that it passed.
//  - A take is a delete of each row that it returned, and a sighting of each earlier key's absence.
//  - A count sights enough keys present, and enough absent.
//  - A delete-range is a delete of each key.
// If the outcome is unknown, each thing that the call may have written is an optional access.
#pragma once

#include <span>
#include <vector>

#include "check/joint.h"
#include "check/split.h"

namespace roamtree::check {

KeyNames keys_named_by_joint_calls(const History& history, std::span<const uint32_t> calls);

// Gathers the accesses of the joint calls and requests, and all other accesses to their keys, which
// it marks in `keys`. Adds a violation for each result that no state of those keys could give.
JointHistory join_keys(const History& history, std::span<const uint32_t> calls,
                       std::span<const Request> requests, KeyHistories& keys,
                       std::vector<Violation>& violations);

}  // namespace roamtree::check

// Turns accesses that cannot be put in order into a violation for a person to read: which promise a
// user sees broken, on which keys, and by which calls.
#pragma once

#include <string_view>
#include <vector>

#include "check/access.h"
#include "check/checker.h"
#include "check/joint.h"

namespace roamtree::check {

Violation name_violation(const History& history, std::string_view name, const KeyHistory& key,
                         const std::vector<Access>& witness);
Violation name_violation(const History& history, const JointHistory& keys,
                         const JointHistory& witness);

}  // namespace roamtree::check

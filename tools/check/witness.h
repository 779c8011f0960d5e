// Shrinks a history that cannot be linearized to a few accesses that show it.
//
// Every step only takes knowledge away: it forgets what came before some time, or forgets a result.
// So a witness proves the whole history wrong, even where searching the whole would take too long.
#pragma once

#include <optional>
#include <span>

#include "check/access.h"
#include "check/joint.h"

namespace roamtree::check {

// A history that cannot be linearized, with as few definite accesses as could be found by looking
// outwards from `near`. Empty if quick searches find none.
std::optional<KeyHistory> find_witness(const KeyHistory& key, Instant near);
// The same for several keys, of which it keeps as few of the first `suspects` as it can.
std::optional<JointHistory> find_witness(const JointHistory& keys, Instant near,
                                         std::span<const KeyId> suspects);

}  // namespace roamtree::check

// Moves whose ends are in a copy's log. The copy no longer holds their keys (control/held_keys.h),
// but it has their rows until it has applied those entries, and they may be the last copy. So they
// are guarded like any others (control/last_copies.h), and a rescue reads them by replaying only
// the entries before the end (control/orphan_reader.h).
#pragma once

#include <vector>

#include "control/held_keys.h"

namespace roamtree::control {

struct EndedMove {
  HeldKeys given;
  // Counted from the copy's checkpoint.
  size_t entries_before = 0;
};

std::vector<EndedMove> ended_moves_of(GroupId group, const replica::QuarantinedData& copy);

// The keys that the copy holds, and those of its ended moves.
Holdings recoverable_from(const replica::Replica& replica);
Holdings recoverable_from(GroupId group, const replica::QuarantinedData& copy);

}  // namespace roamtree::control

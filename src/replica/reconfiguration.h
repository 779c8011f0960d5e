// Brings a group's voters into line with a wanted list, one safe change at a time.
//
// A new member is a learner before it votes, and votes before any voter is removed, so the group
// never has fewer copies than it began with or is meant to have.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "raft/raft.h"

namespace roamtree::replica {

// Begins a transfer of leadership, or returns false.
using TransferLeadership = absl::FunctionRef<bool(PeerId successor)>;

// Does nothing unless `raft` leads and its last change is complete.
void take_step_towards(std::span<const PeerId> wanted, raft::Raft& raft, Instant now,
                       TransferLeadership transfer);

}  // namespace roamtree::replica

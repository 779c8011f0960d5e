// Brings a group's voters into line with a wanted list, one safe change at a time.
//
// A new member is a learner before it votes, and votes before any voter is removed, so the group
// never has fewer copies than it began with or is meant to have. Only copies that work are counted:
// a voter that is to leave stays for as long as it stands in for one that is silent or stalled.
//
// A disk that has just hung looks like one that has nothing to do. So before a voter is given up,
// the leader logs a *trial entry*, and those that take its place must have stored it. A leaver that
// has failed itself is left to be demoted (raft/leader.h), unless it costs the group its quorum.
//
// No step gives a failure domain more votes than it is to have: one of three, or two of five. So
// every quorum spans two domains, and the loss of one leaves a quorum, except for the moment in
// which a group passes from three voters to five, or back. A demoted member counts as a voter here,
// since any leader may give it its vote back.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "raft/raft.h"

namespace roamtree::replica {

// Begins a transfer of leadership, or returns false.
using TransferLeadership = absl::FunctionRef<bool(PeerId successor)>;

// Whether two servers are in different failure domains: machines, or zones if there are three.
using AreApart = absl::FunctionRef<bool(PeerId, PeerId)>;
inline bool all_are_apart(PeerId /*one*/, PeerId /*other*/) { return true; }

struct Goal {
  std::span<const PeerId> voters;
  AreApart are_apart;
};

// The trial entry of the change that is under way.
class Trial {
 public:
  // Returns the entry's index, or nothing if the log takes no entry. A new one is logged unless the
  // last was asked for a moment ago, in the same term and for the same voters.
  std::optional<raft::Index> entry(const Goal& goal, raft::Raft& raft, Instant now);

 private:
  std::optional<raft::Index> entry_;
  raft::Term term_{};
  std::vector<PeerId> voters_;
  Instant asked_at_{};
};

// Does nothing unless `raft` leads and its last change is complete.
void take_step_towards(const Goal& goal, raft::Raft& raft, Trial& trial, Instant now,
                       TransferLeadership transfer);

}  // namespace roamtree::replica

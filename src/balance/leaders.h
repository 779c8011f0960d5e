// Chooses which member should lead each group: the one that the directory lists first.
//
// Every server that leads anything has a link to each caller, and one to each of its followers. So
// while packets are dear, the topology asks for leaders to be *gathered*: the groups that have the
// same members are all led by one of them, which makes a third as many links. Otherwise leaders are
// *spread*, and all cores share the work. Either way a relay leads only if nobody else can.
//
// A gathered leader sets the tail of all its groups' calls. So it keeps off a machine that has
// another busy server, and still more off one whose host takes much of its time. A spread leader
// only keeps off a machine that is starved.
//
// This is only a wish. A slow server still hands its groups over, and is not given them back until
// it has recovered (control/slow_server_detector.h). See journal/gathered-leaders.md and
// journal/starved-leaders.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace roamtree::balance {

// The share of each server's time that its machine's host has lately taken, if any.
using StolenShares = absl::flat_hash_map<PeerId, float>;

// A machine that loses this share is *starved*: its leaders fall behind under the lightest load.
inline constexpr float kStarvedShare = 0.3F;

// Reorders the members of the groups that `may_change`, but never of group 0. A second call changes
// nothing.
void choose_leaders(pb::Directory& directory,
                    absl::FunctionRef<bool(const pb::Directory::Group&)> may_change,
                    const StolenShares& stolen = {});

}  // namespace roamtree::balance

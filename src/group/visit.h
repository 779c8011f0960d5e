// One visit of a claim, a take or a delete-range to a group (walk/travel.h): what it finds there,
// and so what it will change. Planning changes nothing. The WriteApplier then makes the change and
// records the result, in the same entry.
//
// A visit reads a bounded number of leaves, so that no entry takes long to apply, and leaves the
// rest to the next visit. Within that bound, a claim or a delete-range also deals with the group's
// later keys ahead of their turn, so that keys which alternate between groups cost a visit for each
// group and not for each branch. A row whose time to live has ended counts as absent.
//
// No visit passes over a key that an intent (intents.h) has pinned, since the intent may yet abort,
// or may have committed already. A claim is held up if its next run depends on such a key. A take
// or a delete-range goes as far as the first, and is held up once that is its own key.
#pragma once

#include <cstdint>
#include <string>

#include "base/key_ranges.h"
#include "group/evaluation.h"
#include "group/gapless_leaves.h"
#include "group/intents.h"
#include "group/owned_branches.h"
#include "proto/travel.pb.h"
#include "proto/walk.pb.h"

namespace roamtree::group {

// What a visit may see of its group.
struct Visited {
  tree::NodeSource& nodes;
  const OwnedBranches& branches;
  const Intents& intents;
  GaplessLeaves& gapless_leaves;
  uint64_t now_ms = 0;
  // For a take whose client has found no row from its place up to this key. Otherwise empty.
  std::string_view empty_until;
  // As in LoggedWrite.
  NodeId leaf_hint = kNoNode;
};

struct VisitPlan {
  // The rest has a meaning only if this is kPassed. Planning never says kFailed.
  Verdict verdict = Verdict::kPassed;
  pb::Visit result;
  // The packed steps that insert the run which a claim has found, and their time to live.
  std::string inserts;
  uint64_t ttl_ms = 0;
  // The ranges to be erased, each within one branch.
  KeyRanges erased;
};

// The group must serve the key of the travel's place.
VisitPlan plan_visit(pb::Write::Kind kind, const pb::Travel& travel, const Visited& group);
// Whether a claim would stop in this group. It is only a guess, which is quicker than planning if
// the first span ends in free keys.
bool seems_to_stop_here(const pb::Travel& claim, const Visited& group);

}  // namespace roamtree::group

// Holds what one watch was given against the history of the workload's calls (workload.h).
#pragma once

#include <string>
#include <vector>

#include "base/keys.h"
#include "check/history.h"

namespace roamtree::sim {

// One watch, from its beginning until it fell behind or the run ended.
struct WatchRecord {
  KeyRange range;
  bool with_rows = false;
  Instant in_force_at = kNever;
  // Without their tokens. Those that say nothing new are left out.
  std::vector<Watched> batches;
};

// Returns the promise that the watch broke, or "". These are the promises:
//
//  - Each change lies in the range, and finds its key as the changes before it left it.
//  - Each value appears once, and no write that was refused appears at all.
//  - A key's values appear in an order that their calls allow, and none that was acknowledged is
//    passed over.
//  - At an instant, no write has appeared without those that were acknowledged before it began, and
//    no part of an atomic or a claim without the rest.
std::string check_watch(const WatchRecord& watch, const check::History& history);

}  // namespace roamtree::sim

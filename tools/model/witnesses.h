// A model of a read that witnesses confirm (src/walk/witnesses.h).
//
// The first voter is the home, in term 1, and hears of nothing unless a step says so. Meanwhile any
// voter may be elected in term 2, one address may get a later process with an old disk while the
// earlier one runs on, or the clocks may pass the end of a hold one by one. A server that has lost
// its vote still follows the home. Any process may speak as a witness at any time, before the call
// too, and its word may arrive at any later time.
#pragma once

#include "model/explore.h"

namespace roamtree::model::witnesses {

// Each drops one rule of the protocol.
enum class Flaw {
  kNone,
  kTakesAnEarlierWord,
  kIgnoresTheTerm,
  kIgnoresTheIncarnation,
  kIgnoresTheHomesGeneration,
  kHomeNamesASupersededProcess,
  kTakesAnyMember,
  kOneWitnessIsEnough,
  kIgnoresTheClock,
};

struct Scenario {
  // At most five.
  int voters = 3;
  // If so the reply shows a hold, and no process is replaced.
  bool has_hold = false;
  Flaw flaw = Flaw::kNone;
};

// Looks for a reply that is believed, though it was out of date before its call began.
Findings search(const Scenario& scenario);

}  // namespace roamtree::model::witnesses

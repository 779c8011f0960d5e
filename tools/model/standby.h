// A model of the fence that keeps feeders out of a standby once it has taken over, by the rules of
// feature level 6 (group/restore_fences.h).
//
// Three feeders and a takeover start at any times, and may pause between any two steps. One key
// moves between two groups. After the takeover, a rescue may give the key to a group that has no
// fence. The random bits of a fence are its process's number.
#pragma once

#include "model/explore.h"

namespace roamtree::model::standby {

// Each drops one rule of the protocol.
enum class Flaw {
  kNone,
  kTakeoverRaisesNoFence,
  kSliceCarriesNoFence,
  kFeederBeginsAboveAnyFence,
  kLateRecordIsBelieved,
  kFenceHasNoEra,
};

// Looks for a feeder's write that runs after a takeover, or after that of a later feeder.
Findings search(Flaw flaw);

}  // namespace roamtree::model::standby

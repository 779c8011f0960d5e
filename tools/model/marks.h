// A model of marks, which cut the logs of all groups at one instant (src/home/marks).
//
// There are two groups, and a third may be added at any time. The work is two plain writes, a batch
// across groups and a move. An entry counts as acknowledged as soon as it is proposed, which gives
// the most pairs that the cut must keep in order. An election may lose whatever a home has heard.
#pragma once

#include "model/explore.h"

namespace roamtree::model::marks {

// Each drops one rule of the protocol.
enum class Flaw {
  kNone,
  kFlipsBeforeAllAreArmed,
  kUsesAnEarlierAnswer,
  kNewHomeIsNotArmed,
  kSuccessorSaysNo,
  kSilenceMeansNo,
  kSliceCarriesNoMark,
  kDecisionDoesNotAsk,
  kResolutionDoesNotAsk,
  kCountsDespiteANewGroup,
};

// Looks for a mark that counts, and holds an entry without one that ended before it began.
Findings search(Flaw flaw);

}  // namespace roamtree::model::marks

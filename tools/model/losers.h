// A model of losing writes that are answered with no log entry (src/home/losers.h).
//
// One client makes up to three attempts at an insert, while others take and free the key. Any
// attempt or reply may be lost, delayed or overtaken. A server may refuse an attempt, pass it on,
// or take it back from its log unapplied, as a move or a pin makes it do. The home may be deposed
// without knowing it, and then keeps an old copy of the key.
#pragma once

#include "model/explore.h"

namespace roamtree::model::losers {

// Each drops one rule of the protocol.
enum class Flaw {
  kNone,
  kMarksACallersId,
  kAcceptsAnyNo,
  kPassesOnACopy,
  kSkipsConfirmation,
  kWinnerKeepsItsMark,
};

// Looks for an insert that is made twice, or whose caller is told what did not happen.
Findings search(Flaw flaw);

}  // namespace roamtree::model::losers

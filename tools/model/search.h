// Visits every state that the model of recovery can reach within a scope.
#pragma once

#include "model/explore.h"
#include "model/protocol.h"

namespace roamtree::model {

Findings search(const Scope& scope, Flaw flaw = Flaw::kNone);

}  // namespace roamtree::model

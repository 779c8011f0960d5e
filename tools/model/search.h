// Visits every state that the model can reach within a scope, depth first.
//
// Only a 64-bit hash of each state is kept. Among a hundred million states, the chance that two
// collide, and one is skipped, is about 1 in 4,000; the hash is seeded afresh in each run.
#pragma once

#include <cstdint>
#include <string>

#include "model/protocol.h"

namespace roamtree::model {

struct Findings {
  uint64_t states = 0;
  // The steps to the first violation, one on each line, and then what is wrong. "" if there is
  // none.
  std::string counterexample;
};

Findings search(const Scope& scope, Flaw flaw = Flaw::kNone);

}  // namespace roamtree::model

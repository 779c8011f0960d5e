// Visits every state that a model can reach, depth first.
//
// Only a 64-bit hash of each state's bytes is kept, so a state must have no padding. Among a
// hundred million states, the chance that two collide, and one is skipped, is about 1 in 4,000; the
// hash is seeded afresh in each run.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace roamtree::model {

struct Findings {
  uint64_t states = 0;
  // The steps to the first violation, one on each line, and then what is wrong. "" if there is
  // none.
  std::string counterexample;
};

// `for_each_step(state, visit)` calls `visit(step, next)` for each step that can follow `state`.
// `violation(state)` says what is wrong, or "". `describe(step, next)` gives a line, with its end.
template <typename State>
Findings explore(const State& initial, auto for_each_step, auto violation, auto describe) {
  absl::flat_hash_set<uint64_t> seen;
  std::string counterexample;
  // The counterexample is written from its end, as the recursion unwinds.
  const auto visit = [&](const auto& self, const State& state) -> void {
    const std::string_view bytes(reinterpret_cast<const char*>(&state), sizeof state);
    if (!seen.insert(absl::Hash<std::string_view>()(bytes)).second) return;
    counterexample = violation(state);
    if (!counterexample.empty()) return;
    for_each_step(state, [&](const auto& step, const State& next) {
      if (!counterexample.empty()) return;
      self(self, next);
      if (!counterexample.empty()) counterexample.insert(0, describe(step, next));
    });
  };
  visit(visit, initial);
  return {seen.size(), counterexample};
}

}  // namespace roamtree::model

// Holds a history against the promises. Deterministic, and safe to call from any thread.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "check/history.h"

namespace roamtree::check {

enum class Rule {
  kLinearizability,
  kDurability,
  kAtMostOnce,
  kScan,
  kMinority,
  kExpiry,
  kAtomicity,
  kPassedOver,
  // Not a promise: the checker could not tell, which is not a pass.
  kUndecided,
};

struct Violation {
  Rule rule;
  std::string explanation;
  // The fewest calls found that show it, as indexes into History::calls, in order of their starts.
  std::vector<size_t> calls;
};

struct CheckSettings {
  // The most steps to spend on one key, or on all that are checked together, beyond a few for each
  // call: some seconds' worth.
  uint64_t steps_per_key = 20'000'000;
  // One fault often breaks many keys, and the first few tell the story.
  size_t max_violations = 20;
};

struct Verdict {
  // The smallest first.
  std::vector<Violation> violations;
  size_t keys = 0;
  // Writes that may or may not have taken effect.
  size_t unknown_writes = 0;

  bool ok() const { return violations.empty(); }
};

Verdict check_history(const History& history, const CheckSettings& settings = {});

// Several lines for a person to read: the rule, the explanation and the calls.
std::string describe(const Violation& violation, const History& history);

}  // namespace roamtree::check

// What the tests of the model of recovery share.
#pragma once

#include <gtest/gtest.h>

#include <iostream>

#include "model/search.h"

namespace roamtree::model {

inline void expect_safe(const Scope& scope) {
  const Findings findings = search(scope);
  std::cout << findings.states << " states\n";
  EXPECT_TRUE(findings.counterexample.empty()) << findings.counterexample;
}

// Within the scope the model is safe with a rule, and is not with the flaw that breaks it.
inline void expect_needed(const Scope& scope, Flaw flaw) {
  expect_safe(scope);
  const std::string counterexample = search(scope, flaw).counterexample;
  std::cout << counterexample << '\n';
  EXPECT_NE(counterexample, "");
}

}  // namespace roamtree::model

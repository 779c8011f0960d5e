#include "model/witnesses.h"

#include <gtest/gtest.h>

namespace roamtree::model::witnesses {
namespace {

TEST(Witnesses, NoStaleReplyIsBelieved) {
  uint64_t states = 0;
  for (const int voters : {2, 3, 4, 5}) {
    for (const bool has_hold : {false, true}) {
      const Findings findings = search({.voters = voters, .has_hold = has_hold});
      EXPECT_EQ(findings.counterexample, "") << voters << " voters";
      states += findings.states;
    }
  }
  EXPECT_GT(states, 100'000U);
  RecordProperty("states", std::to_string(states));
}

TEST(Witnesses, EveryRuleIsNeeded) {
  for (const Flaw flaw : {Flaw::kTakesAnEarlierWord, Flaw::kIgnoresTheTerm,
                          Flaw::kIgnoresTheIncarnation, Flaw::kIgnoresTheHomesGeneration,
                          Flaw::kHomeNamesASupersededProcess, Flaw::kTakesAnyMember}) {
    EXPECT_NE(search({.flaw = flaw}).counterexample, "") << "flaw " << static_cast<int>(flaw);
  }
  EXPECT_NE(search({.voters = 5, .flaw = Flaw::kOneWitnessIsEnough}).counterexample, "");
  EXPECT_NE(search({.has_hold = true, .flaw = Flaw::kIgnoresTheClock}).counterexample, "");
}

}  // namespace
}  // namespace roamtree::model::witnesses

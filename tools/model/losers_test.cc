#include "model/losers.h"

#include <gtest/gtest.h>

namespace roamtree::model::losers {
namespace {

TEST(Losers, ACallerIsToldWhatItsWriteDid) {
  const Findings findings = search(Flaw::kNone);
  EXPECT_EQ(findings.counterexample, "");
  EXPECT_GT(findings.states, 10'000U);
  RecordProperty("states", std::to_string(findings.states));
}

TEST(Losers, EveryRuleIsNeeded) {
  for (const Flaw flaw : {Flaw::kMarksACallersId, Flaw::kAcceptsAnyNo, Flaw::kPassesOnACopy,
                          Flaw::kSkipsConfirmation, Flaw::kWinnerKeepsItsMark}) {
    EXPECT_NE(search(flaw).counterexample, "") << "flaw " << static_cast<int>(flaw);
  }
}

}  // namespace
}  // namespace roamtree::model::losers

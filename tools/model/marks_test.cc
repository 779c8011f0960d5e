#include "model/marks.h"

#include <gtest/gtest.h>

namespace roamtree::model::marks {
namespace {

TEST(Marks, ACutHoldsWhateverItsEntriesFollowed) {
  const Findings findings = search(Flaw::kNone);
  EXPECT_EQ(findings.counterexample, "");
  EXPECT_GT(findings.states, 100'000U);
  RecordProperty("states", std::to_string(findings.states));
}

TEST(Marks, EveryRuleIsNeeded) {
  for (const Flaw flaw :
       {Flaw::kFlipsBeforeAllAreArmed, Flaw::kUsesAnEarlierAnswer, Flaw::kNewHomeIsNotArmed,
        Flaw::kSuccessorSaysNo, Flaw::kSilenceMeansNo, Flaw::kSliceCarriesNoMark,
        Flaw::kDecisionDoesNotAsk, Flaw::kResolutionDoesNotAsk, Flaw::kCountsDespiteANewGroup}) {
    EXPECT_NE(search(flaw).counterexample, "") << "flaw " << static_cast<int>(flaw);
  }
}

}  // namespace
}  // namespace roamtree::model::marks

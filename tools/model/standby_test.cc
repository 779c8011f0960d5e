#include "model/standby.h"

#include <gtest/gtest.h>

namespace roamtree::model::standby {
namespace {

TEST(Standby, NoFeederWritesAfterItsSuccessor) {
  const Findings findings = search(Flaw::kNone);
  EXPECT_EQ(findings.counterexample, "");
  RecordProperty("states", std::to_string(findings.states));
}

TEST(Standby, EveryRuleIsNeeded) {
  for (const Flaw flaw :
       {Flaw::kTakeoverRaisesNoFence, Flaw::kSliceCarriesNoFence, Flaw::kFeederBeginsAboveAnyFence,
        Flaw::kLateRecordIsBelieved, Flaw::kFenceHasNoEra}) {
    EXPECT_NE(search(flaw).counterexample, "") << "flaw " << static_cast<int>(flaw);
  }
}

}  // namespace
}  // namespace roamtree::model::standby

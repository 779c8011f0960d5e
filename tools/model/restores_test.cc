#include "model/restores.h"

#include <gmock/gmock.h>

namespace roamtree::model::restores {
namespace {

using enum Command;
using testing::EndsWith;

TEST(Restores, NoSaleIsLostHoweverThreeCommandsMeet) {
  for (const std::vector<Command>& commands : {std::vector{kFeeder, kFeeder, kPlain},
                                               {kFeeder, kPlain, kPlain},
                                               {kFeeder, kPlain, kReplace},
                                               {kFeeder, kReplace, kReplace}}) {
    EXPECT_EQ(search(commands, Flaw::kNone).counterexample, "");
  }
}

TEST(Restores, EveryRuleIsNeeded) {
  for (const Flaw flaw : {Flaw::kEndedJobsAreForgotten, Flaw::kRescueIsIgnored}) {
    EXPECT_THAT(search({kFeeder, kPlain}, flaw).counterexample, EndsWith("A sale was undone."));
  }
  for (const Flaw flaw :
       {Flaw::kOnlyStandbysAreFenced, Flaw::kLaterRestoreIsIgnored, Flaw::kSliceCarriesNoFence}) {
    EXPECT_THAT(search({kReplace, kReplace}, flaw).counterexample, EndsWith("A sale was undone."));
  }
  EXPECT_THAT(search({kFeeder}, Flaw::kStandbyTakesWrites).counterexample,
              EndsWith("A standby took a sale."));
  EXPECT_THAT(search({kFeeder, kFeeder, kPlain}, Flaw::kTakeoverIsNotRecorded).counterexample,
              EndsWith("A feeder superseded a takeover."));
}

}  // namespace
}  // namespace roamtree::model::restores

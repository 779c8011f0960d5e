// The model of recovery with five replicas, of which two may have bad disks at once.
// journal/five-replicas.md has the results, also of the larger scopes.
#include "base/probes.h"
#include "model/testing.h"

namespace roamtree::model {
namespace {

constexpr Servers kFive = A | B | C | D | E;

constexpr std::string_view kAWriteIsLeftOnOneDisk = R"(
A appends a write
A sends its log to B
A sends its log to C
A restarts with an empty disk
B restarts with an empty disk
)";

constexpr std::string_view kThreeHaveNearlyBecomeFive = R"(
A begins to promote D
A sends its log to B
A finishes the change
A sends its log to B
A sends its log to D
A begins to promote E
A sends its log to B
A sends its log to D
)";

constexpr std::string_view kATwinHasBeenReplaced = R"(
B is replaced while it runs on (term 1, 1 entries)
B is answered by A
B is answered by C
B is answered by D
B is answered by E
B is answered by A
B is answered by C
B is answered by D
B is answered by E
A appends a write
A sends its log to B
A sends its log to C
)";

// D and E have heard nothing of it, and C and F have forgotten it.
constexpr std::string_view kASixthHasHadItsVote = R"(
A begins to promote F
A sends its log to B
A sends its log to C
A finishes the change
A sends its log to B
A sends its log to C
A sends its log to F
A begins to remove E
A sends its log to B
A sends its log to F
A appends a write
A sends its log to C
A sends its log to F
C restarts with an old disk (term 1, 1 entries)
F restarts with an old disk (term 1, 1 entries)
F is answered by C
F is answered by D
F is answered by E
C is answered by A
C is answered by B
C is answered by D
C is answered by E
C is answered by F
)";

TEST(Five, AWriteAndTwoFollowersDisks) {
  expect_safe({.voters = kFive, .fragile = B | C, .budget = {.writes = 1, .lost_disks = 2}});
  EXPECT_GT(Probe::counts().at("model: a survey ended while two disks were lost"), 0);
}

TEST(Five, AWriteAndTheDisksOfTheLeaderAndAFollower) {
  expect_safe({.voters = kFive,
               .fragile = A | B,
               .budget = {.writes = 1, .lost_disks = 2},
               .slow_syncs = true});
}

TEST(Five, ThreeEmptyDisksStopTheGroup) {
  expect_needed({.voters = kFive,
                 .budget = {.writes = 1, .evident_losses = 3},
                 .opening = kAWriteIsLeftOnOneDisk},
                Flaw::kCountEmptyDisks);
}

TEST(Five, ALearnerCannotCountEveryAnswer) {
  expect_needed({.voters = kFive,
                 .learners = F,
                 .budget = {.writes = 1, .changes = 2, .lost_disks = 2},
                 .opening = kASixthHasHadItsVote},
                Flaw::kLearnerCountsAnyVoter);
}

TEST(Five, NoVoterCanBeExcusedEvenWithOneOldDisk) {
  expect_needed({.voters = kFive, .fragile = B, .budget = {.writes = 1, .lost_disks = 1}},
                Flaw::kExcuseOneOfFiveVoters);
}

TEST(Five, TwoOfFourVotersCanCommitByThemselves) {
  expect_needed({.voters = A | B | C | D,
                 .demoted = E,
                 .fragile = A | B,
                 .budget = {.changes = 1, .evident_losses = 2},
                 .opening = "A begins to demote D\nA sends its log to B"},
                Flaw::kCountOnThePresentQuorum);
}

// These take up to a minute each. Run them after any change to recovery or membership.
TEST(DISABLED_LargerFive, AWriteAndAnyTwoDisks) {
  expect_safe({.voters = kFive, .budget = {.writes = 1, .lost_disks = 2}, .slow_syncs = true});
}

TEST(DISABLED_LargerFive, AnElectionAndTwoDisks) {
  expect_safe({.voters = kFive,
               .fragile = B | C,
               .budget = {.campaigns = 1, .lost_disks = 2},
               .opening = "E stands for election"});
}

TEST(DISABLED_LargerFive, ADemotionAndTwoDisks) {
  expect_safe({.voters = kFive,
               .fragile = A | B,
               .budget = {.changes = 1, .lost_disks = 2},
               .opening = "A begins to demote E"});
}

TEST(DISABLED_LargerFive, ADemotedMembersDiskAndAVoters) {
  expect_safe({.voters = kFive,
               .fragile = B | E,
               .budget = {.changes = 1, .lost_disks = 2},
               .opening = "A begins to demote E"});
}

TEST(DISABLED_LargerFive, ATwinAndAnotherDisk) {
  expect_safe(
      {.voters = kFive, .fragile = A | B, .budget = {.writes = 1, .lost_disks = 2, .twins = 1}});
}

TEST(DISABLED_LargerFive, ATokenAndTwoDisks) {
  expect_safe(
      {.voters = kFive,
       .fragile = A | B,
       .budget = {.writes = 1, .kills = 1, .lost_disks = 2},
       .tokens = true,
       .opening = "A appends a write\nA sends its log to B\nA sends its log to C\nD is killed"});
}

// A member in transit counts as a fifth vote, so two empty disks do not stop these groups.
TEST(DISABLED_LargerFive, TwoEmptyDisksDuringTwoDemotions) {
  expect_safe({.voters = kFive,
               .fragile = A | B,
               .budget = {.changes = 2, .evident_losses = 2},
               .opening = "A begins to demote E\nA sends its log to B\nA sends its log to C"});
}

TEST(DISABLED_LargerFive, TwoEmptyDisksAfterAPromotionWasAbandoned) {
  expect_safe({.voters = A | B | C | D,
               .demoted = E,
               .fragile = B | C,
               .budget = {.campaigns = 1, .changes = 2, .evident_losses = 2},
               .opening = "A begins to promote E\nB stands for election\nB gets the vote of C\n"
                          "B gets the vote of D\nB becomes leader\nB sends its log to C"});
}

TEST(DISABLED_LargerFive, ATwinThatRestartsAndAnotherDisk) {
  expect_safe({.voters = kFive,
               .fragile = A | B,
               .budget = {.writes = 1, .kills = 1, .lost_disks = 2, .twins = 1},
               .claims = true,
               .tokens = true,
               .opening = kATwinHasBeenReplaced});
}

TEST(DISABLED_LargerFive, TwoDisksFromWhenThereWereThree) {
  expect_safe({.learners = D | E,
               .fragile = A | B,
               .budget = {.changes = 2, .lost_disks = 2},
               .opening = kThreeHaveNearlyBecomeFive});
}

}  // namespace
}  // namespace roamtree::model

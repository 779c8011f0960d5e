// Every schedule of a few faults and changes of membership. journal/model-check.md has the results,
// also of the larger scopes, which --gtest_also_run_disabled_tests adds.
#include <gmock/gmock.h>

#include "base/probes.h"
#include "model/testing.h"

namespace roamtree::model {
namespace {

using testing::HasSubstr;

// A is the only voter that B's twin knows, and the group then moves on to four.
constexpr std::string_view kATwinIsLeftBehind = R"(
B is replaced while it runs on (term 0, 0 entries)
B is answered by A
B is answered by A
A sends its log to B
A begins to promote C
A sends its log to B
A finishes the change
A sends its log to C
A sends its log to B
A begins to promote D
A sends its log to C
A finishes the change
A sends its log to B
A sends its log to D
)";

// B knows only that C was joining. D has since taken C's place.
constexpr std::string_view kAVoterIsLeftBehindBesideAJoiner = R"(
A begins to promote C
A sends its log to B
A finishes the change
A sends its log to C
A begins to promote D
A sends its log to C
A finishes the change
A sends its log to C
A sends its log to D
A begins to remove C
A sends its log to D
A finishes the change
A sends its log to D
)";

TEST(Recovery, AChangeAnElectionAndALostDiskWithSlowSyncs) {
  expect_safe(
      {.budget = {.writes = 1, .campaigns = 1, .changes = 1, .lost_disks = 1}, .slow_syncs = true});
}

TEST(Recovery, AChangeAnElectionAndTwoRecoveriesAtOnce) {
  expect_safe({.budget = {.campaigns = 1, .changes = 1, .restarts = 1, .lost_disks = 1}});
}

TEST(Recovery, AChangeAnElectionAndATwin) {
  expect_safe({.budget = {.writes = 1, .campaigns = 1, .changes = 1, .lost_disks = 1, .twins = 1}});
}

TEST(Recovery, ADemotionAPromotionAndTwoDisksLostInTurn) {
  expect_safe({.budget = {.writes = 1, .changes = 2, .lost_disks = 2}});
  // Or a rule that made everybody wait for ever would pass as well.
  EXPECT_GT(Probe::counts().at("model: recovered without the demoted member"), 0);
  EXPECT_GT(Probe::counts().at("model: refilled without the demoted member"), 0);
}

TEST(Recovery, ATwinOfOneOfTwoVoters) {
  expect_safe({.voters = A | B,
               .demoted = C,
               .budget = {.writes = 1, .campaigns = 1, .changes = 1, .lost_disks = 1, .twins = 1}});
}

TEST(Recovery, ATwinWhileAFourthServerJoins) {
  expect_safe({.learners = D, .budget = {.writes = 1, .changes = 1, .lost_disks = 1, .twins = 1}});
}

// C is dead. The group drops it for D, and the directory names it until that is done.
TEST(Recovery, WhileADemotedMemberIsBeingReplaced) {
  expect_safe({.voters = A | B,
               .demoted = C,
               .learners = D,
               .one_machine = C | D,
               .budget = {.changes = 1, .lost_disks = 1, .twins = 1},
               .opening = "A drops the demoted C"});
}

// Nobody is left who remembers the fence. With two voters, a twin counts as an old disk.
TEST(Recovery, IsKnownToFailWithTwoVotersATwinOfOneAndThenTheOthersDisk) {
  const Scope scope{
      .voters = A | B, .demoted = C, .budget = {.writes = 1, .lost_disks = 2, .twins = 1}};
  EXPECT_THAT(search(scope).counterexample, HasSubstr("'s twin"));
}

TEST(Recovery, ATwinAHungDiskAndARestart) {
  expect_safe(
      {.budget = {.writes = 1, .restarts = 1, .lost_disks = 1, .twins = 1}, .hung_disks = true});
}

TEST(Domains, TheLeaderIsSwappedAndItsMachineLosesBothDisks) {
  expect_safe({.learners = D, .one_machine = A | D, .budget = {.changes = 1, .lost_machines = 1}});
}

TEST(TwoBadDisks, AndAChange) {
  expect_safe({.budget = {.writes = 1, .changes = 1, .evident_losses = 2}});
  // Not every group that has two waits.
  EXPECT_GT(Probe::counts().at("model: a survey ended while two disks were lost"), 0);
}

TEST(TwoBadDisks, AndAnElection) {
  expect_safe({.budget = {.writes = 1, .campaigns = 1, .evident_losses = 2}});
}

TEST(Rescue, OfAnyMemberAtAnyTime) {
  expect_safe({.budget = {.writes = 1, .lost_disks = 1, .rescues = 1}});
}

// The logs of the servers that were given up may no longer name the survivor. The directory does.
TEST(Rescue, FromAMemberThatIsBeingRemoved) {
  expect_safe({.budget = {.changes = 1, .rescues = 1}, .opening = "A begins to remove C"});
}

TEST(Token, AWriteAnElectionAndALostDiskWithSlowSyncs) {
  expect_safe({.budget = {.writes = 1, .campaigns = 1, .kills = 1, .lost_disks = 1},
               .slow_syncs = true,
               .tokens = true});
  EXPECT_GT(Probe::counts().at("model: recovered without a voter"), 0);
}

TEST(Token, AndTwoBadDisks) {
  expect_safe(
      {.budget = {.writes = 1, .kills = 1, .evident_losses = 2}, .claims = true, .tokens = true});
}

TEST(Token, OfServersThatARescueFromTheDemotedMemberGaveUp) {
  expect_safe({.voters = A | B,
               .demoted = C,
               .budget = {.writes = 1, .changes = 1, .rescues = 1},
               .tokens = true});
}

TEST(TrustedDisk, ThatIsCurrentBesideALostOne) {
  expect_safe({.budget = {.writes = 1, .campaigns = 1, .restarts = 1, .lost_disks = 1},
               .trusted_disks = true});
}

// The operator's word is true, but the hung disk never got the fence. A token is void then.
TEST(TrustedDisk, IsKnownToFailIfItHungWhileAMachineWasReplacedThatRunsOn) {
  const Scope scope{.budget = {.writes = 1, .restarts = 1, .lost_disks = 1, .twins = 1},
                    .hung_disks = true,
                    .trusted_disks = true};
  EXPECT_THAT(search(scope).counterexample, HasSubstr("unsynced answer"));
}

// The larger scopes cover up to 35 million states each, where those above cover a few million at
// most (journal/model-check.md). They are off for the time and memory that this takes. Run them
// after any change to recovery or membership.
TEST(DISABLED_Larger, ATokenATwinAndAChange) {
  expect_safe({.budget = {.writes = 1, .changes = 1, .kills = 1, .lost_disks = 1, .twins = 1},
               .claims = true,
               .tokens = true});
}

TEST(DISABLED_Larger, TwoTokensATwinAndAHungDisk) {
  expect_safe({.budget = {.writes = 1, .kills = 2, .lost_disks = 1, .twins = 1},
               .hung_disks = true,
               .claims = true,
               .tokens = true});
}

TEST(DISABLED_Larger, ATwinOfALeaverStartsOverBesideALostDisk) {
  expect_safe({.budget = {.writes = 1, .changes = 1, .kills = 1, .lost_disks = 2, .twins = 1},
               .claims = true,
               .tokens = true,
               .opening = "A begins to remove C\nC is replaced while it runs on"});
}

TEST(DISABLED_Larger, ATokenAChangeAndAnElection) {
  expect_safe(
      {.budget = {.campaigns = 1, .changes = 1, .kills = 1, .lost_disks = 1}, .tokens = true});
}

TEST(DISABLED_Larger, ATokenAndALoneVoter) {
  expect_safe({.budget = {.writes = 1, .changes = 2, .kills = 1, .lost_disks = 1, .rescues = 1},
               .tokens = true,
               .opening = "A is rescued"});
}

TEST(DISABLED_Larger, AJoinerAndTwoElections) {
  expect_safe({.learners = D,
               .budget = {.campaigns = 2, .changes = 1, .lost_disks = 1},
               .opening = "A begins to promote D"});
}

TEST(DISABLED_Larger, ARescueWhileADemotedMemberIsPromotedOrReplaced) {
  expect_safe(
      {.voters = A | B, .demoted = C, .learners = D, .budget = {.changes = 1, .rescues = 1}});
}

TEST(DISABLED_Larger, AWriteAChangeAnElectionAndTwoRecoveriesAtOnce) {
  expect_safe(
      {.budget = {.writes = 1, .campaigns = 1, .changes = 1, .restarts = 1, .lost_disks = 1}});
}

TEST(DISABLED_Larger, TwoChangesAndTwoDisksLostInTurnWithSlowSyncs) {
  expect_safe(
      {.budget = {.writes = 1, .campaigns = 1, .changes = 2, .lost_disks = 2}, .slow_syncs = true});
}

TEST(DISABLED_Larger, FourVotersAndTwoElections) {
  expect_safe({.voters = A | B | C | D, .budget = {.campaigns = 2, .changes = 1, .lost_disks = 1}});
}

TEST(DISABLED_Larger, ATwinAndAnElectionWhileAFourthServerJoins) {
  expect_safe({.learners = D,
               .budget = {.writes = 1, .campaigns = 1, .changes = 1, .lost_disks = 1, .twins = 1}});
}

TEST(DISABLED_Larger, TwoChangesTwoElectionsAndATwin) {
  expect_safe({.budget = {.writes = 1, .campaigns = 2, .changes = 2, .lost_disks = 1, .twins = 1}});
}

TEST(DISABLED_Larger, AFollowerIsSwappedAndItsMachineLosesBothDisks) {
  expect_safe({.learners = D,
               .one_machine = C | D,
               .budget = {.writes = 1, .changes = 1, .lost_machines = 1}});
}

TEST(DISABLED_Larger, ASwapAnElectionAndALostDisk) {
  expect_safe({.learners = D,
               .one_machine = A | D,
               .budget = {.campaigns = 1, .changes = 1, .lost_disks = 1}});
}

TEST(DISABLED_Larger, TwoBadDisksAChangeAndAnElection) {
  expect_safe({.budget = {.writes = 1, .campaigns = 1, .changes = 1, .evident_losses = 2}});
}

TEST(DISABLED_Larger, TwoBadDisksWhileAFourthServerJoins) {
  expect_safe({.learners = D, .budget = {.changes = 1, .evident_losses = 2}});
}

TEST(DISABLED_Larger, ATwinAHungDiskAChangeAndAnElection) {
  expect_safe({.budget = {.campaigns = 1, .changes = 1, .restarts = 1, .lost_disks = 1, .twins = 1},
               .hung_disks = true});
}

// Each rule is needed: within one scope the model is safe with it, and is not without it.
struct Rule {
  const char* broken_as;
  Flaw flaw;
  Scope scope;
};

constexpr Scope kOneWrite{.budget = {.writes = 1, .campaigns = 1, .restarts = 1, .lost_disks = 1},
                          .slow_syncs = true};
constexpr Scope kAReturningMember{
    .voters = A | B, .demoted = C, .budget = {.changes = 2, .lost_disks = 1, .deletions = 1}};

constexpr Scope kALoneVoter{.budget = {.writes = 1, .changes = 2, .lost_disks = 1, .rescues = 1},
                            .opening = "A is rescued"};

constexpr Scope kAKill{.budget = {.writes = 1, .kills = 1, .lost_disks = 1}, .tokens = true};
constexpr Scope kAKillAndATwin{.budget = {.writes = 1, .kills = 1, .lost_disks = 1, .twins = 1},
                               .hung_disks = true,
                               .claims = true,
                               .tokens = true};

constexpr Rule kRules[] = {
    {"RemoveInOneEntry",
     Flaw::kRemoveInOneEntry,
     {.budget = {.campaigns = 1, .changes = 1, .lost_disks = 1}}},
    {"AskOnlyAMajority", Flaw::kAskOnlyAMajority, {.budget = {.writes = 1, .lost_disks = 1}}},
    {"SurveyOnce", Flaw::kSurveyOnce, kOneWrite},
    {"KeepEarlierAcknowledgements", Flaw::kKeepEarlierAcknowledgements, kOneWrite},
    {"ForgetVote", Flaw::kForgetVote, {.budget = {.campaigns = 2, .lost_disks = 1}}},
    {"VoteForLeaver",
     Flaw::kVoteForLeaver,
     {.voters = A | B | C | D,
      .budget = {.campaigns = 2, .changes = 1, .lost_disks = 1},
      .opening = "A begins to remove D\nA sends its log to B\nA sends its log to C\n"
                 "A sends its log to D"}},
    {"VoteForLeaverOnceGone",
     Flaw::kVoteForLeaverOnceGone,
     {.voters = A | B | C | D,
      .budget = {.campaigns = 2, .changes = 1, .lost_disks = 1},
      .opening = "A begins to remove A\nA sends its log to B\nA sends its log to C\n"
                 "A finishes the change\nA sends its log to B"}},
    {"LeaveALoneVoter",
     Flaw::kLeaveALoneVoter,
     {.voters = A | B, .budget = {.changes = 1, .lost_disks = 1}}},
    {"IgnoreReferrals", Flaw::kIgnoreReferrals, kAReturningMember},
    {"VouchWhileRecovering", Flaw::kVouchWhileRecovering, kAReturningMember},
    {"TrustHalfFilledReplica",
     Flaw::kTrustHalfFilledReplica,
     {.voters = A | B,
      .demoted = C,
      .budget = {.changes = 2, .restarts = 1, .lost_disks = 1, .deletions = 1},
      .partial_copies = true}},
    {"ExcuseAllReferrals",
     Flaw::kExcuseAllReferrals,
     {.voters = A | B,
      .demoted = C,
      .learners = D,
      .budget = {.campaigns = 1, .changes = 3, .lost_disks = 1, .twins = 1, .deletions = 1},
      .opening = kATwinIsLeftBehind}},
    {"ExcuseBesideAnyJoiner",
     Flaw::kExcuseBesideAnyJoiner,
     {.voters = A | B,
      .learners = C | D,
      .budget = {.changes = 3, .lost_disks = 1, .deletions = 1},
      .opening = kAVoterIsLeftBehindBesideAJoiner}},
    {"NoFence", Flaw::kNoFence, {.budget = {.campaigns = 1, .lost_disks = 1, .twins = 1}}},
    {"WriteAfterLeaving",
     Flaw::kWriteAfterLeaving,
     {.voters = A | B | C | D, .budget = {.writes = 1, .changes = 1, .lost_disks = 1}}},
    {"PromoteBesideNeighbour",
     Flaw::kPromoteBesideNeighbour,
     {.voters = A | B,
      .demoted = C,
      .learners = D,
      .one_machine = A | D,
      .budget = {.writes = 1, .changes = 1}}},
    {"PromoteBesideNeighbourToFourVoters",
     Flaw::kPromoteBesideNeighbour,
     {.learners = D, .one_machine = A | D, .budget = {.campaigns = 1, .changes = 1}}},
    {"PromoteBesideDemotedNeighbour",
     Flaw::kPromoteBesideDemotedNeighbour,
     {.voters = A | B,
      .demoted = C,
      .learners = D,
      .one_machine = C | D,
      .budget = {.writes = 1, .changes = 2}}},
    {"CountEmptyDisks", Flaw::kCountEmptyDisks, {.budget = {.writes = 1, .evident_losses = 2}}},
    {"IgnoreClaims",
     Flaw::kIgnoreClaims,
     {.budget = {.writes = 1, .restarts = 1, .evident_losses = 2}, .claims = true}},
    {"ClaimsOnlyInAnswers",
     Flaw::kClaimsOnlyInAnswers,
     {.voters = A | B,
      .demoted = C,
      .budget = {.writes = 1, .changes = 1, .restarts = 1, .evident_losses = 2},
      .claims = true,
      .opening = "B restarts (\nB is answered by A\nB is answered by A\nA sends its log to B"}},
    {"TrustLoneVoter", Flaw::kTrustLoneVoter, kALoneVoter},
    {"TrustLoneVoterWithJoiner", Flaw::kTrustLoneVoterWithJoiner, kALoneVoter},
    {"RestartWithoutTheDemoted",
     Flaw::kRestartWithoutTheDemoted,
     {.voters = A | B, .demoted = C, .budget = {.rescues = 1}}},
    {"LetALeaverKeepTheFence",
     Flaw::kLetALeaverKeepTheFence,
     {.budget = {.changes = 1, .restarts = 1, .lost_disks = 1, .twins = 1},
      .hung_disks = true,
      .opening = "A begins to demote B\nA sends its log to B\nA sends its log to C"}},
    {"UseAnyUnsyncedAnswer",
     Flaw::kUseAnyUnsyncedAnswer,
     {.voters = A | B,
      .demoted = C,
      .budget = {.writes = 1, .campaigns = 1, .restarts = 1, .lost_disks = 1, .twins = 1},
      .hung_disks = true}},
    {"LetAnyJoinerStand",
     Flaw::kLetAnyJoinerStand,
     {.learners = D,
      .budget = {.campaigns = 1, .changes = 1, .lost_disks = 1},
      .opening = "A begins to promote D\nA sends its log to D"}},
    {"TokenWithoutWitness",
     Flaw::kTokenWithoutWitness,
     {.budget = {.writes = 1, .rescues = 1}, .tokens = true}},
    {"TokenWhileRecovering", Flaw::kTokenWhileRecovering, kAKill},
    {"TokenForAnyDisk", Flaw::kTokenForAnyDisk, kAKill},
    {"TokenAfterUnsyncedAnswer", Flaw::kTokenAfterUnsyncedAnswer, kAKillAndATwin},
    {"TokenDespiteLaterClaim", Flaw::kTokenDespiteLaterClaim, kAKillAndATwin},
    {"NoClaimsInEntries",
     Flaw::kNoClaimsInEntries,
     {.voters = A | B,
      .demoted = C,
      .budget = {.writes = 1, .changes = 1, .kills = 1, .lost_disks = 1, .twins = 1},
      .claims = true,
      .tokens = true}},
    {"StartOverBesideOldDisk",
     Flaw::kStartOverBesideOldDisk,
     {.budget = {.writes = 1, .kills = 1, .lost_disks = 2, .twins = 1},
      .claims = true,
      .tokens = true}},
};

using EachRule = testing::TestWithParam<Rule>;

TEST_P(EachRule, IsNeeded) { expect_needed(GetParam().scope, GetParam().flaw); }

INSTANTIATE_TEST_SUITE_P(Recovery, EachRule, testing::ValuesIn(kRules),
                         [](const auto& each) { return each.param.broken_as; });

}  // namespace
}  // namespace roamtree::model

// A group of five voters, of which any two may fail at once.
#include "base/known_issue.h"
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

using ::testing::UnorderedElementsAre;

constexpr PeerId F{6};

class FiveVoters : public Story {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.found({A, B, C, D, E}));
    ASSERT_EQ(group.leader(), A);
    group.run_for(100ms);
    for (const PeerId id : {A, B, C, D, E}) yesterday[id] = group[id].disk;
  }

  void commit_on_the_first_three() {
    group.isolate(D);
    group.isolate(E);
    ASSERT_TRUE(group.commit("precious"));
  }

  void expect_write_survives() {
    ASSERT_TRUE(group.await_leader());
    ASSERT_TRUE(group.commit("later"));
    EXPECT_THAT(history(), ElementsAre("precious", "later"));
  }

  std::map<PeerId, Saved> yesterday;
};

TEST_F(FiveVoters, RefillTwoEmptyDisksFromTheThirdCopy) {
  commit_on_the_first_three();
  for (const PeerId id : {A, B}) group.restart_with(id, Saved{});
  group.heal();
  EXPECT_TRUE(catches_up(A) && catches_up(B));
  expect_write_survives();
}

// Nobody can tell that the two did not remove a third voter, and commit something by themselves.
TEST_F(FiveVoters, KnownIssueRefillTwoEmptyDisksOnceADemotedMemberIsBack) {
  group.isolate(E);
  group.run_for(5s);
  ASSERT_THAT(raft(A).membership().learners, ElementsAre(E));
  for (const PeerId id : {C, D}) group.restart_with(id, Saved{});
  group.run_for(1s);
  group.heal();
  EXPECT_KNOWN_ISSUE("E11", group.await_leader(10s));
}

TEST_F(FiveVoters, WaitForTheThirdCopyAfterTwoDisksWentBack) {
  commit_on_the_first_three();
  group[C].crash();
  for (const PeerId id : {A, B}) group.restart_with(id, yesterday[id]);
  group.run_for(10ms);
  group.heal();
  EXPECT_FALSE(group.await_leader());
  EXPECT_THAT(raft(A).waiting_for(), ElementsAre(C));
  group.start(C);
  expect_write_survives();
}

TEST_F(FiveVoters, StopAfterThreeDisksAreEmptied) {
  commit_on_the_first_three();
  for (const PeerId id : {A, B, C}) {
    group[id].set_hint({{A, B, C, D, E}});
    group.restart_with(id, Saved{});
  }
  group.run_for(10ms);
  group.heal();
  EXPECT_FALSE(group.await_leader());
}

TEST_F(FiveVoters, RefillADiskThatIsEmptiedAsAnotherMemberDies) {
  commit_on_the_first_three();
  group[A].crash();
  group.restart_with(B, Saved{});
  group.heal();
  EXPECT_TRUE(catches_up(B));
  expect_write_survives();
}

TEST_F(FiveVoters, SurviveAThirdDeathFiveSecondsAfterTwo) {
  commit_on_the_first_three();
  for (const PeerId id : {A, B}) group[id].crash();
  group.heal();
  group.run_for(5s);
  group[C].crash();
  expect_write_survives();

  for (const PeerId id : {A, B, C}) group.start(id);
  group.run_for(5s);
  EXPECT_THAT(raft(group.leader()).membership().voters, UnorderedElementsAre(A, B, C, D, E));
}

TEST_F(FiveVoters, DemoteADeadOneThoughAnotherHasBeenCutFromTheLeaderForLonger) {
  group.separate(A, B);
  group.run_for(1s);
  group[C].crash();
  group.run_for(5s);
  EXPECT_THAT(raft(A).membership().demoted, ElementsAre(C));
}

TEST_F(FiveVoters, DoNotLetASixthForgetItsVoteOnTheWordOfAnotherOldDisk) {
  ASSERT_TRUE(add_learner(F) && catches_up(F));
  const Saved as_learner = group[F].disk;
  const Saved before_the_promotion = group[C].disk;
  group.isolate(D);
  group.isolate(E);
  ASSERT_TRUE(promote(F) && group.commit("precious"));
  for (const PeerId id : {A, B}) group[id].crash();
  group.restart_with(C, before_the_promotion);
  group.restart_with(F, as_learner);
  group.run_for(10ms);
  group.heal();
  group.run_for(2s);
  EXPECT_THAT(raft(F).waiting_for(), UnorderedElementsAre(A, B));
  EXPECT_TRUE(is_recovering(F));
}

TEST_F(FiveVoters, SurviveADeathFiveSecondsAfterTwoDisksHung) {
  group[D].sync_time = group[E].sync_time = 1h;
  ASSERT_TRUE(group.commit("precious"));
  group.run_for(5s);
  EXPECT_FALSE(group.run_until([&] { return raft(A).membership().demoted.size() != 2; }, 5s));
  group[A].crash();
  expect_write_survives();
}

TEST_F(FiveVoters, KeepTheVoteOfADiskThatIsOnlySlow) {
  group[E].sync_time = 1s;
  for (const Instant end = group.now() + 10s; group.now() < end; group.run_for(10ms)) {
    ASSERT_TRUE(raft(A).propose("load"));
    ASSERT_TRUE(raft(A).membership().is_voter(E));
  }
}

}  // namespace
}  // namespace roamtree::raft::testing

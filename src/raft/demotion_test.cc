// A voter that falls silent becomes a learner, so that the other two can recover from each other.
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

class Demotion : public Story {
 protected:
  void await_demotion_of(PeerId silent) {
    group.run_for(5s);
    ASSERT_NE(group.leader(), kNobody);
    ASSERT_THAT(raft(group.leader()).membership().learners, ElementsAre(silent));
  }
  // Late enough that no leader is left to answer its questions.
  void restart_slowly(PeerId id, Saved disk) {
    group[id].crash();
    group.run_for(1s);
    group.restart_with(id, std::move(disk));
  }
  void expect_write_survives() {
    ASSERT_TRUE(group.await_leader());
    ASSERT_TRUE(group.commit("later"));
    EXPECT_THAT(history(), ElementsAre("precious", "later"));
  }
};

TEST_F(Demotion, EachOfTheOtherTwoRecoversWithAnyDisk) {
  const std::map<PeerId, Saved> yesterday{{A, group[A].disk}, {B, group[B].disk}};
  group[C].crash();
  ASSERT_TRUE(group.commit("precious"));
  await_demotion_of(C);
  for (PeerId id : {A, B}) {
    for (const Saved& disk : {Saved(group[id].disk), yesterday.at(id), Saved{}}) {
      restart_slowly(id, disk);
      ASSERT_TRUE(catches_up(id));
    }
  }
  expect_write_survives();
}

// The two may have been given up for lost, and the group rescued from the demoted member.
TEST_F(Demotion, BothWaitForTheDemotedMemberAfterAPowerCut) {
  group[A].crash();
  ASSERT_TRUE(group.await_leader() && group.commit("precious"));
  await_demotion_of(A);
  for (PeerId id : {B, C}) group.restart_with(id, group[id].disk);
  EXPECT_FALSE(group.await_leader());
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(A));
  group[B].crash();
  group.start(B, Assurance::kOperator);
  expect_write_survives();
}

TEST_F(Demotion, ADemotedMemberThatIsEmptyRefersBothToItsOwnGroup) {
  group[C].crash();
  await_demotion_of(C);
  for (PeerId id : {A, B}) group[id].crash();
  group[C].set_hint({{C, D, E}});
  group.restart_with(C, Saved{});
  for (PeerId id : {A, B}) group.start(id);
  EXPECT_FALSE(group.await_leader());
  EXPECT_THAT(raft(A).waiting_for(), ElementsAre(D, E));
}

TEST_F(Demotion, NeverLeavesFewerThanTwoVoters) {
  group[C].crash();
  await_demotion_of(C);
  group[B].crash();
  group.run_for(10s);
  EXPECT_THAT(raft(A).membership().voters, ElementsAre(A, B));
}

TEST_F(Demotion, EndsWithinThreeBeatsOfTheMembersReturn) {
  group.isolate(C);
  await_demotion_of(C);
  ASSERT_TRUE(group.commit("precious"));
  group.heal();
  group.run_for(3 * group.settings.heartbeat);
  const Membership& membership = raft(A).membership();
  EXPECT_EQ(membership, (Membership{.voters = {A, B, C},
                                    .generations = membership.generations,
                                    .claims = membership.claims}));
  group[A].crash();
  expect_write_survives();
}

TEST_F(Demotion, EndsUnderLoadThoughTheMemberIsAlwaysBehind) {
  group[C].sync_time = 200ms;
  group.isolate(C);
  await_demotion_of(C);
  group.heal();
  for (const Instant end = group.now() + 10s; group.now() < end; group.run_for(10ms)) {
    ASSERT_TRUE(raft(A).propose("load"));
  }
  group[A].crash();
  EXPECT_TRUE(group.await_leader() && group.commit("on B and C"));
}

TEST_F(Demotion, IsFinishedAndUndoneByTheNextLeader) {
  group.isolate(C);
  ASSERT_TRUE(group.run_until([&] { return raft(B).membership().leaving == C; }));
  group.cut(B, A);
  group.run_for(1s);
  group.heal();
  group.isolate(C);
  await_demotion_of(C);
  if (group.leader() == A) {
    ASSERT_TRUE(hand_over(B));
  }
  group.heal();
  EXPECT_TRUE(group.run_until([&] { return raft(B).membership().is_voter(C); }));
}

TEST_F(Demotion, AMemberThatIsElectedToFinishItsOwnStepsDown) {
  // Only C, which is heard by nobody, gets the first entry onto its disk.
  group.cut(C, A);
  group.cut(C, B);
  ASSERT_TRUE(group.run_until([&] { return raft(B).last_index() > raft(B).commit_index(); }));
  group.run_for(10ms);
  group[A].sync_time = group[B].sync_time = 1h;
  ASSERT_TRUE(group.run_until([&] { return raft(C).membership().leaving == C; }));
  group.run_for(10ms);
  group.heal();
  for (PeerId id : {A, B}) {
    group[id].sync_time = 1ms;
    group[id].crash();
    group[id].start_without_recovery(group.now());
  }
  group.separate(A, B);
  ASSERT_TRUE(group.run_until([&] { return raft(C).is_leader(); }));

  group.heal();
  ASSERT_TRUE(group.run_until([&] { return !raft(C).is_leader(); }));
  EXPECT_TRUE(group.run_until([&] { return raft(C).membership().is_voter(C); }));
}

TEST_F(Demotion, WaitsWhileAnotherVotersDiskIsHung) {
  group[B].sync_time = 1h;
  group.isolate(C);
  group.run_for(5s);
  group.heal();
  EXPECT_TRUE(group.commit("on A and C"));
}

TEST_F(Demotion, SparesAMemberThatOnlyTheLeaderCannotHear) {
  group.separate(A, C);
  group.run_for(10s);
  ASSERT_TRUE(group.commit("precious"));
  group[A].crash();
  expect_write_survives();
}

TEST_F(Demotion, FollowsWhenSuchAMemberDies) {
  group.separate(A, C);
  group.run_for(10s);
  group[C].crash();
  group.run_for(1s);
  EXPECT_THAT(raft(A).membership().learners, ElementsAre(C));
}

// The group is idle, so nothing shows that the disk is hung until the restart.
TEST_F(Demotion, IsNotNeededForARestartBesideAHungDisk) {
  const Saved yesterday = group[B].disk;
  ASSERT_TRUE(group.commit("precious"));
  group.run_for(1s);
  group[C].sync_time = 1h;
  for (const Saved& disk : {Saved(group[B].disk), yesterday, Saved{}}) {
    restart_slowly(B, disk);
    ASSERT_TRUE(catches_up(B));
  }
  expect_write_survives();
}

// Some disk must remember the new generation, or a power cut would let a twin back in.
TEST_F(Demotion, AnswersFromMemoryAloneAreNotEnough) {
  group[A].sync_time = group[C].sync_time = 1h;
  group.restart_with(B, group[B].disk);
  group.run_for(10s);
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(A, C));
}

TEST_F(Demotion, ALeadersOwnPauseDemotesNobody) {
  const Index before = raft(A).last_index();
  for (PeerId id : {A, B, C}) group[id].paused = true;
  group.run_for(10s);
  for (PeerId id : {A, B}) group[id].paused = false;
  group.run_for(1s);
  EXPECT_EQ(raft(A).last_index(), before);
}

TEST_F(Demotion, AnOldDiskAndTheDemotedMemberAreNoMajority) {
  const Saved yesterday = group[B].disk;
  group.isolate(C);
  await_demotion_of(C);
  ASSERT_TRUE(group.commit("precious"));
  group[A].crash();
  group.restart_with(B, yesterday);
  group.heal();
  EXPECT_FALSE(group.await_leader());
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(A));
  group.start(A);
  expect_write_survives();
}

TEST_F(Demotion, AnOldDiskThatShowsTwoVotersIsNotTrustedAboutThem) {
  group.isolate(C);
  await_demotion_of(C);
  const Saved last_week = group[A].disk;
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return raft(A).membership().is_voter(C); }));
  ASSERT_TRUE(remove(B));
  ASSERT_TRUE(group.commit("precious"));

  // B has deleted its replica, and is wanted again. With A's old disk it looks like last week's B.
  group.isolate(C);
  group.restart_with(A, last_week);
  group.restart_with(B, Saved{});
  EXPECT_FALSE(group.await_leader());
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(C));
  group.heal();
  expect_write_survives();
}

// A leader that was paused with its clock has a lease, and may have been replaced long ago.
TEST_F(Demotion, AnEmptyReplicaDoesNotTakeALeaseForProofOfLeadership) {
  group[C].crash();
  await_demotion_of(C);
  group[B].set_hint({{A, B, C, D}});
  group.restart_with(B, Saved{});
  group.run_for(3s);
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(D));
}

// The parameter says whether the leader had begun to promote the successor when B went down.
class DemotedAndReplaced : public Demotion, public ::testing::WithParamInterface<bool> {};

TEST_P(DemotedAndReplaced, IsNotWaitedForByAnEmptyReplica) {
  group[C].crash();
  ASSERT_TRUE(group.commit("precious"));
  await_demotion_of(C);
  ASSERT_EQ(group.leader(), A);
  ASSERT_TRUE(add_learner(D) && catches_up(D));
  for (PeerId id : {A, B, D}) group[id].set_hint({{A, B, D, C}});
  ASSERT_TRUE(raft(A).remove(C));
  group.run_for(1s);
  group[B].crash();
  if (GetParam()) {
    ASSERT_TRUE(raft(A).promote(D, clock(A)));
  }
  group.run_for(2s);
  group.restart_with(B, Saved{});
  expect_write_survives();
}

INSTANTIATE_TEST_SUITE_P(Joining, DemotedAndReplaced, ::testing::Bool());

// The voter that answers may be a twin, which woke long after the group had moved on.
TEST_F(Demotion, AnEmptyReplicaDoesWithoutTheDemotedMemberAndNobodyElse) {
  group[C].crash();
  await_demotion_of(C);
  group[B].set_hint({{A, B, C, D}});
  restart_slowly(B, Saved{});
  EXPECT_FALSE(group.await_leader());
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(D));
}

TEST_F(Demotion, IsNotPutOffByChangesOfLeader) {
  group[C].crash();
  for (const PeerId successor : {B, A, B, A}) {
    group.run_for(900ms);
    ASSERT_TRUE(hand_over(successor));
  }
  EXPECT_THAT(raft(A).membership().learners, ElementsAre(C));
}

TEST_F(Demotion, CountsTheTimeWithoutALeader) {
  group[C].crash();
  group.run_for(300ms);
  group[B].paused = true;
  group.run_for(3s);
  group[B].paused = false;
  group.run_for(1700ms);
  EXPECT_THAT(raft(A).membership().learners, ElementsAre(C));
}

TEST_F(Demotion, IsNotPutOffByAWinnerThatCouldNotCount) {
  group[C].crash();
  group[B].paused = true;
  group.run_for(3s);
  group.filter = [](PeerId from, PeerId, const pb::RaftMessage& message) {
    return from != A || !message.has_vote_request();
  };
  group[B].paused = false;
  ASSERT_TRUE(group.run_until([&] { return group.leader() == B; }));
  group.run_for(900ms);
  EXPECT_THAT(raft(B).membership().learners, ElementsAre(C));
}

TEST_F(Demotion, IsNotPutOffByRestarts) {
  group[C].crash();
  for (const PeerId id : {A, B}) {
    group[id].crash();
    group.start(id, Assurance::kOperator);
  }
  ASSERT_TRUE(group.await_leader());
  group.run_for(900ms);
  EXPECT_THAT(raft(A).membership().learners, ElementsAre(C));
}

TEST_F(Demotion, SparesAMemberThatOnlyTheLastLeaderCouldNotHear) {
  group.separate(A, C);
  group.run_for(10s);
  ASSERT_TRUE(hand_over(B));
  EXPECT_FALSE(group.run_until([&] { return !raft(B).membership().is_voter(C); }, 5s));
}

// It would then be of no use if its disk recovered after the leader had died.
TEST_F(Demotion, SparesOneOfThreeWhoseDiskHangs) {
  group[C].sync_time = 1h;
  ASSERT_TRUE(group.commit("precious"));
  EXPECT_FALSE(group.run_until([&] { return !raft(A).membership().is_voter(C); }, 10s));
}

}  // namespace
}  // namespace roamtree::raft::testing

// Replicas that start with a disk that may be old or empty.
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

class OldDisk : public Story {
 protected:
  void write_on_a_and_b_only() {
    group.isolate(C);
    ASSERT_TRUE(group.commit("precious"));
  }
  void expect_write_survives() {
    ASSERT_TRUE(group.await_leader());
    ASSERT_TRUE(group.commit("later"));
    EXPECT_THAT(history(), ElementsAre("precious", "later"));
  }
  bool recovers(PeerId id) {
    return group.run_until([&] { return !is_recovering(id); });
  }
};

TEST_F(OldDisk, TheGroupWaitsForTheOnlyOtherCopyAndSaysSo) {
  const Saved yesterday = group[B].disk;
  write_on_a_and_b_only();
  group[A].crash();
  group.restart_with(B, yesterday);
  group.heal();

  EXPECT_FALSE(group.await_leader(10s));
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(A));

  group.start(A);
  expect_write_survives();
}

TEST_F(OldDisk, AnEmptyOneIsNoDifferentAndCannotBeTrusted) {
  write_on_a_and_b_only();
  group[A].crash();
  group[B].crash();
  group[B].disk = {};
  group.start(B, Assurance::kOperator);
  group.heal();

  EXPECT_FALSE(group.await_leader(10s));
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(A));

  group.start(A);
  expect_write_survives();
}

TEST_F(OldDisk, TheOperatorMayConfirmADisk) {
  write_on_a_and_b_only();
  group[A].crash();
  group[B].crash();
  group.start(B, Assurance::kOperator);
  group.heal();
  expect_write_survives();
}

TEST_F(OldDisk, AfterAPowerCutAllCopyFromTheBestWithNoLeader) {
  write_on_a_and_b_only();
  group[A].checkpoint();
  group[B].checkpoint();
  for (PeerId id : {A, B, C}) group.restart_with(id, group[id].disk);
  group.heal();
  ASSERT_TRUE(recovers(C));
  EXPECT_EQ(group.snapshots_sent, 1);
  expect_write_survives();
}

TEST_F(OldDisk, ARecoveringReplicaCountsTowardsNoQuorumAndNoLease) {
  group[C].crash();
  group.restart_with(B, group[B].disk);
  const Index index = *raft(A).propose("needs two");
  group.run_for(group.settings.lease);
  EXPECT_EQ(raft(B).last_index(), index);
  EXPECT_THAT(history(), IsEmpty());
  EXPECT_EQ(group.leader(), kNobody);
}

TEST_F(OldDisk, ABestLogThatWasNeverSyncedIsNotWaitedForForever) {
  bool answers_arrive = false;
  std::optional<uint64_t> first_survey;
  group.filter = [&](PeerId, PeerId, const pb::RaftMessage& message) {
    if (!message.has_answer()) return !message.has_append() && !message.has_copy();
    if (!first_survey) first_survey = message.answer().nonce();
    return answers_arrive || message.answer().nonce() == first_survey;
  };
  // A answers only once B's generation and claim are on its disk, so that disk hangs afterwards.
  group.restart_with(B, group[B].disk);
  group.run_for(20ms);
  group[A].sync_time = 1h;
  raft(A).propose("only in A's memory");
  answers_arrive = true;
  group.run_for(group.settings.heartbeat + 50ms);
  ASSERT_TRUE(is_recovering(B));
  ASSERT_THAT(raft(B).waiting_for(), IsEmpty());

  group[A].sync_time = 1ms;
  group.restart_with(A, group[A].disk);
  EXPECT_TRUE(recovers(B));
}

TEST_F(OldDisk, ItRecoversWhileTheLogGrowsFasterThanItsDiskSyncs) {
  group[B].sync_time = 200ms;
  group.restart_with(B, Saved{});
  EXPECT_TRUE(group.run_until([&] { return raft(A).propose("more") && !is_recovering(B); }, 1s));
}

TEST_F(OldDisk, TheLeaderForgetsWhatAnEarlierIncarnationAcknowledged) {
  // B acknowledges an entry that neither other disk has yet. Copies of the reply are held up.
  const Saved yesterday = group[B].disk;
  pb::RaftMessage held_up;
  bool rolled_back = false;
  group.filter = [&](PeerId from, PeerId to, const pb::RaftMessage& message) {
    if (from == B && !rolled_back) held_up = message;
    return !message.has_append() || (to == B && !rolled_back);
  };
  group[A].sync_time = 100ms;
  const Index index = *raft(A).propose("on B only");
  group.run_for(10ms);
  ASSERT_EQ(Index{held_up.append_reply().synced()}, index);

  rolled_back = true;
  group.restart_with(B, yesterday);
  group.run_for(10ms);
  group.isolate(B);
  group.deliver(B, A, held_up);
  group.deliver(B, A, held_up);
  group.run_for(150ms);
  EXPECT_THAT(history(), IsEmpty());
}

TEST_F(OldDisk, AnAnswerFromBeforeTheLeaderForgotIsNotEnough) {
  const Saved yesterday = group[B].disk;
  group[A].sync_time = 1h;
  group.cut(A, C);
  raft(A).propose("precious");
  group.run_for(10ms);

  // C truthfully answers that it has nothing new. The question to A is lost.
  group.separate(A, B);
  group.restart_with(B, yesterday);
  group.run_for(10ms);

  // Now C gets the entry, and A commits it on the word of C and of the B that is no more. The reply
  // that would have told A of B's start is lost.
  group.filter = [](PeerId, PeerId, const pb::RaftMessage& message) {
    return !message.has_append_reply() || !message.has_generations();
  };
  group.heal();
  group.isolate(B);
  ASSERT_TRUE(group.run_until([&] { return !history().empty(); }));

  group.filter = nullptr;

  // A loses its unsynced copy, and truthfully answers that it has nothing new either.
  group[A].sync_time = 1ms;
  group.restart_with(A, group[A].disk);
  group.heal();
  group.isolate(C);
  group.run_for(1s);
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(C));

  group.heal();
  expect_write_survives();
}

TEST_F(OldDisk, ACopyVoidsWhatTheReplicaHadToldALeader) {
  std::set<uint64_t> incarnations;
  bool leader_is_heard = true;
  group.filter = [&](PeerId from, PeerId, const pb::RaftMessage& message) {
    if (from == B && message.has_append_reply()) {
      incarnations.insert(message.append_reply().incarnation());
    }
    if (message.has_vote_request()) return leader_is_heard;
    return !message.has_append() ||
           (leader_is_heard && message.append().entries().packed().empty());
  };
  group.restart_with(B, Saved{});
  group.run_for(200ms);
  ASSERT_EQ(incarnations.size(), 1);

  leader_is_heard = false;
  ASSERT_TRUE(recovers(B));
  leader_is_heard = true;
  group.run_for(2s);
  EXPECT_EQ(incarnations.size(), 2);
}

TEST_F(OldDisk, AVoteInATermThatOnlyTheCandidateKnowsIsNotCastAgain) {
  // A hears nothing of C's campaign. B votes, but its vote is slow on the way.
  const Saved yesterday = group[B].disk;
  const Term term = next(raft(A).term());
  group.filter = [](PeerId, PeerId to, const pb::RaftMessage& message) {
    return to == A ? !message.has_vote_request() && !message.has_append_reply()
                   : !message.has_vote_reply();
  };
  ASSERT_TRUE(raft(A).transfer_leadership(C, clock(A)));
  ASSERT_TRUE(group.run_until([&] { return group[B].disk.hard_state.voted_for == C; }));
  ASSERT_LT(raft(A).term(), term);

  group.separate(B, C);
  group.restart_with(B, yesterday);
  group.run_for(20ms);
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(C));

  group.heal();
  ASSERT_TRUE(recovers(B));
  EXPECT_EQ(group[B].disk.hard_state.term, term);
  EXPECT_NE(group[B].disk.hard_state.voted_for, kNobody);
}

TEST_F(OldDisk, AnswersToAnEarlierIncarnationAreWorthless) {
  const Saved yesterday = group[B].disk;
  std::vector<pb::RaftMessage> answers;
  group.filter = [&](PeerId from, PeerId, const pb::RaftMessage& message) {
    if (from == A && message.has_answer()) answers.push_back(message);
    return true;
  };
  group.restart_with(B, yesterday);
  ASSERT_TRUE(recovers(B));
  write_on_a_and_b_only();

  group[A].crash();
  group.restart_with(B, yesterday);
  group.heal();
  for (const pb::RaftMessage& answer : answers) {
    group.deliver(A, B, answer);
    group.run_for(10ms);
  }
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(A));
}

TEST_F(OldDisk, ThatNamesOldMembersFollowsTheNewerMembership) {
  const Saved last_week = group[B].disk;
  ASSERT_TRUE(add_learner(D) && promote(D) && remove(C));
  group[C].crash();
  group.restart_with(B, last_week);
  EXPECT_TRUE(catches_up(B));
}

TEST_F(OldDisk, WhoseMembersAreAllGoneNeedsAHint) {
  const Saved last_week = group[B].disk;
  ASSERT_TRUE(add_learner(D) && promote(D) && remove(C));
  ASSERT_TRUE(add_learner(E) && promote(E) && hand_over(D) && remove(A));
  group[A].crash();
  group[C].crash();
  group.isolate(B);
  group.restart_with(B, last_week);
  group.run_for(1s);
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(A, C));

  group[B].set_hint({{B, D, E}});
  group.heal();
  EXPECT_TRUE(catches_up(B));
}

TEST_F(OldDisk, AnUncommittedRemovalExcusesNobodyFromAnswering) {
  const Saved yesterday = group[B].disk;
  group.isolate(A);
  ASSERT_TRUE(raft(A).remove(C));
  group.run_for(1s);
  ASSERT_TRUE(group.commit("precious"));

  // A has the best log that B can find, and it says that C is no voter.
  group.heal();
  group.isolate(C);
  group.restart_with(B, yesterday);
  group.run_for(3s);
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(C));

  group.heal();
  expect_write_survives();
}

TEST_F(OldDisk, AHalfFilledReplicaDoesNotPassForTheMemberThatOnceStoodThere) {
  const Saved last_week = group[B].disk;
  Saved half_filled = group[C].disk;
  half_filled.hard_state.established = false;
  ASSERT_TRUE(add_learner(D) && promote(D) && remove(C));
  ASSERT_TRUE(add_learner(E) && promote(E) && hand_over(D));
  // A is removed, and keeps its replica.
  group.isolate(A);
  ASSERT_TRUE(remove(A));
  ASSERT_TRUE(group.commit("precious"));

  // Together these three look just like the group of last week.
  group[C].set_hint({{B, D, E, C}});
  group.heal();
  group.isolate(D);
  group.isolate(E);
  group[A].crash();
  group[A].disk = last_week;
  group[A].start_without_recovery(group.now());
  group.restart_with(B, last_week);
  group.restart_with(C, half_filled);
  group.run_for(3s);
  EXPECT_THAT(raft(B).waiting_for(), ElementsAre(D, E));
  EXPECT_THAT(raft(C).waiting_for(), ElementsAre(D, E));
}

TEST_F(OldDisk, NorDoesOneThatHasNotBeenToldWhoTheMembersAre) {
  const Saved last_week = group[B].disk;
  Saved half_filled = group[C].disk;
  half_filled.hard_state.established = false;
  // A is removed while it is down, and keeps its replica. Only B's disk goes back.
  group[A].crash();
  ASSERT_TRUE(group.await_leader());
  ASSERT_TRUE(add_learner(D) && promote(D) && remove(A));
  ASSERT_TRUE(add_learner(E) && promote(E) && hand_over(D) && remove(C));
  ASSERT_TRUE(group.commit("precious"));

  for (PeerId id : {A, B, C}) {
    group.separate(id, D);
    group.separate(id, E);
  }
  group[C].set_hint({});
  group.start(A);
  group.restart_with(B, last_week);
  group.restart_with(C, half_filled);
  group.run_for(3s);
  for (PeerId id : {A, B, C}) EXPECT_TRUE(is_recovering(id));
}

TEST_F(OldDisk, TheOperatorCanConfirmAVoterThatCrashedTheMomentItWasPromoted) {
  group[C].crash();
  group[D].sync_time = 50ms;
  ASSERT_TRUE(add_learner(D));
  ASSERT_TRUE(group.run_until([&] {
    raft(A).promote(D, clock(A));
    return raft(A).membership().is_voter(D);
  }));
  group[D].crash();
  group.start(D, Assurance::kOperator);
  ASSERT_TRUE(group.run_until([&] { return !is_recovering(D); }));
  EXPECT_TRUE(group.await_leader() && group.commit("three of four"));
}

TEST_F(OldDisk, ALeaderThatIsNoLongerAskedTakesNoMoreWrites) {
  // All get the entry that completes A's removal, but A hears so only from B.
  ASSERT_TRUE(add_learner(D) && promote(D));
  ASSERT_TRUE(raft(A).remove(A));
  ASSERT_TRUE(group.run_until([&] { return !raft(A).membership().contains(A); }));
  group.separate(A, C);
  group.separate(A, D);
  group.run_for(10ms);
  const Saved a_moment_ago = group[B].disk;
  pb::RaftMessage delayed;
  group.filter = [&](PeerId, PeerId, const pb::RaftMessage& message) {
    if (!message.append().entries().packed().empty()) delayed = message;
    return true;
  };
  const std::optional<Index> write = raft(A).propose("precious");
  group.run_for(10ms);

  // B's log does not name A, so B recovers without making A forget what it had acknowledged.
  group.separate(A, B);
  group.restart_with(B, a_moment_ago);
  ASSERT_TRUE(recovers(B));

  // One acknowledgement from C would now commit the write, which B and D have never seen.
  group.deliver(A, C, delayed);
  group.run_for(10ms);
  group.heal();
  group.separate(A, B);
  group.separate(A, D);
  group.run_for(2 * group.settings.heartbeat);
  group.isolate(A);
  group.isolate(C);
  ASSERT_TRUE(group.run_until([&] { return group.leader() == B || group.leader() == D; }));
  EXPECT_FALSE(write.has_value());
}

// The three may have been given up for lost, and the group rescued from the leaver.
TEST_F(OldDisk, VotersThatHaveAllRestartedAskEveryServerThatTheHintNames) {
  ASSERT_TRUE(add_learner(D) && promote(D) && remove(C));
  group.run_for(100ms);
  group.isolate(C);
  for (PeerId id : {A, B, D}) group.restart_with(id, group[id].disk);
  EXPECT_FALSE(group.await_leader());
  EXPECT_THAT(raft(A).waiting_for(), ElementsAre(C));
  group.heal();
  EXPECT_TRUE(group.await_leader());
}

TEST(Founding, TakesTheCallersWordAndEveryFounder) {
  Group group;
  for (PeerId id : {A, B, C}) group[id].set_hint({{A, B, C}});
  for (PeerId id : {A, B, C}) group.start(id);
  EXPECT_FALSE(group.await_leader(3s));

  group[C].crash();
  group.restart_with(A, Saved{});
  for (PeerId id : {A, B, C}) group[id].set_hint({{A, B, C}, /*may_found=*/true});
  EXPECT_FALSE(group.await_leader(3s));
  EXPECT_THAT(group.raft(A).waiting_for(), ElementsAre(C));

  group.start(C);
  ASSERT_TRUE(group.await_leader());
  group.run_for(200ms);

  // From here on the logs know the members.
  for (PeerId id : {A, B, C}) group[id].set_hint({});
  for (PeerId id : {A, B, C}) group.restart_with(id, group[id].disk);
  EXPECT_TRUE(group.await_leader());
}

TEST(Founding, NeedsAgreementOnTheFounders) {
  Group group;
  group[A].set_hint({{A, B}, /*may_found=*/true});
  group[B].set_hint({{B, A, C}, /*may_found=*/true});
  group[C].set_hint({{B, A, C}, /*may_found=*/true});
  for (PeerId id : {A, B, C}) group.start(id);
  EXPECT_FALSE(group.await_leader(3s));
}

TEST_F(OldDisk, EmptyOnesNeverFoundAGroupThatOneMemberRemembers) {
  write_on_a_and_b_only();
  const Saved disk_of_a = group[A].disk;
  group.heal();
  for (PeerId id : {A, C}) {
    group[id].set_hint({{A, B, C}, /*may_found=*/true});
    group.restart_with(id, Saved{});
  }
  // Nobody can tell that the write was not on A and C alone.
  EXPECT_FALSE(group.await_leader());
  for (PeerId id : {A, C}) EXPECT_EQ(raft(id).last_index(), Index{0});
  group.restart_with(A, disk_of_a);
  expect_write_survives();
}

}  // namespace
}  // namespace roamtree::raft::testing

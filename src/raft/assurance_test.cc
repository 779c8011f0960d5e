// Starts whose disks are vouched for, by the operator or by a restart token.
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

using ::testing::Contains;

class Vouched : public Story {
 protected:
  void restart_process(PeerId id) { group[id].restart_process(group.now()); }
  void restart_trusting(PeerId id, Saved disk) {
    group[id].crash();
    group[id].disk = std::move(disk);
    group.start(id, Assurance::kOperator);
  }
  void expect_write_survives() {
    ASSERT_TRUE(group.await_leader(10s) && group.commit("later"));
    EXPECT_THAT(history(), Contains("precious"));
  }
  // Another machine takes the address, and the old one is paused.
  void replace(PeerId id) {
    group.replace(id, group[id].disk);
    group.twin(id).paused = true;
    ASSERT_TRUE(group.run_until([&] { return !is_recovering(id); }));
  }
  // Nobody but C hears of it.
  void wake_twin_beside_c(PeerId id) {
    group.twin(id).paused = false;
    group.route(C, id, Reach::kTwin);
  }
  void expect_no_leader_beside_c(PeerId id) {
    const auto leads = [&] { return raft(C).is_leader() || group.twin(id).raft->is_leader(); };
    EXPECT_FALSE(group.run_until(leads, 10s));
  }
};

using WrongWord = Vouched;

TEST_F(WrongWord, LosesNothingIfAMemberThatKnowsBetterAnswersInTime) {
  const Saved yesterday = group[B].disk;
  group.isolate(C);
  ASSERT_TRUE(group.commit("precious"));
  group[A].crash();
  restart_trusting(B, yesterday);
  group.heal();
  EXPECT_FALSE(group.await_leader(2s));
  group.start(A);
  expect_write_survives();
}

TEST_F(WrongWord, IsNotTakenSoonerForALongTimeAlone) {
  const Saved yesterday = group[B].disk;
  group.isolate(C);
  ASSERT_TRUE(group.commit("precious"));
  group[A].crash();
  restart_trusting(B, yesterday);
  group.run_for(10s);
  group.heal();
  EXPECT_FALSE(group.await_leader(2s));
  group.start(A);
  expect_write_survives();
}

TEST_F(WrongWord, IsVoidIfAMemberRemembersALaterStart) {
  const Saved yesterday = group[B].disk;
  group.restart_with(B, group[B].disk);
  ASSERT_TRUE(catches_up(B));
  group.isolate(C);
  ASSERT_TRUE(group.commit("precious"));
  group[A].crash();
  restart_trusting(B, yesterday);
  group.heal();
  EXPECT_FALSE(group.await_leader(10s));
  group.start(A);
  expect_write_survives();
}

using RestartToken = Vouched;

TEST_F(RestartToken, StandsInForADeadMemberBesideOneThatHasNotRestarted) {
  group.isolate(C);
  ASSERT_TRUE(group.commit("precious"));
  group[A].crash();
  group.heal();
  for (int start = 0; start < 3; ++start) {
    restart_process(B);
    group.run_for(1s);
  }
  expect_write_survives();
}

// The group may have been rescued from the third.
TEST_F(RestartToken, IsNotEnoughWithoutAWitness) {
  group[A].crash();
  for (PeerId id : {B, C}) restart_process(id);
  EXPECT_FALSE(group.await_leader(10s));
}

TEST_F(RestartToken, IsNotEarnedByAReplicaThatHadYetToRecover) {
  const Saved yesterday = group[B].disk;
  group.isolate(C);
  ASSERT_TRUE(group.commit("precious"));
  group[A].crash();
  group.heal();
  group.restart_with(B, yesterday);
  group.run_for(1s);
  restart_process(B);
  EXPECT_FALSE(group.await_leader(10s));
}

TEST_F(RestartToken, DoesNotBringBackAReplacedMachine) {
  replace(B);
  group.isolate(C);
  ASSERT_TRUE(group.commit("precious"));
  group[A].crash();
  group.heal();
  wake_twin_beside_c(B);
  for (int start = 0; start < 5; ++start) {
    group.twin(B).restart_process(group.now());
    expect_no_leader_beside_c(B);
  }
}

// C gets its vote back from a log, with no message that tells it of the replacement.
TEST_F(RestartToken, NorIfTheWitnessWasDemotedAtTheTime) {
  group.isolate(C);
  ASSERT_TRUE(group.run_until([&] { return raft(B).membership().is_learner(C); }));
  replace(B);
  ASSERT_TRUE(group.await_leader());
  group.heal();
  group.filter = [&](PeerId from, PeerId to, const pb::RaftMessage& message) {
    if (to != C || !message.has_claims()) return true;
    pb::RaftMessage bare = message;
    bare.clear_claims();
    group.deliver(from, to, bare);
    return false;
  };
  ASSERT_TRUE(group.run_until([&] { return raft(C).membership().is_voter(C); }));
  group.run_for(100ms);
  group.filter = nullptr;
  group.isolate(C);
  ASSERT_TRUE(group.commit("precious"));
  group[A].crash();
  group.heal();
  group.route(C, B, Reach::kTwin);
  for (int start = 0; start < 10; ++start) {
    group.twin(B).restart_process(group.now());
    group.run_for(10ms);
  }
  expect_no_leader_beside_c(B);
}

// C has forgotten that the old machine was superseded, and that machine would be its witness.
TEST_F(RestartToken, IsForfeitedByAnAnswerThatTheDiskNeverStored) {
  group[C].sync_time = 1h;
  replace(B);
  ASSERT_TRUE(group.await_leader() && group.commit("precious"));
  group[A].crash();
  group[C].sync_time = 1ms;
  wake_twin_beside_c(B);
  group[B].crash();
  restart_process(C);
  expect_no_leader_beside_c(B);
}

// As in Twin.IsImaginedFromStartsThatOnlyADemotedMemberSawUntilTheNextRestart, but with no reboot.
TEST_F(RestartToken, EndsTheWaitOfASupersededReplica) {
  group.isolate(C);
  ASSERT_TRUE(group.run_until([&] { return raft(B).membership().is_learner(C); }));
  ASSERT_TRUE(group.commit("precious"));
  const Saved yesterday = group[B].disk;
  group.heal();
  group.separate(A, C);
  group.separate(A, B);
  for (int start = 0; start < 5; ++start) {
    group.restart_with(B, group[B].disk);
    group.run_for(100ms);
  }
  group.heal();
  group.isolate(C);
  group.restart_with(B, yesterday);
  ASSERT_TRUE(catches_up(B));

  group.heal();
  restart_process(A);
  ASSERT_TRUE(group.run_until([&] { return raft(B).is_superseded(); }));
  expect_write_survives();
}

}  // namespace
}  // namespace roamtree::raft::testing

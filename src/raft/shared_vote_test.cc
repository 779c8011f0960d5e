// B's replica moves to D, on the same machine. The two share B's vote meanwhile.
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

class SharedVote : public Story {
 protected:
  // Runs until every member has the entry that makes both B and D voters, and no later one.
  void share() {
    ASSERT_TRUE(add_learner(D) && catches_up(D));
    ASSERT_TRUE(group.run_until([&] { return raft(A).replace(B, D, clock(A)); }));
    ASSERT_TRUE(group.run_until([&] { return raft(A).membership().shares_a_vote(); }));
    group.run_for(1ms);
    for (PeerId id : {B, C, D}) ASSERT_TRUE(raft(id).membership().shares_a_vote());
  }
  void expect_the_move_to_end() {
    EXPECT_TRUE(group.run_until([&] {
      return group.leader() != kNobody && raft(group.leader()).membership_is_settled() &&
             !raft(group.leader()).membership().contains(B) && group.commit("later");
    }));
  }
};

TEST_F(SharedVote, TheOthersCarryOnWithoutThatMachine) {
  share();
  group[B].crash();
  group[D].crash();
  expect_the_move_to_end();
}

TEST_F(SharedVote, ThatMachineAndAnotherCarryOnWithoutTheLeader) {
  share();
  group[A].crash();
  expect_the_move_to_end();
}

TEST_F(SharedVote, ThatMachineAloneDecidesNothing) {
  share();
  group[A].crash();
  group[C].crash();
  EXPECT_FALSE(group.await_leader());
}

TEST_F(SharedVote, HalfOfItDecidesNothing) {
  share();
  group[A].crash();
  group[D].crash();
  EXPECT_FALSE(group.await_leader());
}

TEST_F(SharedVote, ThatMachineMayLoseBothDisksInAPowerCutToAll) {
  share();
  group[A].crash(SIZE_MAX);
  group.start(A);
  group.restart_with(C, group[C].disk);
  for (PeerId id : {B, D}) group.restart_with(id, Saved{});
  expect_the_move_to_end();
}

}  // namespace
}  // namespace roamtree::raft::testing

// Leaders come and go while a learner is becoming a voter.
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

using Promotion = Story;

// A needs D's vote, B needs A's, and each log is behind that voter's. So D must stand.
TEST_F(Promotion, LeavesThreeServersAbleToElectThoughOnlyTheJoinerHasTheLatestTerm) {
  ASSERT_TRUE(add_learner(D) && catches_up(D));
  ASSERT_TRUE(group.run_until([&] { return raft(A).promote(D, clock(A)); }));
  // Nothing leaves A once it has made D a voter. No append reaches B, and only C may campaign.
  group.filter = [&](PeerId from, PeerId to, const pb::RaftMessage& message) {
    if (from == A) return !raft(A).membership().is_voter(D);
    return from == B ? !message.has_vote_request() : to == D || !message.has_append();
  };
  ASSERT_TRUE(group.run_until([&] { return raft(A).membership().is_voter(D); }));
  ASSERT_TRUE(group.run_until([&] { return raft(D).last_position() > raft(A).last_position(); }));
  group[C].crash();
  group.filter = nullptr;
  EXPECT_TRUE(group.await_leader(20s) && group.commit("without C"));

  group.restart_with(C, Saved{});
  EXPECT_TRUE(group.await_leader() && group.commit("later"));
}

}  // namespace
}  // namespace roamtree::raft::testing

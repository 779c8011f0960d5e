// Who leads, when that changes, and what a lease is worth meanwhile.
#include <algorithm>

#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

using Election = Story;
using Lease = Story;
using Transfer = Story;

const Weather kRoughNetwork{
    .max_delay = 10ms, .loss = 0.01, .stragglers = 0.02, .straggler_delay = 40ms};

pb::RaftMessage vote_request(Term term, LogPosition last) {
  pb::RaftMessage message;
  message.set_term(raw(term));
  message.mutable_vote_request()->mutable_last()->set_term(raw(last.term));
  message.mutable_vote_request()->mutable_last()->set_index(raw(last.index));
  return message;
}

pb::RaftMessage order_to_stand(Term term) {
  pb::RaftMessage message;
  message.set_term(raw(term));
  message.mutable_timeout_now();
  return message;
}

TEST(FirstElection, IsWonByTheFirstMember) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Group group(seed);
    group.weather.max_delay = 15ms;
    ASSERT_TRUE(group.found({C, A, B}));
    EXPECT_EQ(group.leader(), C) << "seed " << seed;
  }
}

TEST(FirstElection, NeedsNobodyElseInAGroupOfOne) {
  Group group;
  ASSERT_TRUE(group.found({A}));
  group.run_for(2s);
  EXPECT_TRUE(group.commit("alone"));
}

TEST_F(Election, IsPostponedForALongPacketButNotForEver) {
  group.isolate(A);
  const auto postpone_for = [&](Duration length) {
    for (const Instant end = group.now() + length; group.now() < end; group.run_for(1ms)) {
      for (const PeerId id : {B, C}) {
        group.raft(id).postpone_election(group[id].clock(group.now() + 1ms));
      }
    }
  };
  postpone_for(group.settings.longest_postponement - 1s);
  EXPECT_EQ(group.leader(), kNobody);
  postpone_for(4s);
  EXPECT_NE(group.leader(), kNobody);
}

TEST(FailOver, TakesLessThanASecond) {
  std::vector<Duration> outages;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    Group group(seed);
    ASSERT_TRUE(group.found({A, B, C}));
    group.weather = kRoughNetwork;
    group.run_for(group.random.between(200ms, 300ms));
    const Instant crashed_at = group.now();
    group[A].crash();
    ASSERT_TRUE(group.await_leader());
    outages.push_back(group.now() - crashed_at);
  }
  std::ranges::sort(outages);
  std::cout << "median " << outages[outages.size() / 2] / 1ms << " ms, longest "
            << outages.back() / 1ms << " ms\n";
  EXPECT_LT(outages.back(), 1s);
}

TEST(FailOver, SplitsItsVoteOnlyOnceThoughTheTwoAreSlowAndInStep) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Group group(seed);
    ASSERT_TRUE(group.found({A, B, C}));
    group.run_for(100ms);
    const Term term = group.raft(A).term();
    group[A].crash();
    group.weather = {.min_delay = 100ms, .max_delay = 100ms};
    for (PeerId successor : {B, C}) group.deliver(A, successor, order_to_stand(term));
    ASSERT_TRUE(group.await_leader());
    EXPECT_EQ(group.raft(group.leader()).term(), next(next(term))) << "seed " << seed;
  }
}

TEST(FailOver, TwoThatAskForPreVotesAtOnceSeldomSplitTheVote) {
  int splits = 0;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Group group(seed);
    ASSERT_TRUE(group.found({A, B, C}));
    group.run_for(100ms);
    const Term term = group.raft(A).term();
    group[A].crash();
    group.separate(B, C);
    const auto stands = [&](PeerId id) { return group.raft(id).role() == Role::kCandidate; };
    ASSERT_TRUE(group.run_until([&] { return stands(B) && stands(C); }));
    group.weather = {.min_delay = 40ms, .max_delay = 40ms};
    group.heal();
    ASSERT_TRUE(group.await_leader());
    if (group.raft(group.leader()).term() != next(term)) splits++;
  }
  // A candidate withholds its pre-vote only in its first round, which may end meanwhile.
  EXPECT_LE(splits, 5);
}

TEST_F(Election, AHealthyLeaderOnARoughNetworkNeverLosesItsLease) {
  group.weather = kRoughNetwork;
  EXPECT_FALSE(group.run_until([&] { return group.leader() != A; }, 120s));
}

TEST_F(Election, AnIdleGroupOnlyExchangesHeartbeats) {
  int messages = 0;
  group.filter = [&](PeerId, PeerId, const pb::RaftMessage&) { return ++messages; };
  group.run_for(10 * group.settings.heartbeat);
  EXPECT_EQ(messages, 10 * 4);
}

TEST_F(Election, AFollowerThatWasCutOffDisturbsNobody) {
  const Term term = raft(A).term();
  group.isolate(C);
  group.run_for(5s);
  group.heal();
  EXPECT_FALSE(group.run_until([&] { return group.leader() != A; }, 2s));
  EXPECT_EQ(raft(C).term(), term);
}

TEST_F(Election, AFollowerThatSeesOnlyTheOtherFollowerDisturbsNobody) {
  group.separate(A, C);
  EXPECT_FALSE(group.run_until([&] { return group.leader() != A; }, 5s));
}

TEST_F(Election, ALeaderThatCanSpeakButNotHearMakesWay) {
  group.cut(B, A);
  group.cut(C, A);
  EXPECT_TRUE(group.run_until([&] { return group.leader() == B || group.leader() == C; }, 1500ms));
}

TEST_F(Election, AndItsFollowersNeedNotWaitOutASecondTimeout) {
  group.cut(B, A);
  group.cut(C, A);
  const Duration one_silence = group.settings.election_max + group.settings.heartbeat;
  EXPECT_TRUE(
      group.run_until([&] { return group.leader() == B || group.leader() == C; }, one_silence));
}

TEST_F(Election, ASuccessorThatHasMissedEntriesCostsOnlyThatSecondTimeout) {
  PeerId successor = kNobody;
  group.cut(B, A);
  group.cut(C, A);
  group.filter = [&](PeerId from, PeerId to, const pb::RaftMessage& sent) {
    if (sent.has_timeout_now()) successor = to;
    return from != A || to != B || sent.append().entries().packed().empty();
  };
  raft(A).propose("only C gets this");
  const Duration two_silences = 2 * group.settings.election_max + group.settings.heartbeat;
  EXPECT_TRUE(group.run_until([&] { return group.leader() == C; }, two_silences));
  EXPECT_EQ(successor, B);
}

// The order spares its holder the pre-vote, and lets it ask for votes inside a lease.
TEST_F(Election, ATimeoutNowThatComesAfterTheNextElectionDisturbsNobody) {
  const Term term = raft(A).term();
  group.isolate(B);
  group.cut(C, A);
  group.filter = [](PeerId, PeerId, const pb::RaftMessage& sent) {
    return !sent.has_timeout_now();
  };
  ASSERT_TRUE(group.run_until([&] { return !raft(A).is_leader(); }));
  group.heal();
  group.isolate(B);
  ASSERT_TRUE(group.await_leader());

  const PeerId leader = group.leader();
  group.heal();
  group.deliver(A, B, order_to_stand(term));
  ASSERT_EQ(raft(B).term(), next(term));
  EXPECT_FALSE(group.run_until([&] { return group.leader() != leader; }, 2s));
  EXPECT_EQ(raft(B).leader(), leader);
}

TEST_F(Election, APauseOfEverybodyCostsNoElection) {
  const Term term = raft(A).term();
  for (PeerId id : {A, B, C}) group[id].paused = true;
  group.run_for(3s);
  // The followers even wake first.
  group[B].paused = group[C].paused = false;
  group.run_for(30ms);
  group[A].paused = false;
  group.run_for(1s);
  EXPECT_EQ(group.leader(), A);
  EXPECT_EQ(raft(A).term(), term);
}

TEST_F(Election, SucceedsOnDisksSlowerThanTheElectionTimeout) {
  group[B].sync_time = group[C].sync_time = 900ms;
  group[A].crash();
  EXPECT_TRUE(group.await_leader(10s));
}

TEST_F(Election, AVoteIsOnTheDiskBeforeItIsSent) {
  int votes = 0;
  group.filter = [&](PeerId from, PeerId to, const pb::RaftMessage& message) {
    const bool asks = message.has_vote_request() && !message.vote_request().pre_vote();
    const bool grants = message.has_vote_reply() && Term{message.term()} > Term{2};
    if (asks || grants) {
      ++votes;
      EXPECT_EQ(group[from].disk.hard_state.term, Term{message.term()});
      EXPECT_EQ(group[from].disk.hard_state.voted_for, asks ? from : to);
    }
    return true;
  };
  group[B].sync_time = group[C].sync_time = 20ms;
  ASSERT_TRUE(hand_over(B));
  EXPECT_GE(votes, 3);
}

TEST_F(Lease, EndsBeforeAnotherLeaderIsElectedEvenOnASlowClock) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    // With no slack between the promise and the election, the margin is all that there is.
    Group tight(seed, {.election_min = 300ms, .election_max = 320ms});
    tight[A].clock_rate = 1 - tight.settings.drift_margin;
    ASSERT_TRUE(tight.found({A, B, C}));
    ASSERT_EQ(tight.leader(), A);
    tight.isolate(A);
    ASSERT_TRUE(tight.run_until([&] { return tight.leader() == B || tight.leader() == C; }));
    EXPECT_EQ(tight.safety_checker.violation(), "");
  }
}

TEST_F(Lease, EndsBeforeADeafLeaderOnASlowClockNamesItsSuccessor) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Group tight(seed, {.election_min = 300ms, .election_max = 300ms});
    tight[A].clock_rate = 1 - tight.settings.drift_margin;
    ASSERT_TRUE(tight.found({A, B, C}));
    ASSERT_EQ(tight.leader(), A);
    tight.cut(B, A);
    tight.cut(C, A);
    ASSERT_TRUE(tight.run_until([&] { return tight.leader() == B || tight.leader() == C; }));
    EXPECT_EQ(tight.safety_checker.violation(), "");
  }
}

TEST_F(Lease, ADeposedLeaderThatWakesUpServesNoRead) {
  group[A].paused = true;
  group.run_for(1s);
  ASSERT_TRUE(group.commit("newer"));
  EXPECT_TRUE(raft(A).is_leader());
  EXPECT_FALSE(group[A].serves_reads(group.now()));
}

TEST_F(Lease, ANewLeaderServesNoReadUntilItHasAppliedAnEntryOfItsTerm) {
  const Index before = group[A].applied;
  ASSERT_TRUE(hand_over(B));
  EXPECT_FALSE(raft(B).may_serve_reads(clock(B), before));
  EXPECT_TRUE(raft(B).may_serve_reads(clock(B), before + 1));
}

TEST_F(Lease, ARestartedReplicaWaitsALeasesLengthBeforeItVotes) {
  const Term term = raft(B).term();
  const pb::RaftMessage request = vote_request(next(term), {term, Index{100}});
  group.isolate(B);
  group[B].crash();
  group[B].start_without_recovery(group.now());

  group.run_for(group.settings.lease - 1ms);
  group.deliver(C, B, request);
  EXPECT_EQ(raft(B).term(), term);

  group.run_for(1ms);
  group.deliver(C, B, request);
  group.run_for(5ms);
  EXPECT_EQ(group[B].disk.hard_state.voted_for, C);
}

TEST_F(Lease, ALeaderThatStepsDownEarlyHonoursItsOwnLease) {
  const Term later = next(raft(A).term());
  pb::RaftMessage news;
  news.set_term(raw(later));
  news.mutable_append_reply();
  group.isolate(A);
  group.deliver(C, A, news);
  ASSERT_FALSE(raft(A).is_leader());

  group.deliver(C, A, vote_request(later, {later, Index{100}}));
  group.run_for(5ms);
  EXPECT_EQ(group[A].disk.hard_state.voted_for, kNobody);
}

TEST_F(Transfer, EndsTheLeaseAtOnceAndTakesAFewRoundTrips) {
  raft(A).propose("last words");
  const Instant began = group.now();
  ASSERT_TRUE(raft(A).transfer_leadership(C, clock(A)));
  EXPECT_FALSE(group[A].serves_reads(group.now()));
  EXPECT_FALSE(raft(A).propose("too late"));

  ASSERT_TRUE(group.await_leader());
  EXPECT_EQ(group.leader(), C);
  EXPECT_LT(group.now() - began, 20ms);
  EXPECT_THAT(history(), ElementsAre("last words"));
}

TEST_F(Transfer, ThatNeverGotFarLeavesTheLeaderInItsTerm) {
  const Term term = raft(A).term();
  group.isolate(C);
  raft(A).propose("C lacks this");
  ASSERT_TRUE(raft(A).transfer_leadership(C, clock(A)));
  ASSERT_TRUE(group.await_leader(600ms));
  EXPECT_EQ(raft(A).term(), term);
}

TEST_F(Transfer, WhoseTimeoutNowMayYetArriveCostsTheLeaderItsTerm) {
  const Term term = raft(A).term();
  group.filter = [](PeerId, PeerId, const pb::RaftMessage& sent) {
    return !sent.has_timeout_now();
  };
  ASSERT_TRUE(raft(A).transfer_leadership(C, clock(A)));
  ASSERT_TRUE(group.await_leader(600ms));
  EXPECT_EQ(group.leader(), A);
  EXPECT_EQ(raft(A).term(), next(term));
}

TEST_F(Transfer, IsRefusedToTheDeadAndToStrangers) {
  group[C].crash();
  group.run_for(1s);
  EXPECT_FALSE(raft(A).transfer_leadership(C, clock(A)));
  EXPECT_FALSE(raft(A).transfer_leadership(D, clock(A)));
  EXPECT_EQ(group.leader(), A);
}

}  // namespace
}  // namespace roamtree::raft::testing

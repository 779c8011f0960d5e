// How entries reach the followers and become committed, and how the membership changes.
#include "raft/entries.h"
#include "raft/follower.h"
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

using Replication = Story;
using Snapshots = Story;
using Members = Story;

size_t entry_bytes(const pb::RaftMessage& message) {
  return message.append().entries().packed().size();
}

TEST_F(Replication, ATurnsProposalsTakeOneAppendAndOneReplyForEachFollower) {
  // Just after a heartbeat, so that no other traffic is due.
  ASSERT_TRUE(group.run_until([&] { return raft(A).deadline() - clock(A) > 55ms; }));
  group.run_for(5ms);
  int messages = 0;
  group.filter = [&](PeerId, PeerId, const pb::RaftMessage&) { return ++messages; };
  for (int i = 0; i < 100; ++i) raft(A).propose("hold");
  group.run_for(20ms);
  EXPECT_EQ(history().size(), 100);
  EXPECT_EQ(messages, 4);

  // The followers hear of the commit with the next heartbeat.
  EXPECT_LT(group[B].applied, group[A].applied);
  group.run_for(2 * group.settings.heartbeat);
  EXPECT_EQ(group[B].applied, group[A].applied);
}

TEST_F(Replication, AnEntryGrowsOnlyUntilAnotherReplicaMayHaveSeenIt) {
  const Index followed = raft(A).propose("a").value();
  EXPECT_TRUE(raft(A).extend(followed, "b"));
  const Index copied = raft(A).propose("c").value();
  EXPECT_FALSE(raft(A).extend(followed, "!"));

  pb::RaftMessage request;
  request.set_term(raw(raft(A).term()));
  request.mutable_copy_request();
  raft(A).receive(B, request, clock(A));
  EXPECT_FALSE(raft(A).extend(copied, "!"));

  const Index sent = raft(A).propose("d").value();
  group.run_until([&] { return raft(B).last_index() == sent || raft(C).last_index() == sent; });
  EXPECT_FALSE(raft(A).extend(sent, "!"));
  group.run_for(20ms);
  EXPECT_EQ(history(), (std::vector<std::string>{"ab", "c", "d"}));
}

TEST_F(Replication, OneSlowDiskHoldsNobodyUpEvenIfItIsTheLeaders) {
  for (PeerId slow : {A, B}) {
    group[slow].sync_time = 2s;
    EXPECT_TRUE(group.commit("quick", 5ms));
    group[slow].sync_time = 1ms;
    group.run_for(3s);
  }
}

class SteadyWrites : public Story {
 protected:
  SteadyWrites() {
    group.filter = [this](PeerId from, PeerId to, const pb::RaftMessage& message) {
      appends[to] += message.has_append() ? 1 : 0;
      replies[from] += message.has_append_reply() ? 1 : 0;
      return true;
    };
  }

  // One every 10 ms or so. Returns how many took longer than one round trip and a sync.
  int write(int count) {
    int late = 0;
    appends.clear();
    replies.clear();
    for (int i = 0; i < count; ++i) {
      const Instant began = group.now();
      EXPECT_TRUE(group.commit("hold", 5ms + group.settings.max_hedge_delay));
      late += group.now() - began > 5ms ? 1 : 0;
      group.run_for(6ms);
    }
    return late;
  }
  PeerId spare() { return appends[B] < appends[C] ? B : C; }
  PeerId needed() { return spare() == B ? C : B; }

  std::map<PeerId, int> appends;
  std::map<PeerId, int> replies;
};

TEST_F(SteadyWrites, CostTheSpareOneAppendAndOneReplyABeat) {
  write(50);
  const Instant began = group.now();
  EXPECT_EQ(write(100), 0);
  const auto beats = (group.now() - began) / group.settings.heartbeat + 1;
  EXPECT_LE(appends[spare()], beats);
  EXPECT_LE(replies[spare()], beats);
  EXPECT_TRUE(catches_up(spare()));
}

TEST_F(SteadyWrites, WaitOnceForAFollowerThatSlowsOrDies) {
  write(50);
  const PeerId slow = needed();
  group[slow].sync_time = 100ms;
  EXPECT_LE(write(100), 1);
  EXPECT_EQ(spare(), slow);

  group[slow].sync_time = 1ms;
  group.run_for(200ms);
  write(50);
  group[needed()].crash();
  EXPECT_LE(write(100), 1);
}

TEST_F(SteadyWrites, WaitOnceForTheLeadersSlowDisk) {
  write(50);
  group[A].sync_time = 100ms;
  EXPECT_LE(write(100), 1);
}

TEST_F(SteadyWrites, ASpareThatCannotWinHastensTheElection) {
  write(50);
  const PeerId behind = spare();
  const PeerId ahead = needed();
  ASSERT_TRUE(group.run_until([&] {
    return group.commit("hold") && raft(behind).last_index() < raft(ahead).last_index();
  }));
  group[A].crash();
  group.run_for(group.settings.lease);
  pb::RaftMessage request;
  request.set_term(raw(raft(behind).term()));
  request.mutable_vote_request()->set_pre_vote(true);
  group.deliver(behind, ahead, request);
  group.run_for(20ms);
  EXPECT_EQ(group.leader(), ahead);
}

TEST_F(Replication, TwoSlowDisksDelayCommitsButNotReads) {
  group[B].sync_time = group[C].sync_time = 2s;
  raft(A).propose("slow");
  EXPECT_FALSE(group.run_until([&] { return group.leader() != A || !history().empty(); }, 2s));
  group.run_for(10ms);
  EXPECT_THAT(history(), ElementsAre("slow"));
}

TEST_F(Replication, ASilentFollowerIsSentOneWindowAndCatchesUpLater) {
  size_t sent = 0;
  group.filter = [&](PeerId, PeerId to, const pb::RaftMessage& message) {
    if (to == C) sent += entry_bytes(message);
    return to != C;
  };
  for (int i = 0; i < 12; ++i) ASSERT_TRUE(group.commit(std::string(1 << 20, 'x')));
  EXPECT_EQ(sent >> 20, group.settings.max_in_flight_bytes >> 20);
  group.filter = nullptr;
  EXPECT_TRUE(catches_up(C));
}

TEST_F(Replication, ProposalsAreRefusedWhileTooMuchWaits) {
  group.isolate(A);
  size_t accepted = 0;
  while (raft(A).propose(std::string(1 << 20, 'x'))) ++accepted;
  EXPECT_EQ(accepted, group.settings.max_uncommitted_bytes >> 20);
}

TEST(Rejections, OfOneTurnAreAnsweredWithTheEarliest) {
  const Settings settings;
  Random random(1);
  Saved saved;
  saved.first_index = Index{1};
  for (const Term term : {Term{2}, Term{3}, Term{3}}) {
    saved.entries.push_back({term, EntryKind::kNoOp});
  }
  State state(B, saved, settings, random, Instant{1h});
  state.enter_term(Term{4});
  Follower follower(state);

  // The leader holds term 2 up to entry 3. Told of this log's end, it would send these two again.
  for (const LogPosition previous : {LogPosition{Term{2}, Index{3}}, {Term{4}, Index{9}}}) {
    pb::RaftMessage::Append append;
    append.set_stamp(static_cast<int64_t>(raw(previous.index)));
    append.mutable_entries()->set_previous_term(raw(previous.term));
    append.mutable_entries()->set_previous_index(raw(previous.index));
    follower.receive(A, append);
  }
  follower.reply(/*recovering=*/false);
  const Effects effects = state.take_effects();
  ASSERT_EQ(effects.messages.size(), 1);
  EXPECT_EQ(from_proto(effects.messages[0].message.append_reply().retry_from()),
            (LogPosition{Term{2}, Index{1}}));
}

TEST_F(Replication, ADeposedLeadersUncommittedEntriesAreReplaced) {
  group.isolate(A);
  for (int i = 0; i < 50; ++i) raft(A).propose("lost");
  group.run_for(1s);
  ASSERT_TRUE(group.commit("kept"));
  group.heal();
  EXPECT_TRUE(catches_up(A));
  EXPECT_THAT(history(), ElementsAre("kept"));
}

// Figure 8 of the paper.
TEST(EarlierTerms, AreNotCommittedByCountingReplicas) {
  Group group(1, {.max_append_bytes = 1});
  ASSERT_TRUE(group.found({A, B, C}));
  group[C].crash();
  group.isolate(A);
  const Index old = *group.raft(A).propose("old");
  group.run_for(1s);

  // A is elected again, and B gets the old entry but never the new term's.
  group.filter = [&](PeerId, PeerId, const pb::RaftMessage& message) {
    return entry_bytes(message) == 0 || Index{message.append().entries().previous_index()} < old;
  };
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return group.raft(B).last_index() == old; }));
  group.run_for(200ms);
  ASSERT_EQ(group.raft(A).members(group[A].clock(group.now()))[1].match, old);
  EXPECT_LT(group.raft(A).commit_index(), old);
  // Nor may it change the membership yet.
  EXPECT_FALSE(group.raft(A).add_learner(D));
}

TEST_F(Snapshots, GoToAFollowerBehindTheLogButOnlyOnceItIsBack) {
  group.isolate(C);
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(group.commit("missed"));
  group[A].checkpoint();
  group.run_for(2s);
  EXPECT_EQ(group.snapshots_sent, 0);
  group.heal();
  ASSERT_TRUE(group.commit("after"));
  EXPECT_TRUE(catches_up(C));
  EXPECT_EQ(group.snapshots_sent, 1);
}

TEST_F(Snapshots, AreTriedAgainAfterAFailure) {
  group.isolate(C);
  ASSERT_TRUE(group.commit("missed"));
  group[A].checkpoint();
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return group.snapshots_sent == 1; }));
  group.cut(A, C);
  group.run_for(5ms);
  group.heal();
  EXPECT_TRUE(catches_up(C));
  EXPECT_EQ(group.snapshots_sent, 2);
}

TEST_F(Members, ALearnerCountsForNothing) {
  ASSERT_TRUE(add_learner(D));
  ASSERT_TRUE(catches_up(D));
  group[B].crash();
  group[C].crash();
  EXPECT_FALSE(group.commit("on A and D only"));
  group.run_for(2s);
  EXPECT_EQ(raft(D).role(), Role::kFollower);
  EXPECT_THAT(history(), IsEmpty());
}

TEST_F(Members, ALearnerIsPromotedOnlyWhenItIsUpToDate) {
  group[D].sync_time = 1s;
  ASSERT_TRUE(add_learner(D));
  group.run_for(500ms);
  EXPECT_FALSE(raft(A).promote(D, clock(A)));
  EXPECT_TRUE(promote(D));
  EXPECT_THAT(raft(A).membership().voters, ElementsAre(A, B, C, D));
}

TEST_F(Members, ADeadVoterIsReplaced) {
  ASSERT_TRUE(group.commit("before"));
  group[A].checkpoint();
  group[C].crash();
  ASSERT_TRUE(add_learner(D));
  ASSERT_TRUE(promote(D));
  ASSERT_TRUE(remove(C));

  // Nobody ever waits for C again.
  for (PeerId id : {A, B, D}) group[id].set_hint({{A, B, D}});
  for (PeerId id : {A, B, D}) group.restart_with(id, group[id].disk);
  ASSERT_TRUE(group.await_leader());
  EXPECT_TRUE(group.commit("after"));
}

TEST_F(Members, ChangeOneAtATime) {
  ASSERT_TRUE(raft(A).add_learner(D));
  EXPECT_FALSE(raft(A).add_learner(E));
  EXPECT_FALSE(raft(A).remove(C));
}

TEST_F(Members, ARemovalThatWouldLeaveNoLiveQuorumIsRefused) {
  group[C].crash();
  group.run_for(1s);
  EXPECT_FALSE(raft(A).remove(B));
  EXPECT_TRUE(raft(A).remove(C));
}

TEST_F(Members, WhoeverKnowsOfARemovalDoesNotVoteForTheLeaver) {
  ASSERT_TRUE(raft(A).remove(C));
  group.cut(B, A);
  group.run_for(10ms);
  ASSERT_EQ(raft(B).membership().leaving, C);

  // C has as good a log as B's, and stands.
  group[A].crash();
  int grants = 0;
  group.filter = [&](PeerId from, PeerId, const pb::RaftMessage& message) {
    grants += from == B && message.vote_reply().granted() ? 1 : 0;
    return true;
  };
  group.run_for(2s);
  EXPECT_EQ(raft(C).role(), Role::kCandidate);
  EXPECT_EQ(grants, 0);
}

TEST_F(Members, NorDoesOneWhoKnowsThatTheRemovalIsComplete) {
  // B and C get the first entry of A's removal, and only B the second.
  ASSERT_TRUE(add_learner(D) && promote(D));
  group.isolate(D);
  group.filter = [&](PeerId, PeerId to, const pb::RaftMessage&) {
    return to != C || raft(A).membership().contains(A);
  };
  ASSERT_TRUE(raft(A).remove(A));
  ASSERT_TRUE(group.run_until([&] { return !raft(B).membership().contains(A); }));

  // C is elected by D, and reaches only A. That makes A the leaver again, with a better log than
  // B's.
  group.heal();
  group.isolate(B);
  group.filter = [](PeerId from, PeerId to, const pb::RaftMessage& message) {
    if (message.has_append()) return from == C && to == A;
    return from == C || !message.has_vote_request();
  };
  ASSERT_TRUE(group.run_until([&] { return raft(A).membership().leaving == A; }));

  // Were A to win, a replica that recovers from B's log would not ask the leader.
  group.heal();
  group.isolate(C);
  group.filter = [](PeerId from, PeerId, const pb::RaftMessage& message) {
    return from == A || !message.has_vote_request();
  };
  EXPECT_FALSE(group.run_until([&] { return raft(A).is_leader(); }));
  EXPECT_EQ(raft(A).role(), Role::kCandidate);
}

TEST_F(Members, TheLeaderRemovesItself) {
  ASSERT_TRUE(remove(A));
  ASSERT_TRUE(group.commit("without A"));
  EXPECT_THAT(raft(group.leader()).membership().voters, ElementsAre(B, C));
  EXPECT_EQ(raft(A).role(), Role::kFollower);
}

TEST_F(Members, ALeaderDeposedWhileRemovingItselfComesBackToFinish) {
  ASSERT_TRUE(add_learner(D) && promote(D));
  group[D].crash();
  group.isolate(A);
  ASSERT_TRUE(raft(A).remove(A));
  group.run_for(2s);
  // B and C need A's vote and cannot have it, because A has the longer log.
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return group.leader() == B || group.leader() == C; }));
  EXPECT_THAT(raft(B).membership().voters, ElementsAre(B, C, D));
}

TEST_F(Members, NoRemovalLeavesALoneVoter) {
  ASSERT_TRUE(remove(C));
  EXPECT_FALSE(raft(A).remove(A));
  EXPECT_FALSE(raft(A).remove(B));
}

}  // namespace
}  // namespace roamtree::raft::testing

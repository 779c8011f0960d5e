// A machine is replaced at its address, and the old one, its twin, is still running or starts
// again.
#include "base/known_issue.h"
#include "raft/testing/story.h"

namespace roamtree::raft::testing {
namespace {

class Twin : public Story {
 protected:
  // The old machine is frozen, as a virtual one may be, so it still has its role when it wakes.
  void replace(PeerId id, Saved disk = {}) {
    group[id].paused = true;
    group.replace(id, std::move(disk));
    ASSERT_TRUE(catches_up(id));
    // The replacement votes for nobody until then.
    group.run_for(group.settings.lease);
  }
  void write_without(PeerId absent) {
    group.isolate(absent);
    ASSERT_TRUE(
        group.run_until([&] { return group.leader() != kNobody && group.leader() != absent; }));
    ASSERT_TRUE(group.commit("precious"));
  }
  // These talk to the twin and to each other, and to nobody else.
  void wake_twin_beside(PeerId id, const std::vector<PeerId>& side) {
    group.heal();
    group.twin(id).paused = false;
    for (PeerId inside : side) {
      group.route(inside, id, Reach::kTwin);
      for (PeerId outside : {A, B, C, D, E}) {
        if (outside != id && std::ranges::count(side, outside) == 0)
          group.separate(inside, outside);
      }
    }
  }
  void restart_twin(PeerId id) {
    group.twin(id).crash();
    group.twin(id).start(group.now());
  }
  void expect_no_leader_on_the_side_of(PeerId twin, PeerId other) {
    const auto either_serves = [&] {
      return group.twin(twin).serves_reads(group.now()) || group[other].serves_reads(group.now());
    };
    EXPECT_FALSE(group.run_until(either_serves, 10s));
  }
  void expect_write_survives(PeerId id) {
    group.heal();
    group.route_all(id, Reach::kReplacement);
    ASSERT_TRUE(group.run_until([&] { return group.commit("later"); }, 10s));
    EXPECT_EQ(history().front(), "precious");
  }
};

TEST_F(Twin, ThatFollowedDoesNotVote) {
  replace(B);
  write_without(C);
  wake_twin_beside(B, {C});
  expect_no_leader_on_the_side_of(B, C);
  EXPECT_TRUE(group.twin(B).raft->is_superseded());
  expect_write_survives(B);
}

TEST_F(Twin, ThatLedCommitsNothingMore) {
  replace(A);
  write_without(C);
  wake_twin_beside(A, {C});
  ASSERT_TRUE(group.twin(A).raft->propose("stale"));
  expect_no_leader_on_the_side_of(A, C);
  expect_write_survives(A);
}

TEST_F(Twin, IsFencedOffByACloneOfItsOwnDisk) {
  replace(B, group[B].disk);
  write_without(C);
  wake_twin_beside(B, {C});
  expect_no_leader_on_the_side_of(B, C);
  expect_write_survives(B);
}

TEST_F(Twin, ThatRestartsMustAskEverybodyLikeAnyOldDisk) {
  replace(B);
  write_without(C);
  wake_twin_beside(B, {C});
  restart_twin(B);
  expect_no_leader_on_the_side_of(B, C);
  EXPECT_THAT(group.twin(B).raft->waiting_for(), ElementsAre(A));
  expect_write_survives(B);
  EXPECT_TRUE(catches_up(B));
}

TEST_F(Twin, ThatGetsItsAddressBackRejoinsWithNoOperator) {
  replace(B);
  write_without(C);
  group.heal();
  group[B].crash();
  group.twin(B).paused = false;
  group.route_all(B, Reach::kTwin);
  const Raft& twin = *group.twin(B).raft;
  ASSERT_TRUE(group.run_until([&] { return twin.is_superseded(); }));
  ASSERT_TRUE(group.run_until([&] { return twin.role() == Role::kFollower; }));
  group.isolate(C);
  EXPECT_TRUE(group.commit("on the twin's word"));
}

TEST_F(Twin, ThatHoldsALeaseIsWaitedOut) {
  // The twin leads on with C's backing, for longer than the replacement waits after its start.
  group.replace(A, Saved{});
  group.route(C, A, Reach::kTwin);
  group.separate(B, C);
  group.run_for(2s);
  ASSERT_TRUE(group.twin(A).serves_reads(group.now()));

  // B has long been a candidate. It must not be elected the moment that the replacement is ready.
  group.route(C, A, Reach::kReplacement);
  EXPECT_TRUE(group.await_leader());
}

TEST_F(Twin, StaysFencedOffThroughAPowerCutToTheOthers) {
  // If A and C answered before their disks had the new generation, this would lose it.
  group[A].sync_time = group[C].sync_time = 100ms;
  group[B].paused = true;
  group.replace(B, group[B].disk);
  ASSERT_TRUE(group.run_until([&] { return !is_recovering(B); }));
  for (PeerId id : {A, C}) group[id].crash();
  wake_twin_beside(B, {A, C});
  // Lets what the replacement has sent be lost.
  group.run_for(10ms);
  for (PeerId id : {A, C}) group.start(id);
  EXPECT_TRUE(group.run_until([&] { return group.twin(B).raft->is_superseded(); }));
}

TEST_F(Twin, StaysFencedOffWhenTheOthersLoseTheirDisksInTurn) {
  const Saved last_week = group[C].disk;
  replace(B);
  group.restart_with(C, last_week);
  ASSERT_TRUE(catches_up(C));
  group.restart_with(A, Saved{});
  ASSERT_TRUE(catches_up(A));
  write_without(C);
  wake_twin_beside(B, {C});
  expect_no_leader_on_the_side_of(B, C);
  expect_write_survives(B);
}

TEST_F(Twin, DoesNotAnswerForAReplacementThatHasTheOnlyCopy) {
  replace(B);
  write_without(C);
  group.restart_with(A, Saved{});
  wake_twin_beside(B, {A, C});
  expect_no_leader_on_the_side_of(B, A);
  EXPECT_THAT(raft(A).waiting_for(), ElementsAre(B));
  EXPECT_THAT(group.twin(B).raft->waiting_for(), ElementsAre(A));
  expect_write_survives(B);
}

TEST_F(Twin, IsKnownToAVoterThatJoinedWithoutAskingAnybodySince) {
  ASSERT_TRUE(add_learner(D) && catches_up(D));
  group.isolate(D);
  replace(B);
  group.heal();
  // From here on D hears nothing but appends, and none while its promotion is in transit.
  group.filter = [&](PeerId, PeerId to, const pb::RaftMessage& message) {
    return to != D || !message.has_generations();
  };
  ASSERT_TRUE(promote(D) && remove(C) && catches_up(D));
  group.filter = nullptr;
  write_without(D);
  wake_twin_beside(B, {D});
  expect_no_leader_on_the_side_of(B, D);
  expect_write_survives(B);
}

TEST_F(Twin, IsKnownToAMemberThatWasDemotedAtTheTime) {
  group.isolate(C);
  ASSERT_TRUE(group.run_until([&] { return raft(B).membership().is_learner(C); }));
  replace(B);
  // A alone has fenced the twin off, and learns of it again from the replacement.
  group.restart_with(A, Saved{});
  ASSERT_TRUE(catches_up(A));
  group.heal();
  ASSERT_TRUE(group.run_until([&] { return raft(A).membership().is_voter(C); }));
  ASSERT_TRUE(catches_up(C));
  write_without(C);
  wake_twin_beside(B, {C});
  expect_no_leader_on_the_side_of(B, C);
  expect_write_survives(B);
}

TEST_F(Twin, DoesNotRelyOnTheAnswerOfAMemberThatHasSinceLostItsDisk) {
  replace(B);
  write_without(C);
  wake_twin_beside(B, {A});
  group.separate(B, C);
  group.run_for(group.settings.superseded_pause + 1s);
  const Raft& twin = *group.twin(B).raft;
  ASSERT_THAT(twin.waiting_for(), ElementsAre(C));

  group.restart_with(A, Saved{});
  wake_twin_beside(B, {A, C});
  expect_no_leader_on_the_side_of(B, A);
  EXPECT_THAT(twin.waiting_for(), ElementsAre(A));
  expect_write_survives(B);
}

TEST_F(Twin, OfALearnerIsNotPromotedInItsPlace) {
  ASSERT_TRUE(add_learner(D) && catches_up(D));
  // B and C are a majority, so the replacement recovers without the leader's knowing.
  group.replace(D, group[D].disk);
  group.route(A, D, Reach::kTwin);
  ASSERT_TRUE(group.run_until([&] { return !is_recovering(D); }));
  ASSERT_FALSE(group.twin(D).raft->is_superseded());

  ASSERT_TRUE(promote(D));
  EXPECT_TRUE(group.run_until([&] { return group.twin(D).raft->is_superseded(); }, 100ms));
}

TEST_F(Twin, AndItsReplacementTakeTurnsIfBothAreReachable) {
  replace(B);
  group.twin(B).paused = false;
  group.route_all(B, Reach::kBoth);
  group[C].crash();
  group.start(C);
  ASSERT_TRUE(group.run_until([&] { return !is_recovering(C); }));
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(group.commit("served meanwhile"));
    group.run_for(100ms);
  }
  EXPECT_NE(raft(B).is_superseded(), group.twin(B).raft->is_superseded());
}

TEST_F(Twin, GainsNothingByTheOperatorsTrust) {
  replace(B);
  write_without(C);
  wake_twin_beside(B, {C});
  for (int attempt = 0; attempt < 2; ++attempt) {
    group.twin(B).crash();
    group.twin(B).start(group.now(), Assurance::kOperator);
    expect_no_leader_on_the_side_of(B, C);
  }
  expect_write_survives(B);
}

// The old machine boots, reaches only C, and is switched off for good.
class GlimpsedTwin : public Twin {
 protected:
  void glimpse() {
    replace(B);
    group.route(C, B, Reach::kTwin);
    while (raft(C).generations().of(B) <= raft(B).generation()) {
      restart_twin(B);
      group.run_for(4ms);
    }
    group.twin(B).crash();
    group.run_for(10ms);
    group.route(C, B, Reach::kReplacement);
  }
};

TEST_F(GlimpsedTwin, IsDealtWithWhileTheGroupHasALeader) {
  glimpse();
  group.run_for(5s);
  group[A].crash();
  EXPECT_TRUE(group.await_leader());
}

TEST_F(GlimpsedTwin, DoesNotLeaveTwoLiveReplicasWaitingForEachOther) {
  glimpse();
  group.restart_with(A, group[A].disk);
  ASSERT_TRUE(group.run_until([&] { return raft(B).is_superseded(); }));
  group.restart_with(A, group[A].disk);
  EXPECT_TRUE(catches_up(A) && catches_up(B));
}

// Generations go by the time, if the servers have clocks.
class DatedStarts : public Twin {
 protected:
  DatedStarts() {
    for (PeerId id : {A, B, C}) group[id].wall_at_zero = from_unix_ms(1'800'000'000'000);
  }
  // Only C, which is demoted, sees these starts of B, and B then forgets them.
  void forget_starts_then_restart_the_other_voter(Duration step_of_clock) {
    group.isolate(C);
    ASSERT_TRUE(group.run_until([&] { return raft(B).membership().is_learner(C); }));
    ASSERT_TRUE(group.commit("precious"));
    const Saved yesterday = group[B].disk;
    group.run_for(10s);
    group.heal();
    group.separate(A, C);
    group.separate(A, B);
    for (int start = 0; start < 5; ++start) {
      group.restart_with(B, group[B].disk);
      group.run_for(100ms);
    }
    group.heal();
    group.isolate(C);
    *group[B].wall_at_zero += std::chrono::floor<std::chrono::milliseconds>(step_of_clock);
    group.restart_with(B, yesterday);
    ASSERT_TRUE(catches_up(B));

    group.heal();
    group.restart_with(A, group[A].disk);
  }
};

TEST_F(DatedStarts, ThatWereForgottenAreNotTakenForAnotherMachines) {
  ASSERT_NO_FATAL_FAILURE(forget_starts_then_restart_the_other_voter(0s));
  EXPECT_FALSE(group.run_until([&] { return raft(B).is_superseded(); }, 5s));
  expect_write_survives(B);
}

// Programs of feature level 0 drop the tables. C was upgraded last, and still has its own.
TEST_F(DatedStarts, FromBeforeARollBackSupersedeNobodyAfterTheNextUpgrade) {
  ASSERT_TRUE(group.commit("precious"));
  for (PeerId id : {A, B, A, B, A, B}) {
    group.restart_with(id, group[id].disk);
    ASSERT_TRUE(catches_up(id));
  }
  group.run_for(2s);
  const HardState remembered = group[C].disk.hard_state;
  for (PeerId id : {A, B, C}) group[id].crash();
  group.run_for(1min);
  for (PeerId id : {A, B, C}) {
    group[id].disk.hard_state.generations = group[id].disk.hard_state.claims = {};
    group.start(id);
  }
  ASSERT_TRUE(catches_up(A) && catches_up(B) && catches_up(C));
  Saved disk = group[C].disk;
  disk.hard_state.generations.merge(remembered.generations);
  disk.hard_state.claims.merge(remembered.claims);
  group.restart_with(C, disk);
  group.run_for(1s);
  EXPECT_TRUE(catches_up(A) && catches_up(B) && catches_up(C));
  expect_write_survives(B);
}

// Only B and C remember that start. C knows nothing of the rescue, and B has lost its disk.
TEST_F(DatedStarts, FromBeforeARescueAreNotPassedOnByAnEmptyReplica) {
  group.run_for(1s);
  const HardState before = group[A].disk.hard_state;
  *group[A].wall_at_zero += 24h;
  group.restart_with(A, group[A].disk);
  ASSERT_TRUE(catches_up(A));
  group.run_for(2s);
  for (PeerId id : {A, B, C}) group[id].crash();
  *group[A].wall_at_zero -= 24h;
  group[A].disk.hard_state.generations = before.generations;
  group[A].disk.hard_state.claims = before.claims;
  group.start(A);
  group.run_for(1s);
  ASSERT_TRUE(raft(A).revive(Era{1'800'010'000}, "revived", clock(A)));
  ASSERT_TRUE(group.await_leader());

  group.isolate(A);
  group.cut(B, C);
  group.restart_with(B, Saved{});
  group.start(C);
  group.run_for(200ms);
  group[C].crash();
  group.heal();
  EXPECT_FALSE(group.run_until([&] { return raft(A).is_superseded(); }, 2s));
  EXPECT_TRUE(group.commit("after the rescue"));
}

// A known limit. With its clock set back, B's starts look just like those of a later machine.
TEST_F(DatedStarts, AreStillTakenForAnotherMachinesIfTheClockWentBack) {
  ASSERT_NO_FATAL_FAILURE(forget_starts_then_restart_the_other_voter(-1h));
  ASSERT_TRUE(group.run_until([&] { return raft(B).is_superseded(); }));
  EXPECT_KNOWN_ISSUE("H4", group.await_leader(10s));
  group.restart_with(B, group[B].disk);
  expect_write_survives(B);
}

// D has been removed and runs on, and the voters' directories still name it. It is below the floor
// only because a later member has been forgotten too.
TEST(FormerMember, ThatTheFloorSupersedesDoesNotWaitForThoseWhoWaitForIt) {
  Group group(1, {.max_former_members = 0});
  ASSERT_TRUE(group.found({A, B, C}));
  Raft& leader = group.raft(A);
  const auto change = [&](const std::function<bool()>& request) {
    ASSERT_TRUE(group.run_until(request));
    group.run_for(1s);
  };
  for (const PeerId id : {D, E}) {
    group[id].set_hint({{A, B, C, id}});
    group.start(id);
    change([&] { return leader.add_learner(id); });
    // Now it draws a generation above those that the group knows.
    group.restart_with(id, group[id].disk);
    group.run_for(1s);
    change([&] { return leader.remove(id); });
  }
  change([&] { return leader.add_learner(PeerId{6}); });
  change([&] { return leader.remove(PeerId{6}); });
  ASSERT_GT(leader.generations().of(D), group.raft(D).generation());

  for (const PeerId id : {A, B, C}) {
    group[id].set_hint({{A, B, C, D}});
    group.restart_with(id, group[id].disk);
  }
  EXPECT_TRUE(group.await_leader(10s));
}

// A server may be rolled back to a program of feature level 0, which knows of no generations.
TEST_F(Twin, AMessageWithNoGenerationIsHeeded) {
  pb::RaftMessage message;
  message.set_term(raw(next(raft(A).term())));
  message.mutable_append();
  message.set_generation(raw(raft(B).generation()) - 1);
  group.deliver(B, C, message);
  EXPECT_EQ(raft(C).leader(), A);
  message.clear_generation();
  group.deliver(B, C, message);
  EXPECT_EQ(raft(C).leader(), B);
}

TEST(Generations, OfMembersAreKeptHoweverManyOthersComeAndGo) {
  Group group(1, {.max_former_members = 2});
  ASSERT_TRUE(group.found({A, B, C}));
  Raft& leader = group.raft(A);
  const auto settles = [&] {
    return group.run_until([&] { return leader.membership_is_settled(); });
  };
  for (uint64_t number = 10; number < 10 + 2 * kMaxGenerations; ++number) {
    const PeerId visitor{number};
    group[visitor].set_hint({{A, B, C, visitor}});
    group.start(visitor);
    ASSERT_TRUE(settles() && leader.add_learner(visitor));
    ASSERT_TRUE(group.run_until([&] { return group.raft(visitor).role() == Role::kFollower; }));
    ASSERT_TRUE(settles() && leader.remove(visitor));
    group[visitor].crash();
  }
  group.run_for(1s);
  for (PeerId id : {A, B, C}) {
    EXPECT_NE(group.raft(id).role(), Role::kRecovering);
    EXPECT_LE(to_proto(group[id].disk.hard_state.generations).peers_size(), 6);
    EXPECT_EQ(group[id].disk.hard_state.claims.of(B), group.raft(B).generation());
  }
  EXPECT_EQ(group.safety_checker.elections(), 1);
}

// Tries the change until the leader accepts it, and waits for it to settle.
bool change_membership(Group& group, Raft& leader, auto change) {
  return group.run_until([&] { return leader.membership_is_settled() && change(); }) &&
         group.run_until([&] { return leader.membership_is_settled(); });
}

// A server that was forgotten before it joined is known only by the floor, and must not rise too.
TEST(Generations, OfAMemberThatWasOnceForgottenIsKeptThroughADemotion) {
  Group group(1, {.max_former_members = 0});
  ASSERT_TRUE(group.found({A, B, C}));
  Raft& leader = group.raft(A);
  group[D].set_hint({{A, B, C, D}});
  group.start(D);
  group.run_for(1s);
  ASSERT_TRUE(change_membership(group, leader, [&] { return leader.add_learner(E); }));
  ASSERT_TRUE(change_membership(group, leader, [&] { return leader.remove(E); }));
  ASSERT_EQ(Generation{to_proto(leader.generations()).floor()}, group.raft(D).generation());

  ASSERT_TRUE(change_membership(group, leader, [&] { return leader.add_learner(D); }));
  ASSERT_TRUE(change_membership(group, leader, [&] { return leader.promote(D, group.now()); }));
  // C leaves with a later generation than D's, and the demotion of B is what forgets it.
  group[C].crash();
  group.start(C);
  group.run_for(1s);
  ASSERT_TRUE(change_membership(group, leader, [&] { return leader.remove(C); }));
  group[B].crash();
  group.run_for(5s);
  EXPECT_FALSE(group.raft(D).is_superseded());
  EXPECT_TRUE(group.commit("on A and D"));
}

TEST(Generations, OfAFormerMemberAreKeptWhileTheHintNamesIt) {
  Group group(1, {.max_former_members = 0});
  ASSERT_TRUE(group.found({A, B, C}));
  Raft& leader = group.raft(A);
  // D's second start draws a generation above C's, and forgetting D raises the floor to it.
  group[D].set_hint({{A, B, C, D}});
  for (int start = 0; start < 2; ++start) {
    group.start(D);
    group.run_for(1s);
    group[D].crash();
  }
  ASSERT_TRUE(change_membership(group, leader, [&] { return leader.add_learner(E); }));
  ASSERT_TRUE(change_membership(group, leader, [&] { return leader.remove(C); }));
  ASSERT_TRUE(change_membership(group, leader, [&] { return leader.remove(E); }));
  ASSERT_GT(Generation{to_proto(leader.generations()).floor()}, group.raft(C).generation());

  // With no leader, an empty B has to ask C, which would stand by for as long as B is recovering.
  group[B].crash();
  group.run_for(5s);
  group.restart_with(B, Saved{});
  group.run_for(5s);
  EXPECT_FALSE(group.raft(C).is_superseded());
  EXPECT_TRUE(group.commit("on A and B"));
}

TEST(Generations, NeverFallThoughTheTableIsTrimmedAndMerged) {
  Random random(1);
  std::vector<Generations> tables(3);
  for (int step = 0; step < 2000; ++step) {
    Generations& table = random.pick(tables);
    const Generations before = table;
    const Generations other = *from_proto(to_proto(random.pick(tables)));
    table.merge(other);
    const PeerId starter{1 + random.below(8)};
    ASSERT_TRUE(table.raise(starter, table.draw_next(random)));
    const PeerId spared{1 + random.below(8)};
    const Generation of_spared = table.of(spared);
    table.trim(3, {spared});
    ASSERT_EQ(table.of(spared), of_spared);
    ASSERT_LE(to_proto(table).peers_size(), 4);
    for (uint64_t peer = 1; peer <= 8; ++peer) {
      ASSERT_GE(table.of(PeerId{peer}), std::max(before.of(PeerId{peer}), other.of(PeerId{peer})));
    }
  }
}

// A tells of starts at both addresses that got no further than asking it.
TEST_F(Twin, KnownIssueTwoSoundReplicasThatAreSupersededAtOnceCarryOn) {
  ASSERT_TRUE(group.commit("precious"));
  Generations later = raft(A).generations();
  for (const PeerId id : {B, C}) later.raise(id, Generation{raw(later.of(id)) + 1});
  pb::RaftMessage news;
  news.set_term(raw(raft(A).term()));
  news.set_generation(raw(raft(A).generation()));
  *news.mutable_generations() = to_proto(later);
  for (const PeerId id : {B, C}) {
    raft(id).receive(A, news, clock(id));
    ASSERT_TRUE(raft(id).is_superseded());
  }
  group.run_for(10s);
  EXPECT_KNOWN_ISSUE("E15-members", group.await_leader(10s));
}

}  // namespace
}  // namespace roamtree::raft::testing

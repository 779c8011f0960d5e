#include "replica/host.h"

#include <gmock/gmock.h>

#include "replica/test_cluster.h"
#include "store/log_block.h"

namespace roamtree::replica {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAreArray;

constexpr GroupId kGroup{1};
constexpr GroupId kOtherGroup{2};
const std::vector<size_t> kThree = {0, 1, 2};

class HostTest : public ::testing::Test {
 protected:
  void begin() {
    for (size_t server = 0; server < cluster.size(); ++server) cluster.start(server);
    cluster.found(kGroup, kThree);
    ASSERT_TRUE(cluster.write(kGroup, 200));
    ASSERT_TRUE(cluster.converges(kGroup, kThree));
  }
  size_t a_follower() { return (cluster.leader(kGroup).value() + 1) % 3; }
  // As a server does, going by the directory.
  void start_as_member(size_t server) {
    cluster.start(server);
    cluster.host(server).create(kGroup, cluster.ids(kThree), false);
  }
  // Only then does `trust_disk` count.
  bool is_established(size_t server) {
    return cluster.host(server).find(kGroup)->status().established;
  }
  raft::Role role_of(size_t server) { return cluster.replica(server, kGroup)->status().role; }
  bool steers_to(const std::vector<size_t>& servers, AreApart are_apart = all_are_apart) {
    const std::vector<PeerId> wanted = cluster.ids(servers);
    return cluster.run_until([&] {
      const auto leader = cluster.leader(kGroup);
      if (!leader) return false;
      cluster.propose(kGroup);
      cluster.host(*leader).find(kGroup)->reconfigure(wanted, are_apart);
      const Status status = cluster.replica(*leader, kGroup)->status();
      EXPECT_GE(status.membership.voters.size(), 3);
      return status.settled && std::ranges::is_permutation(status.membership.everybody(), wanted) &&
             status.membership.learners.empty();
    });
  }

  TestCluster cluster{6};
  Reached snapshots{"replica: a snapshot was installed"};
};

TEST_F(HostTest, KeepsEveryAppliedEntryThroughPowerCutsToAll) {
  begin();
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(cluster.write(kGroup, 1 + cluster.random.below(100)));
    for (const size_t server : kThree) cluster.cut_power(server);
    for (const size_t server : kThree) cluster.start(server);
    ASSERT_TRUE(cluster.converges(kGroup, kThree));
  }
}

TEST_F(HostTest, SyncsAboutOnceInEachGapAndStrandsNoEntry) {
  constexpr Duration kGap = 8ms;
  begin();
  for (const size_t server : kThree) cluster.host(server).pace_syncs(kGap);
  const store::Log& log = cluster.host(cluster.leader(kGroup).value_or(0)).log();
  const store::LogPosition before = log.end();
  const Instant began = cluster.now();
  ASSERT_TRUE(cluster.write(kGroup, 400));
  EXPECT_LT(log.bytes_since(before) / store::kBlockBytes, 1.5 * (cluster.now() - began) / kGap);
  cluster.run_for(2 * kGap);
  EXPECT_EQ(log.backlog_bytes(), 0);
}

TEST_F(HostTest, MakesProgressWithNoRoomInTheCacheAndASlowDisk) {
  cluster.settings.cache_bytes = 0;
  cluster.settings.checkpoint_bytes = 1;
  begin();
  for (const size_t server : kThree) cluster.disk(server).max_latency = 20ms;
  ASSERT_TRUE(cluster.write(kGroup, 100));
  ASSERT_TRUE(cluster.converges(kGroup, kThree));
  cluster.run_for(20s);
  EXPECT_EQ(cluster.host(0).cache().clean_bytes(), 0);
  EXPECT_EQ(cluster.host(0).cache().dirty_bytes(), 0);
}

TEST_F(HostTest, AFollowerThatWasBrieflyAwayNeedsNoSnapshot) {
  cluster.settings.tail_bytes = 100'000;
  begin();
  const size_t away = a_follower();
  cluster.kill(away);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.write(kGroup, 300));
  cluster.start(away);
  ASSERT_TRUE(cluster.converges(kGroup, kThree));
  EXPECT_EQ(snapshots.times(), 0);
}

TEST_F(HostTest, OneSlowSnapshotIsEnoughUnderContinuousWritesOnABadNetwork) {
  cluster.settings.snapshot.bytes_per_s = 10'000;
  begin();
  const size_t wiped = a_follower();
  cluster.kill(wiped);
  cluster.drive(wiped) = {};
  cluster.loss = cluster.duplication = 0.1;
  cluster.max_delay = 5ms;
  const Instant began = cluster.now();
  start_as_member(wiped);
  ASSERT_TRUE(cluster.run_until([&] {
    cluster.propose(kGroup);
    return cluster.replica(wiped, kGroup) != nullptr && role_of(wiped) != raft::Role::kRecovering;
  }));
  EXPECT_EQ(snapshots.times(), 1);
  EXPECT_GT(cluster.now() - began, Duration(1s) * kCells * kCellBytes / 10'000);

  // The snapshot lies over older records.
  cluster.cut_power(wiped);
  cluster.start(wiped);
  ASSERT_TRUE(cluster.converges(kGroup, kThree));
}

TEST_F(HostTest, ASnapshotComesFromAFollowerWhenNobodyCanLead) {
  begin();
  for (const size_t server : kThree) cluster.kill(server);
  cluster.drive(2) = {};
  cluster.start(0);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.replica(0, kGroup)->status().waiting_for,
              UnorderedElementsAreArray(cluster.ids({1, 2})));
  cluster.start(1);
  start_as_member(2);
  ASSERT_TRUE(cluster.converges(kGroup, kThree));
  EXPECT_EQ(snapshots.times(), 1);
}

TEST_F(HostTest, CatchesUpFromAnyMixOfOldLogAndOldStores) {
  begin();
  for (int mix = 1; mix < 4; ++mix) {
    const size_t server = a_follower();
    cluster.kill(server);
    const store::Drive backup = cluster.drive(server);
    cluster.start(server);
    ASSERT_TRUE(cluster.write(kGroup, 1000));
    ASSERT_TRUE(cluster.converges(kGroup, kThree));
    cluster.kill(server);
    if ((mix & 1) != 0) cluster.drive(server).log = backup.log;
    if ((mix & 2) != 0) cluster.drive(server).stores = backup.stores;
    cluster.start(server);
    ASSERT_TRUE(cluster.write(kGroup, 10));
    ASSERT_TRUE(cluster.converges(kGroup, kThree));
  }
}

TEST_F(HostTest, ADamagedStoreCostsThatOneReplica) {
  const Reached discarded("replica: a damaged replica was discarded");
  begin();
  cluster.found(kOtherGroup, kThree);
  const size_t server = cluster.leader(kGroup).value();
  const Replica* neighbour = cluster.replica(server, kOtherGroup);
  ASSERT_TRUE(cluster.run_until([&] {
    if (discarded.times() > 0) return true;
    store::Drive::Store& store = cluster.drive(server).stores[kGroup];
    store.rotten = store.nodes.begin()->first;
    cluster.propose(kGroup);
    return false;
  }));
  ASSERT_TRUE(cluster.converges(kGroup, kThree));
  EXPECT_EQ(discarded.times(), 1);
  EXPECT_EQ(cluster.replica(server, kOtherGroup), neighbour);
}

TEST_F(HostTest, AReplicaFoundDamagedWhileItIsBehindDoesNotWaitForFormerMembers) {
  const Reached discarded("replica: a damaged replica was discarded");
  cluster.settings.tail_bytes = 1 << 20;
  cluster.settings.raft.max_append_bytes = cluster.settings.raft.max_in_flight_bytes = 2000;
  begin();
  cluster.disk(0).hung = true;
  ASSERT_TRUE(cluster.host(0).find(kGroup)->transfer_leadership(cluster.id(1)));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.leader(kGroup) == 1; }));
  ASSERT_TRUE(cluster.write(kGroup, 1000));
  const std::vector<size_t> members = {0, 1, 3};
  cluster.host(3).create(kGroup, cluster.ids(members), false);
  // Servers 2 and 3 share a machine, or server 2 would be kept in the place of server 0.
  ASSERT_TRUE(steers_to(members, [&](PeerId one, PeerId other) {
    return !std::ranges::is_permutation(std::vector{one, other}, cluster.ids({2, 3}));
  }));
  cluster.host(2).destroy(kGroup);

  const auto restart = [&](size_t server) {
    cluster.cut_power(server);
    cluster.start(server);
    cluster.host(server).create(kGroup, cluster.ids(members), false);
  };
  restart(0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.replica(0, kGroup) != nullptr; }));
  ASSERT_TRUE(cluster.replica(0, kGroup)->latest_membership().is_voter(cluster.id(2)));
  ASSERT_FALSE(cluster.replica(0, kGroup)->latest_membership().contains(cluster.id(3)));
  store::Drive::Store& store = cluster.drive(0).stores[kGroup];
  store.rotten = store.nodes.begin()->first;
  ASSERT_TRUE(cluster.run_until([&] { return discarded.times() > 0; }));
  // With no leader, they must hear from whomever server 0 refers them to.
  restart(1);
  restart(3);
  EXPECT_TRUE(cluster.converges(kGroup, members));
}

TEST_F(HostTest, TrustingTheDiskSparesTheWaitForADeadMember) {
  begin();
  for (const size_t server : kThree) cluster.cut_power(server);
  cluster.settings.trust_disk = true;
  cluster.start(0);
  cluster.start(1);
  ASSERT_TRUE(cluster.converges(kGroup, {0, 1}));
}

TEST_F(HostTest, ADiskKnownToBeDamagedIsNotTrustedEvenAfterAnotherRestart) {
  begin();
  const store::Drive backup = cluster.drive(0);
  ASSERT_TRUE(cluster.write(kGroup, 1000));
  for (const size_t server : kThree) cluster.kill(server);
  cluster.drive(0).stores = backup.stores;
  cluster.settings.trust_disk = true;
  for (int start = 0; start < 2; ++start) {
    cluster.start(0);
    cluster.run_for(1s);
    EXPECT_EQ(role_of(0), raft::Role::kRecovering);
    EXPECT_FALSE(is_established(0));
    cluster.kill(0);
  }
}

TEST_F(HostTest, NeitherADamagedLogNorAHalfRebuiltReplicaIsTrusted) {
  const Reached damaged("replica: started from a damaged log");
  begin();
  for (const size_t server : kThree) cluster.kill(server);
  cluster.settings.trust_disk = true;
  const store::Drive sound = cluster.drive(0);
  // Most bytes are padding, or in released segments.
  while (damaged.times() == 0) {
    cluster.kill(0);
    cluster.drive(0) = sound;
    cluster.drive(0).rot_log(cluster.random);
    cluster.start(0);
  }
  cluster.run_for(1s);
  EXPECT_EQ(role_of(0), raft::Role::kRecovering);
  EXPECT_FALSE(is_established(0));

  // It can copy from server 1, but server 2 may hold more.
  cluster.start(1);
  cluster.run_for(1s);
  cluster.kill(0);
  cluster.start(0);
  cluster.run_for(1s);
  EXPECT_EQ(role_of(0), raft::Role::kRecovering);
  EXPECT_FALSE(is_established(0));
}

// The hole takes the group's last entry, and only another group has records beyond it.
TEST_F(HostTest, ADamagedLogIsNotTrustedWhereverThePowerIsCutInItsSalvage) {
  cluster.settings.checkpoint_bytes = cluster.settings.max_log_bytes = 64 << 20;
  begin();
  cluster.found(kOtherGroup, kThree);
  cluster.run_for(1s);
  const store::LogPosition hole = cluster.host(0).log().end();
  ASSERT_TRUE(cluster.propose(kGroup));
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.write(kOtherGroup, 10));
  cluster.run_for(1s);
  for (const size_t server : kThree) cluster.kill(server);
  store::Drive damaged = cluster.drive(0);
  for (auto& [id, file] : damaged.log) {
    for (size_t at = 0; at < file.durable.size(); at += store::kBlockBytes) {
      const auto header = store::decode_block(std::string_view(file.durable).substr(at));
      if (header && header->position == raw(hole)) file.durable[at] ^= 1;
    }
  }

  cluster.settings.trust_disk = true;
  for (Duration wait = 0us; wait < 5ms; wait += 100us) {
    cluster.drive(0) = damaged;
    cluster.start(0);
    cluster.run_for(wait);
    cluster.cut_power(0);
    cluster.start(0);
    cluster.run_for(50ms);
    ASSERT_EQ(role_of(0), raft::Role::kRecovering) << wait / 1us;
    ASSERT_FALSE(is_established(0)) << wait / 1us;
    cluster.kill(0);
  }
}

TEST_F(HostTest, AForgedSnapshotChangesNothing) {
  begin();
  const size_t server = a_follower();
  pb::ReplicaMessage message;
  message.set_group(raw(kGroup));
  message.mutable_snapshot_offer()->set_index(1'000'000);
  cluster.host(server).receive(cluster.id(5), message);
  for (const uint64_t sequence : {uint64_t{UINT64_MAX}, uint64_t{1}, uint64_t{0}}) {
    message.mutable_snapshot_chunk()->set_sequence(sequence);
    message.mutable_snapshot_chunk()->set_bytes("not a chunk");
    message.mutable_snapshot_chunk()->set_last(sequence == 1);
    cluster.host(server).receive(cluster.id(5), message);
  }
  const StateMachine* machine = &cluster.replica(server, kGroup)->machine();
  ASSERT_TRUE(cluster.write(kGroup, 100));
  ASSERT_TRUE(cluster.converges(kGroup, kThree));
  EXPECT_EQ(&cluster.replica(server, kGroup)->machine(), machine);
  EXPECT_EQ(snapshots.times(), 0);
}

TEST_F(HostTest, ANewReplicaSeesNothingOfADestroyedOneWhereverThePowerIsCut) {
  cluster.settings.checkpoint_bytes = cluster.settings.max_log_bytes = 64 << 20;
  begin();
  for (const size_t server : kThree) cluster.kill(server);
  const store::Drive before = cluster.drive(0);
  for (Duration wait = 0us; wait < 5ms; wait += 100us) {
    cluster.drive(0) = before;
    cluster.start(0);
    cluster.run_for(50ms);
    ASSERT_GT(cluster.replica(0, kGroup)->term(), Term{0});
    cluster.host(0).destroy(kGroup);
    cluster.run_for(50ms);
    cluster.host(0).create(kGroup, {}, false);
    cluster.run_for(wait);
    cluster.cut_power(0);
    start_as_member(0);
    cluster.run_for(50ms);
    EXPECT_EQ(cluster.replica(0, kGroup)->term(), Term{0});
    EXPECT_THAT(cluster.replica(0, kGroup)->members(), ElementsAre());
    cluster.kill(0);
  }
}

TEST_F(HostTest, AnIdleLogGivesItsRoomBackBeforeTheServerIsShortOfIt) {
  cluster.settings.max_log_bytes = 2 << 20;
  begin();
  cluster.found(kOtherGroup, kThree);
  ASSERT_TRUE(cluster.run_until([&] {
    cluster.propose(kGroup);
    return cluster.host(0).log().size_bytes() > 1 << 20;
  }));
  cluster.run_for(1s);
  const store::Drive& drive = cluster.drive(0);
  ASSERT_GT(drive.log.size(), 16);

  // Half a segment is left beyond the reserve. The simulated log takes none of this room.
  uint64_t bytes = cluster.settings.log.max_segment_bytes / 2;
  for (const auto& [group, store] : drive.stores) bytes += store.checkpoint.node_bytes;
  cluster.disk(0).capacity_bytes = bytes * 10 / 9;
  cluster.run_for(5s);
  // A sixteenth of `max_log_bytes` lies in three files at most. One is spare, and one is free.
  EXPECT_LE(drive.log.size(), 5);

  cluster.cut_power(0);
  cluster.start(0);
  EXPECT_TRUE(cluster.converges(kGroup, kThree) && cluster.converges(kOtherGroup, kThree));
}

// The bound is so low that the busy group is always beyond it too.
TEST_F(HostTest, ABusyGroupDoesNotKeepAQuietOneFromFreeingTheLog) {
  cluster.settings.max_log_bytes = 1;
  cluster.settings.max_concurrent_checkpoints = 1;
  begin();
  cluster.found(kOtherGroup, kThree);
  cluster.disk(0).min_latency = cluster.disk(0).max_latency = 5ms;
  const auto stay_busy = [&] {
    for (int count = 0; count < 100; ++count) {
      cluster.propose(kGroup, 1000);
      cluster.run_for(2ms);
    }
  };
  stay_busy();
  ASSERT_TRUE(cluster.propose(kOtherGroup));
  stay_busy();
  const store::LogPosition after_quiet_entry = cluster.host(0).log().end();
  for (int round = 0; round < 5; ++round) stay_busy();
  EXPECT_GT(cluster.host(0).log().released(), after_quiet_entry);
}

TEST_F(HostTest, AnIdleGroupDoesNotPinTheLogAndKeepsItsTerm) {
  begin();
  cluster.found(kOtherGroup, kThree);
  ASSERT_TRUE(cluster.write(kOtherGroup, 3));
  const Term term = cluster.replica(0, kOtherGroup)->term();
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(cluster.write(kGroup, 100));
    EXPECT_LT(cluster.host(0).log().size_bytes(), 2 * cluster.settings.max_log_bytes);
  }
  for (const size_t server : kThree) cluster.cut_power(server);
  cluster.start(0);
  cluster.run_for(50ms);
  EXPECT_EQ(cluster.replica(0, kOtherGroup)->term(), term);
}

TEST_F(HostTest, EntriesThatCannotCommitDoNotPinTheLogAndAreNotLost) {
  begin();
  cluster.found(kOtherGroup, {0, 3, 4});
  ASSERT_EQ(cluster.leader(kOtherGroup), 0);
  cluster.kill(3);
  cluster.kill(4);
  ASSERT_TRUE(cluster.propose(kOtherGroup));
  ASSERT_TRUE(cluster.write(kGroup, 2000));
  EXPECT_LT(cluster.host(0).log().size_bytes(), 2 * cluster.settings.max_log_bytes);

  cluster.cut_power(0);
  for (const size_t server : {0, 3, 4}) cluster.start(server);
  ASSERT_TRUE(cluster.converges(kOtherGroup, {0, 3, 4}));
  EXPECT_EQ(cluster.model(kOtherGroup).commands(), 1);
}

TEST_F(HostTest, SlowDisksRefuseWritesRatherThanFillMemory) {
  cluster.settings.max_dirty_bytes = 8000;
  cluster.settings.max_uncheckpointed_entry_bytes = 50'000;
  cluster.settings.raft.max_uncommitted_bytes = 20'000;
  begin();
  for (const size_t server : kThree) cluster.disk(server).max_latency = 30ms;
  size_t refused = 0;
  for (int round = 0; round < 3000; ++round, cluster.run_for(1ms)) {
    refused += cluster.propose(kGroup, 1000) ? 0 : 1;
    const Replica& leader = *cluster.replica(cluster.leader(kGroup).value(), kGroup);
    ASSERT_LT(leader.uncheckpointed_bytes(), 100'000);
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, 3000);
  ASSERT_TRUE(cluster.converges(kGroup, kThree));
}

TEST_F(HostTest, WritesSlowToThePaceOfCheckpointsAndNeverStop) {
  cluster.settings.max_dirty_bytes = 24'000;
  cluster.settings.cache_bytes = 0;
  cluster.settings.max_log_bytes = 64 << 20;
  begin();
  const size_t slow = a_follower();
  cluster.disk(slow).min_latency = cluster.disk(slow).max_latency = 300ms;
  cluster.disk(slow).cached_chance = 1;
  const Replica& replica = *cluster.replica(slow, kGroup);
  int waiting_ms = 0;
  int longest_wait_ms = 0;
  int ms_behind = 0;
  Duration longest_checkpoint{};
  for (int round = 0; round < 10'000; ++round) {
    const LogIndex applied = replica.status().applied;
    if (round % 5 == 0) cluster.propose(kGroup);
    cluster.run_for(1ms);
    const Status status = replica.status();
    ms_behind += status.applied < status.committed ? 1 : 0;
    waiting_ms = status.applied == applied && applied < status.committed ? waiting_ms + 1 : 0;
    longest_checkpoint = std::max(
        longest_checkpoint, cluster.now() - std::min(cluster.now(), replica.checkpointing_since()));
    if (round > 2000) longest_wait_ms = std::max(longest_wait_ms, waiting_ms);
  }
  EXPECT_GT(ms_behind, 5000);
  EXPECT_LT(longest_wait_ms, longest_checkpoint / 1ms / 2);
}

TEST_F(HostTest, AFailedSyncStopsTheHostAndCommitsNothing) {
  begin();
  // After a lull, an entry goes to all three disks at once.
  cluster.run_for(2 * cluster.settings.raft.heartbeat);
  for (const size_t server : kThree) cluster.disk(server).sync_failure_chance = 1;
  const auto doomed = cluster.host(cluster.leader(kGroup).value()).find(kGroup)->propose("doomed");
  ASSERT_TRUE(doomed);
  cluster.run_for(1s);
  for (const size_t server : kThree) {
    EXPECT_FALSE(cluster.host(server).failure().ok());
    EXPECT_LT(cluster.replica(server, kGroup)->status().committed, *doomed);
  }
}

TEST_F(HostTest, AFailedSyncAmidWritesCommitsNothingEither) {
  begin();
  for (const size_t server : kThree) cluster.disk(server).sync_failure_chance = 1;
  const auto doomed = cluster.host(cluster.leader(kGroup).value()).find(kGroup)->propose("doomed");
  ASSERT_TRUE(doomed);
  cluster.run_for(1s);
  // A spare may never have been sent it, and then has had nothing to sync.
  const auto has_stopped = [&](size_t server) { return !cluster.host(server).failure().ok(); };
  EXPECT_GE(std::ranges::count_if(kThree, has_stopped), 2);
  for (const size_t server : kThree) {
    EXPECT_LT(cluster.replica(server, kGroup)->status().committed, *doomed);
  }
}

TEST_F(HostTest, SteersToAWhollyNewMembershipUnderWrites) {
  begin();
  for (const size_t server : {3, 4, 5}) {
    cluster.host(server).create(kGroup, cluster.ids({3, 4, 5}), false);
  }
  ASSERT_TRUE(steers_to({3, 4, 5}));
  for (const size_t server : kThree) cluster.host(server).destroy(kGroup);
  ASSERT_TRUE(cluster.write(kGroup, 10));
  ASSERT_TRUE(cluster.converges(kGroup, {3, 4, 5}));
}

TEST_F(HostTest, ReplacesADeadMemberAfterDroppingALearnerThatNeverCame) {
  begin();
  cluster.kill(2);
  cluster.kill(3);
  const size_t leader = cluster.leader(kGroup).value();
  for (int step = 0; step < 100; ++step, cluster.run_for(10ms)) {
    cluster.host(leader).find(kGroup)->reconfigure(cluster.ids({0, 1, 3}));
  }
  const raft::Membership stuck = cluster.replica(leader, kGroup)->status().membership;
  EXPECT_EQ(stuck.voters, cluster.ids(kThree));
  EXPECT_EQ(stuck.learners, cluster.ids({3}));

  cluster.host(4).create(kGroup, cluster.ids({0, 1, 4}), false);
  ASSERT_TRUE(steers_to({0, 1, 4}));
  ASSERT_TRUE(cluster.converges(kGroup, {0, 1, 4}));
}

TEST_F(HostTest, IdleGroupsCauseOnlyHeartbeats) {
  begin();
  cluster.run_for(40s);
  const uint64_t turns = cluster.turns;
  const store::LogPosition end = cluster.host(0).log().end();
  cluster.run_for(6s);
  // Each beat: one turn to send, two to answer, and two to take the answers.
  EXPECT_LT(cluster.turns - turns, 6 * (6s / cluster.settings.raft.heartbeat));
  EXPECT_EQ(cluster.host(0).log().end(), end);
}

}  // namespace
}  // namespace roamtree::replica

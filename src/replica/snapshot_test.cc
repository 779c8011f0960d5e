// A snapshot finishes whenever the link outruns the group's writes, however long that takes.
#include "replica/test_cluster.h"

namespace roamtree::replica {
namespace {

constexpr GroupId kGroup{1};
const std::vector<size_t> kThree = {0, 1, 2};
// The server that loses its disk. The others are a quorum, and server 0 leads at first.
constexpr size_t kWiped = 2;
constexpr size_t kLargeCellBytes = 16'000;
constexpr size_t kStoreBytes = kCells * kLargeCellBytes;

class SnapshotTest : public ::testing::Test {
 protected:
  SnapshotTest() {
    cluster.settings.snapshot.chunk_bytes = 20'000;
    cluster.settings.checkpoint_bytes = 200'000;
    cluster.settings.tail_bytes = 20'000;
    cluster.settings.max_catch_up_bytes = 200'000;
  }

  void found_and_wipe() {
    for (const size_t server : kThree) cluster.start(server);
    for (const GroupId group : groups) {
      cluster.model(group).cell_bytes = kLargeCellBytes;
      cluster.found(group, kThree);
      ASSERT_TRUE(cluster.write(group, 1000));
      ASSERT_TRUE(cluster.converges(group, kThree));
    }
    cluster.kill(kWiped);
    cluster.drive(kWiped) = {};
    cluster.run_for(1s);
    cluster.start(kWiped);
    for (const GroupId group : groups) {
      cluster.host(kWiped).create(group, cluster.ids(kThree), false);
    }
  }

  bool is_repaired(GroupId group) const {
    const auto leader = cluster.leader(group);
    return leader && std::ranges::all_of(cluster.replica(*leader, group)->status().members,
                                         &raft::MemberStatus::up_to_date);
  }

  // Writes to each group until all are repaired, or the time is up.
  bool repairs_under_writes(size_t bytes_per_s, Duration limit) {
    for (const Instant end = cluster.now() + limit; cluster.now() < end; cluster.run_for(10ms)) {
      for (const GroupId group : groups) cluster.propose(group, bytes_per_s / 100);
      if (std::ranges::all_of(groups, [&](GroupId group) { return is_repaired(group); })) {
        return true;
      }
    }
    return false;
  }

  TestCluster cluster{3};
  std::vector<GroupId> groups = {kGroup};
  Reached installed{"replica: a snapshot was installed"};
  Reached given_up{"replica: gave up receiving a snapshot"};
};

class SnapshotRoomTest : public SnapshotTest {
 protected:
  SnapshotRoomTest() { groups = {GroupId{1}, GroupId{2}, GroupId{3}, GroupId{4}}; }

  uint64_t stored_bytes(size_t server) {
    uint64_t bytes = 0;
    for (const auto& [group, store] : cluster.drive(server).stores) {
      bytes += store.checkpoint.node_bytes;
    }
    return bytes;
  }
};

TEST_F(SnapshotRoomTest, AServerThatIsSeventyPercentFullCatchesUpInEveryGroup) {
  found_and_wipe();
  ASSERT_TRUE(repairs_under_writes(100, 30s));
  cluster.kill(kWiped);
  for (const GroupId group : groups) ASSERT_TRUE(cluster.write(group, 3000));
  cluster.run_for(5s);
  const uint64_t installed_before = installed.times();
  cluster.start(kWiped);
  cluster.disk(kWiped).capacity_bytes = stored_bytes(kWiped) * 10 / 7;
  EXPECT_TRUE(repairs_under_writes(100, 30s));
  EXPECT_TRUE(cluster.host(kWiped).failure().ok());
  EXPECT_EQ(installed.times() - installed_before, groups.size());
  EXPECT_EQ(given_up.times(), 0);
}

TEST_F(SnapshotRoomTest, CopiesThatDoNotFitAreNotBegun) {
  found_and_wipe();
  cluster.disk(kWiped).capacity_bytes = stored_bytes(0) * 5 / 8;
  EXPECT_FALSE(repairs_under_writes(100, 5s));
  EXPECT_TRUE(cluster.host(kWiped).failure().ok());
  EXPECT_EQ(installed.times(), 2);
  EXPECT_EQ(given_up.times(), 0);

  cluster.disk(kWiped).capacity_bytes = 0;
  EXPECT_TRUE(repairs_under_writes(100, 30s));
}

TEST_F(SnapshotRoomTest, ACopyThatWaitsForItsTurnShowsProgress) {
  found_and_wipe();
  cluster.bytes_per_s_to[kWiped] = kStoreBytes / 4;
  cluster.run_for(3s);
  for (const GroupId group : groups) {
    const Replica& leader = *cluster.replica(*cluster.leader(group), group);
    EXPECT_GT(leader.snapshot_chunks_stored_by(cluster.id(kWiped)), 0);
  }
  ASSERT_TRUE(cluster.run_until([&] { return installed.times() > 0; }, 5s));
  EXPECT_EQ(installed.times(), 1);
}

// Each write also changes a node forty times its size, so the store changes faster than the link.
TEST_F(SnapshotTest, FinishesThoughFarMoreIsWrittenMeanwhileThanTheSenderKeeps) {
  found_and_wipe();
  cluster.bytes_per_s_to[kWiped] = 60'000;
  const size_t before = cluster.model(kGroup).commands();
  ASSERT_TRUE(repairs_under_writes(40'000, 120s));
  EXPECT_GT((cluster.model(kGroup).commands() - before) * 400,
            10 * cluster.settings.max_catch_up_bytes);
  EXPECT_EQ(installed.times(), 1);
  EXPECT_EQ(given_up.times(), 0);

  cluster.cut_power(kWiped);
  cluster.start(kWiped);
  EXPECT_TRUE(cluster.converges(kGroup, kThree));
}

TEST_F(SnapshotTest, TheBoundOnItsRateDoesNotApplyToTheWrites) {
  cluster.settings.snapshot.bytes_per_s = 100'000;
  found_and_wipe();
  ASSERT_TRUE(repairs_under_writes(200'000, 30s));
  EXPECT_EQ(given_up.times(), 0);
}

// At this rate the copy would take fifty seconds.
TEST_F(SnapshotTest, NorToOneWithoutWhichTheGroupCannotCommit) {
  cluster.settings.snapshot.bytes_per_s = 20'000;
  cluster.settings.raft.demote_after = 1h;
  found_and_wipe();
  cluster.run_for(5s);
  ASSERT_EQ(installed.times(), 0);
  cluster.kill(1 - cluster.leader(kGroup).value());
  EXPECT_TRUE(cluster.run_until([&] { return installed.times() > 0; }, 5s));
  EXPECT_TRUE(cluster.write(kGroup, 1));
}

// A window of nodes takes eight seconds at this rate, and the sender keeps two seconds of writes.
TEST_F(SnapshotTest, WritesDoNotQueueBehindNodesThatWaitForTheRate) {
  cluster.settings.snapshot.chunk_bytes = 100'000;
  cluster.settings.snapshot.bytes_per_s = 50'000;
  cluster.settings.checkpoint_bytes = cluster.settings.max_catch_up_bytes = 10'000;
  cluster.settings.tail_bytes = 10'000;
  found_and_wipe();
  ASSERT_TRUE(repairs_under_writes(10'000, 40s));
  EXPECT_EQ(given_up.times(), 0);
}

// While one chunk of nodes waits for its turn, more is written than the sender keeps.
TEST_F(SnapshotTest, EntriesDoNotWaitBehindNodesThatWaitForTheirTurn) {
  cluster.settings.snapshot.chunk_bytes = 200'000;
  cluster.settings.snapshot.bytes_per_s = 50'000;
  cluster.settings.max_catch_up_bytes = 20'000;
  found_and_wipe();
  ASSERT_TRUE(repairs_under_writes(40'000, 60s));
  EXPECT_EQ(given_up.times(), 0);
}

TEST_F(SnapshotTest, ThoseThatEndedEarlyDoNotDelayTheNext) {
  constexpr size_t kBytesPerS = 20'000;
  cluster.settings.snapshot.chunk_bytes = 5 * kBytesPerS;
  cluster.settings.snapshot.bytes_per_s = kBytesPerS;
  found_and_wipe();
  for (int restarts = 0; restarts < 20; ++restarts) {
    cluster.run_for(1s);
    cluster.kill(kWiped);
    cluster.drive(kWiped) = {};
    cluster.start(kWiped);
    cluster.host(kWiped).create(kGroup, cluster.ids(kThree), false);
  }
  ASSERT_EQ(installed.times(), 0);
  EXPECT_TRUE(cluster.run_until([&] { return installed.times() > 0; },
                                Duration(1s) * kStoreBytes / kBytesPerS + 15s));
}

// The first copy would take fifty seconds, and nearly all that it holds is soon gone.
TEST_F(SnapshotTest, BeginsAgainWhenTheGroupHasShrunk) {
  cluster.settings.snapshot.bytes_per_s = 20'000;
  found_and_wipe();
  cluster.run_for(3s);
  cluster.model(kGroup).cell_bytes = kCellBytes;
  ASSERT_TRUE(repairs_under_writes(100'000, 20s));
  EXPECT_EQ(installed.times(), 1);
  EXPECT_TRUE(cluster.converges(kGroup, kThree));
}

TEST_F(SnapshotTest, SeveralFromOneServerShareItsRateAndAllFinish) {
  groups = {GroupId{1}, GroupId{2}, GroupId{3}};
  cluster.settings.snapshot.bytes_per_s = 200'000;
  found_and_wipe();
  ASSERT_TRUE(repairs_under_writes(60'000, 30s));
  EXPECT_EQ(installed.times(), 3);
  EXPECT_EQ(given_up.times(), 0);
}

// A chunk takes longer than the sender's timeout, and thirty times the period of its probes.
TEST_F(SnapshotTest, NothingIsSentTwiceOverALinkThatIsOnlySlow) {
  const Reached resent("replica: a snapshot's chunks were sent again");
  constexpr size_t kLinkBytesPerS = 100'000;
  cluster.settings.snapshot.chunk_bytes = 3 * kLinkBytesPerS;
  found_and_wipe();
  cluster.bytes_per_s_to[kWiped] = kLinkBytesPerS;
  EXPECT_TRUE(cluster.run_until([&] { return installed.times() > 0; },
                                Duration(1500ms) * kStoreBytes / kLinkBytesPerS));
  EXPECT_EQ(resent.times(), 0);
}

// The same through four windows. Raft's own messages and the probes take a fifth of this link.
TEST_F(SnapshotTest, ASlowLinkIsKeptFullFromOneWindowToTheNext) {
  const Reached resent("replica: a snapshot's chunks were sent again");
  constexpr size_t kLinkBytesPerS = 30'000;
  cluster.settings.snapshot.chunk_bytes = kStoreBytes / 16;
  found_and_wipe();
  cluster.bytes_per_s_to[kWiped] = kLinkBytesPerS;
  EXPECT_TRUE(cluster.run_until([&] { return installed.times() > 0; },
                                Duration(1500ms) * kStoreBytes / kLinkBytesPerS));
  EXPECT_EQ(resent.times(), 0);
}

TEST_F(SnapshotTest, CarriesOnAfterACutLink) {
  cluster.settings.snapshot.bytes_per_s = 100'000;
  found_and_wipe();
  ASSERT_FALSE(repairs_under_writes(2000, 8s));
  cluster.cuts = {{0, kWiped}, {kWiped, 0}};
  ASSERT_FALSE(repairs_under_writes(2000, 10s));
  cluster.cuts.clear();
  EXPECT_TRUE(repairs_under_writes(2000, 5s));
  EXPECT_EQ(given_up.times(), 0);
}

// At its rate alone the copy would take 100 s.
TEST_F(SnapshotTest, ALongRepairKeepsPaceWithTheWrites) {
  cluster.settings.snapshot.bytes_per_s = 10'000;
  found_and_wipe();
  EXPECT_TRUE(repairs_under_writes(100'000, 30s));
}

TEST_F(SnapshotTest, CarriesOnFromASenderThatNoLongerLeads) {
  cluster.settings.snapshot.bytes_per_s = 100'000;
  found_and_wipe();
  ASSERT_FALSE(repairs_under_writes(100'000, 6s));
  ASSERT_TRUE(cluster.host(0).find(kGroup)->transfer_leadership(cluster.id(1)));
  EXPECT_TRUE(repairs_under_writes(100'000, 7s));
  EXPECT_EQ(cluster.leader(kGroup), 1);
  EXPECT_EQ(installed.times(), 1);
}

TEST_F(SnapshotTest, ASenderThatHearsNothingSoonGivesWayToAnother) {
  cluster.settings.snapshot.bytes_per_s = 500'000;
  found_and_wipe();
  ASSERT_FALSE(repairs_under_writes(2000, 1s));
  cluster.cuts = {{kWiped, 0}};
  ASSERT_TRUE(cluster.host(0).find(kGroup)->transfer_leadership(cluster.id(1)));
  EXPECT_TRUE(cluster.run_until([&] { return installed.times() > 0; }, 10s));
}

TEST_F(SnapshotTest, SoDoesOneThatCannotReadItsStoreThoughItKeepsItsTransferAlive) {
  cluster.settings.snapshot.bytes_per_s = 500'000;
  found_and_wipe();
  ASSERT_FALSE(repairs_under_writes(2000, 1s));
  ASSERT_TRUE(cluster.host(0).find(kGroup)->transfer_leadership(cluster.id(1)));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.leader(kGroup) == 1; }));
  cluster.disk(0).hung = true;
  EXPECT_TRUE(cluster.run_until([&] { return installed.times() > 0; }, 15s));
  EXPECT_EQ(given_up.times(), 1);
}

TEST_F(SnapshotTest, IsGivenUpWhileWritesOutrunTheLinkAndFinishesOnceTheyDoNot) {
  found_and_wipe();
  cluster.bytes_per_s_to[kWiped] = 60'000;
  ASSERT_FALSE(repairs_under_writes(200'000, 20s));
  EXPECT_GT(given_up.times(), 0);
  EXPECT_TRUE(repairs_under_writes(10'000, 60s));
}

TEST_F(SnapshotTest, APowerCutAtAnyMomentOfItLosesNothing) {
  cluster.settings.snapshot.bytes_per_s = 1'000'000;
  cluster.settings.apply_entries_per_turn = 1;
  found_and_wipe();
  for (Duration wait = 0ms; wait < 60ms; wait += 4ms) {
    for (const uint64_t before = installed.times(); installed.times() == before;) {
      cluster.propose(kGroup, 400);
      cluster.run_for(2ms);
    }
    cluster.run_for(wait);
    cluster.cut_power(kWiped);
    ASSERT_TRUE(cluster.write(kGroup, 4000));
    cluster.start(kWiped);
  }
  EXPECT_TRUE(cluster.converges(kGroup, kThree));
}

}  // namespace
}  // namespace roamtree::replica

// A majority of a group goes back to older disks, and a disk with the forgotten history turns up
// (raft/term_history.h). The replicas must not differ, and that disk's copy must be kept.
#include "sim/damage_story.h"

namespace roamtree::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// The parameter is how long entries stay in the log alone.
class ForkedGroup : public testing::TestWithParam<Duration>, public Site {
 protected:
  ForkedGroup() : Site(settings()) { fill(20); }

  static ClusterSettings settings() {
    ClusterSettings settings = settings_for(/*seed=*/1, /*checkpoint_age=*/GetParam());
    settings.server.home.tidy_interval = 1h;
    return settings;
  }
  void cut_all_power() {
    for (SimulatedServer& server : servers) {
      if (server.running()) server.cut_power();
    }
  }
  // All three servers go back to before a sale, and carry on. Returns the last one's newer disk.
  store::Drive fork(int forgotten_writes, int later_writes) {
    cut_all_power();
    std::vector<store::Drive> snapshots;
    for (SimulatedServer& server : servers) snapshots.push_back(server.drive);
    start_all();
    EXPECT_EQ(cluster.wait_until_healthy(), "");
    for (int i = 0; i < forgotten_writes; i++) EXPECT_TRUE(alice.put("seat", "alice").ok());
    cluster.wait(1s);
    cut_all_power();
    for (size_t i = 0; i < servers.size(); i++) std::swap(servers[i].drive, snapshots[i]);
    start_all();
    EXPECT_EQ(cluster.wait_until_healthy(), "");
    fill(later_writes, "new");
    return snapshots.back();
  }
  void expect_it_to_be_set_aside(store::Drive newer) {
    servers[2].cut_power();
    servers[2].drive = std::move(newer);
    cluster.wait(1s);
    servers[2].start();
    cluster.wait(3s);
    expect_every_row();
    EXPECT_EQ(servers[2].drive.orphans.count(kFirstGroup), 1);
  }
  // The last server gets the forgotten history while the second reboots. That leaves two voters,
  // one of each history. Returns the disk that the last server had.
  store::Drive split_the_voters() {
    store::Drive other = fork(/*forgotten_writes=*/60, /*later_writes=*/3);
    for (const size_t server : {1, 2}) servers[server].cut_power();
    std::swap(servers[2].drive, other);
    cluster.wait(2s);
    for (const size_t server : {1, 2}) servers[server].start();
    cluster.wait(5s);
    return other;
  }
  void restart_the_last_with(store::Drive drive) {
    servers[2].cut_power();
    servers[2].drive = std::move(drive);
    servers[2].start();
  }
  void expect_a_rescue_to_choose_the_last(const std::vector<std::string>& lost) {
    const admin::AdminResult rescued = cluster.rescue({lost, /*accept_data_loss=*/true});
    ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
    cluster.wait(10s);
    EXPECT_EQ(cluster.add_client().get("seat").value, "alice");
    EXPECT_EQ(servers[0].drive.orphans.count(kFirstGroup), 1);
  }
  void expect_a_note_on_the_fork() {
    EXPECT_THAT(cluster.status().notes,
                Contains(testing::AllOf(HasSubstr(servers[2].address() + " has another history"),
                                        HasSubstr(servers[1].address()))));
    EXPECT_THAT(cluster.status().notes, Not(Contains(HasSubstr("check the network"))));
  }
};

INSTANTIATE_TEST_SUITE_P(WithCheckpointsOrNot, ForkedGroup, testing::Values(500ms, 1h));

TEST_P(ForkedGroup, AShorterForgottenHistoryIsSetAside) {
  expect_it_to_be_set_aside(fork(/*forgotten_writes=*/3, /*later_writes=*/20));
}

TEST_P(ForkedGroup, SoIsALongerOne) {
  expect_it_to_be_set_aside(fork(/*forgotten_writes=*/60, /*later_writes=*/3));
}

TEST_P(ForkedGroup, NoSnapshotOverwritesIt) {
  for (SimulatedServer& server : servers) server.settings.replica.tail_bytes = 0;
  expect_it_to_be_set_aside(fork(/*forgotten_writes=*/3, /*later_writes=*/100));
}

TEST_P(ForkedGroup, WithNoLeaderToChooseAHistoryTheGroupWaitsForARescue) {
  store::Drive newer = fork(/*forgotten_writes=*/60, /*later_writes=*/3);
  cut_all_power();
  servers[2].drive = std::move(newer);
  start_all();
  cluster.wait(5s);
  EXPECT_FALSE(cluster.add_client().insert("seat", "bob").ok());
  const admin::AdminResult rescued = cluster.rescue({{}, /*accept_data_loss=*/true});
  ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
  EXPECT_EQ(cluster.wait_until_healthy(), "");
  EXPECT_EQ(cluster.verify(), "");
  EXPECT_EQ(cluster.add_client().get("seat").value, "alice");
  EXPECT_EQ(servers[0].drive.orphans.count(kFirstGroup), 1);
}

TEST_P(ForkedGroup, StatusNamesTheServersOfBothHistories) {
  store::Drive other = fork(/*forgotten_writes=*/60, /*later_writes=*/3);
  cut_all_power();
  std::swap(servers[2].drive, other);
  start_all();
  cluster.wait(5s);
  expect_a_note_on_the_fork();
  restart_the_last_with(std::move(other));
  expect_every_row();
}

TEST_P(ForkedGroup, VotersOfTwoHistoriesAreRescuedOnceAnElectionIsOverdue) {
  split_the_voters();
  expect_a_note_on_the_fork();
  EXPECT_TRUE(cluster.status().groups[1].has_majority);
  cluster.wait(30s);
  expect_a_note_on_the_fork();
  expect_a_rescue_to_choose_the_last({});
  EXPECT_EQ(cluster.wait_until_healthy(), "");
  EXPECT_EQ(cluster.verify(), "");
}

// The groups' elections do not all become overdue at the same instant.
TEST_P(ForkedGroup, VotersOfTwoHistoriesAreRescuedByTheFirstRescueThatGoesAhead) {
  split_the_voters();
  cluster.wait(22s);
  admin::AdminResult rescued;
  for (int tries = 0; tries < 10'000; tries++) {
    rescued = cluster.rescue({{}, /*accept_data_loss=*/true});
    if (rescued.outcome != Outcome::kBadInput && rescued.outcome != Outcome::kRefused) break;
  }
  ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
  EXPECT_EQ(cluster.wait_until_healthy(), "");
}

TEST_P(ForkedGroup, VotersOfTwoHistoriesAreRescuedIfTheThirdIsLost) {
  split_the_voters();
  servers[1].cut_power();
  cluster.wait(30s);
  EXPECT_THAT(cluster.status().notes, Contains(HasSubstr("for want of " + servers[1].address())));
  expect_a_rescue_to_choose_the_last({servers[1].address()});
}

TEST_P(ForkedGroup, VotersOfTwoHistoriesCarryOnWithTheRightDisk) {
  restart_the_last_with(split_the_voters());
  expect_every_row();
}

TEST_P(ForkedGroup, VotersOfTwoHistoriesCarryOnWithAnEmptyDisk) {
  split_the_voters();
  restart_the_last_with({});
  expect_every_row();
}

// The disk from the last history knows of later processes than the others do, so those cannot vote.
TEST_P(ForkedGroup, VotersOfThreeHistoriesAreRescued) {
  cut_all_power();
  std::vector<store::Drive> snapshots;
  for (SimulatedServer& server : servers) snapshots.push_back(server.drive);
  std::vector<store::Drive> histories;
  for (SimulatedServer& kept : servers) {
    for (size_t i = 0; i < servers.size(); i++) servers[i].drive = snapshots[i];
    start_all();
    ASSERT_EQ(cluster.wait_until_healthy(), "");
    put("seat", kept.address());
    cluster.wait(2s);
    cut_all_power();
    histories.push_back(kept.drive);
  }
  for (size_t i = 0; i < servers.size(); i++) servers[i].drive = histories[i];
  start_all();
  cluster.wait(40s);
  ASSERT_FALSE(cluster.add_client().get("seat").ok());
  ASSERT_EQ(cluster.rescue({{}, /*accept_data_loss=*/true}).outcome, Outcome::kDone);
  EXPECT_TRUE(cluster.add_client().get("seat").ok());
}

// Three servers go back to before some others were added, which keep their disks.
struct Growth {
  size_t newcomers;
  // How long after the three the newcomers start.
  Duration delay;
};
using ForkedByGrowth = testing::TestWithParam<Growth>;
INSTANTIATE_TEST_SUITE_P(EarlyOrLate, ForkedByGrowth,
                         testing::Values(Growth{1, 0s}, Growth{1, 5s}, Growth{2, 0s},
                                         Growth{2, 5s}));

TEST_P(ForkedByGrowth, ReplicasAgreeAfterTheRescue) {
  Site site;
  Cluster& cluster = site.cluster;
  site.fill(20);
  site.kill_all();
  std::vector<store::Drive> snapshots;
  for (SimulatedServer& server : site.servers) snapshots.push_back(server.drive);
  site.start_all();
  for (size_t i = 0; i < GetParam().newcomers; i++) cluster.add_server();
  cluster.wait(20s);
  ASSERT_EQ(cluster.wait_until_healthy(), "");
  site.fill(20, "sold");

  for (SimulatedServer& server : site.servers) server.cut_power();
  for (size_t i = 0; i < snapshots.size(); i++) {
    site.servers[i].drive = snapshots[i];
    site.servers[i].start();
  }
  cluster.wait(GetParam().delay);
  for (size_t i = snapshots.size(); i < site.servers.size(); i++) site.servers[i].start();
  cluster.wait(10s);
  const admin::AdminResult rescued = cluster.rescue({{}, /*accept_data_loss=*/true});
  ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
  cluster.wait(20s);
  EXPECT_EQ(cluster.wait_until_healthy(), "");
  EXPECT_EQ(cluster.verify(), "");
}

}  // namespace
}  // namespace roamtree::sim

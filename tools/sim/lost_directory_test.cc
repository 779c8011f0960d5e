// Stories of servers that have lost the directory, or whose group 0 has gone back to an old one.
#include "base/known_issue.h"
#include "sim/damage_story.h"

namespace roamtree::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The parameter says whether the cluster has grown since the disks were copied, or shrunk.
class OldGroup0 : public testing::TestWithParam<bool> {};

TEST_P(OldGroup0, StopsUntilARescueAndUsesNoNumberAgain) {
  ClusterSettings settings = Site::settings_for(/*seed=*/1, /*checkpoint_age=*/500ms);
  // Tidying would take the keys back from the new group.
  if (GetParam()) settings.server.home.tidy_interval = 1h;
  Site site(settings);
  Cluster& cluster = site.cluster;
  site.fill(50);
  std::vector<store::Drive> copies;
  for (SimulatedServer& server : site.servers) copies.push_back(server.drive);
  const uint32_t last_old_group = cluster.directory().last_group();
  // Group 0 stays on the first three servers.
  SimulatedServer& added = cluster.add_server();
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.directory().last_group() > last_old_group; }));
  ASSERT_EQ(cluster.wait_until_healthy(), "");
  const GroupId newest{cluster.directory().last_group()};
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.listing_of(newest).founded(); }));
  ASSERT_EQ(cluster.move({"k020", "k021"}, newest), "");
  site.put("k020-seat", "alice");
  if (!GetParam()) {
    ASSERT_EQ(cluster.drain(added), "");
    ASSERT_TRUE(cluster.wait_until(
        [&] { return balance::find_group(cluster.directory(), newest) == nullptr; }, 5min));
  }
  cluster.wait(2s);

  for (SimulatedServer& server : site.servers) server.cut_power();
  for (size_t i = 0; i < copies.size(); i++) {
    site.servers[i].drive.log = copies[i].log;
    site.servers[i].drive.stores[kTopGroup] = copies[i].stores[kTopGroup];
  }
  site.start_all();
  cluster.wait(10s);
  EXPECT_THAT(cluster.status().notes, Contains(HasSubstr("Some disks are older than others")));
  const admin::AdminResult rescued = cluster.rescue({{}, /*accept_data_loss=*/true});
  ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
  site.expect_every_row();

  const int groups = cluster.directory().groups_size();
  cluster.add_server();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.directory().groups_size() > groups; }));
  EXPECT_GT(GroupId{cluster.directory().groups(groups).id()}, newest);
  site.expect_every_row();
}

INSTANTIATE_TEST_SUITE_P(HasGrown, OldGroup0, testing::Bool());

TEST(DamagedIdentity, OfTheLastServerIsRebuiltFromItsReplicaOfGroup0) {
  DamagedSite site;
  site.kill_all();
  ASSERT_TRUE(site.servers[0].drive.rot_identity());
  site.start_the_last();
  site.cluster.wait(15s);
  const admin::AdminResult rescued = site.rescue();
  ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
  site.expect_to_last();
}

TEST(DamagedIdentity, KnownIssueIsRebuiltAfterARescueToo) {
  DamagedSite site;
  site.kill_all();
  site.start_the_last();
  ASSERT_EQ(site.rescue().outcome, Outcome::kDone);
  site.cluster.wait(2s);
  site.servers[0].kill();
  ASSERT_TRUE(site.servers[0].drive.rot_identity());
  site.servers[0].start_trusting_disk();
  site.cluster.wait(15s);
  EXPECT_KNOWN_ISSUE("F14", site.cluster.add_client().get("k100").ok());
}

}  // namespace
}  // namespace roamtree::sim

// Writes of several keys whose groups all serve, while something else stands between their homes.
#include "base/known_issue.h"
#include "sim/atomic_story.h"

namespace roamtree::sim {
namespace {

// The keys under "s" and under "t" are in two groups that share no server with each other, nor
// with group 0.
class AtomicRoutes : public AtomicStory {
 protected:
  AtomicRoutes() : AtomicStory(large()) {}

  static ClusterSettings large() {
    ClusterSettings chosen = settings();
    chosen.servers = 12;
    return chosen;
  }

  void SetUp() override {
    found_on_a_quick_network(cluster);
    ASSERT_TRUE(run({S::put("seat", "free"), S::put("ticket", "none")}).ok());
    ASSERT_EQ(cluster.move({"s", "t"}, group_sharing_nothing_with({})), "");
    ASSERT_EQ(cluster.move({"t", "u"}, group_sharing_nothing_with({"seat"})), "");
    cluster.wait(2s);
  }

  void TearDown() override {
    for (SimulatedServer& server : cluster.servers()) {
      if (!server.running()) server.start();
    }
    AtomicStory::TearDown();
  }

  std::vector<PeerId> members_of(GroupId group) {
    return balance::members_of(cluster.listing_of(group));
  }

  GroupId group_sharing_nothing_with(const std::vector<std::string>& keys) {
    std::vector<GroupId> others = {kTopGroup};
    for (const std::string& key : keys) others.push_back(cluster.owner_of(key));
    for (const GroupId group : cluster.data_groups()) {
      const auto overlaps = [&](GroupId other) {
        return std::ranges::any_of(members_of(other), [&](PeerId member) {
          return names(cluster.listing_of(group), member);
        });
      };
      if (group != kFirstGroup && std::ranges::none_of(others, overlaps)) return group;
    }
    ADD_FAILURE() << "The groups overlap too much.";
    return kFirstGroup;
  }

  // Afterwards no server has a route.
  void lose_group_0_and_restart_the_rest() {
    const std::vector<PeerId> top = members_of(kTopGroup);
    for (SimulatedServer& server : cluster.servers()) server.kill();
    for (SimulatedServer& server : cluster.servers()) {
      if (server.id() != top[0] && server.id() != top[1]) server.start();
    }
    cluster.wait(5s);
  }

  bool sell() { return run({S::put("seat", "sold"), S::put("ticket", "alice")}).ok(); }
  void expect_both_groups_to_serve() {
    ASSERT_TRUE(run({S::put("stall", "")}).ok());
    ASSERT_TRUE(run({S::put("tier", "")}).ok());
  }
};

TEST_F(AtomicRoutes, AWriteOfTwoGroupsNeedsNoGroup0) {
  lose_group_0_and_restart_the_rest();
  expect_both_groups_to_serve();
  EXPECT_TRUE(sell());
}

TEST_F(AtomicRoutes, APinEndsWithoutGroup0) {
  Trap& resolutions = cluster.intercept(is_resolving);
  ASSERT_TRUE(sell());
  lose_group_0_and_restart_the_rest();
  resolutions.disarm();
  expect_both_groups_to_serve();
  EXPECT_EQ(get("ticket"), "alice");
}

// The deciding home's route names the group that held the key before, and that group is down too.
TEST_F(AtomicRoutes, AStaleRouteIsMendedWithoutGroup0) {
  ASSERT_TRUE(run({S::get("seat"), S::get("ticket")}).ok());
  cluster.wait(1s);
  const GroupId former = cluster.owner_of("ticket");
  Trap& refreshes =
      cluster.intercept([home = cluster.home_of("seat").address()](const Message& message) {
        return message.from == home && message.continuation().fetch().top();
      });
  ASSERT_EQ(cluster.move({"t", "u"}, group_sharing_nothing_with({"seat", "ticket"})), "");
  for (const GroupId group : {kTopGroup, former}) {
    for (const PeerId member : members_of(group)) cluster.server(member).kill();
  }
  refreshes.disarm();
  expect_both_groups_to_serve();
  EXPECT_TRUE(sell());
  EXPECT_EQ(get("ticket"), "alice");
}

TEST_F(AtomicRoutes, AHomeThatIsCutFromAWholeGroupStillWritesWithIt) {
  const Host& home = cluster.home_of("seat").host();
  for (const PeerId member : members_of(cluster.owner_of("ticket"))) {
    cluster.cut_between(home, cluster.server(member).host());
  }
  cluster.wait(5s);
  expect_both_groups_to_serve();
  EXPECT_KNOWN_ISSUE("E50", sell());
}

}  // namespace
}  // namespace roamtree::sim

// Once a cluster has healed, every client is served again, whatever its timeout, policy or past.
#include "sim/testing.h"

namespace roamtree::sim {
namespace {

bool is_member(Cluster& cluster, GroupId group, PeerId server) {
  return std::ranges::count(cluster.listing_of(group).members(), raw(server)) != 0;
}

// Every call of this policy is passed on by the root's home, and a paused process closes no link.
TEST(ShipPolicy, LeavesAPausedHomeWhoseGroupTheRootsHomeIsNotIn) {
  Cluster cluster({.servers = 9});
  found(cluster);
  SimulatedClient& alice = cluster.add_client(Policy::kShip);
  ASSERT_TRUE(alice.put("seat", "taken").ok());
  const PeerId root = cluster.leader_of(kTopGroup).id();
  const std::vector<GroupId> groups = cluster.data_groups();
  const auto stranger = std::ranges::find_if(groups, [&](GroupId group) {
    return group != cluster.owner_of("seat") && !is_member(cluster, group, root);
  });
  ASSERT_NE(stranger, groups.end());
  ASSERT_EQ(cluster.move({"s", "t"}, *stranger), "");
  ASSERT_TRUE(alice.get("seat").ok());

  cluster.home_of("seat").host().pause();
  const Instant start = cluster.now();
  EXPECT_EQ(alice.get("seat").value, "taken");
  EXPECT_LT(cluster.now() - start, 2s);
}

}  // namespace
}  // namespace roamtree::sim

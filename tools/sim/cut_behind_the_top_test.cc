// A client that reaches every server should be served whichever one link between servers is cut.
#include "sim/testing.h"

namespace roamtree::sim {
namespace {

// The cut is between the leader of group 0 and the home of the key.
bool is_served_beside_a_cut_link(Policy policy) {
  Cluster cluster({.servers = 3});
  found(cluster);
  SimulatedClient& alice = cluster.add_client(policy);
  EXPECT_TRUE(alice.put("seat", "alice").ok());
  SimulatedServer& top = cluster.leader_of(kTopGroup);
  for (const GroupId group : cluster.data_groups()) {
    if (&cluster.leader_of(group) == &top) continue;
    EXPECT_EQ(cluster.move({"s", "t"}, group), "");
    break;
  }
  cluster.wait(2s);
  cluster.cut_between(top.host(), cluster.home_of("seat").host());
  cluster.wait(10s);
  for (int attempt = 0; attempt < 5; attempt++) {
    if (alice.get("seat").ok()) return true;
  }
  return false;
}

TEST(CutBehindTheTop, LeavesNoPolicyUnserved) {
  for (const Policy policy : walk::kPolicies) {
    EXPECT_TRUE(is_served_beside_a_cut_link(policy)) << name_of(policy);
  }
}

}  // namespace
}  // namespace roamtree::sim

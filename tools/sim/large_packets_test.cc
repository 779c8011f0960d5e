// A server whose large packets are lost should not keep two sound members from serving.
#include "base/known_issue.h"
#include "sim/testing.h"

namespace roamtree::sim {
namespace {

TEST(AHomeThatLosesLargePackets, GivesWayToAMemberThatCanAnswer) {
  Cluster cluster({.servers = 3});
  found(cluster);
  SimulatedClient& alice = cluster.add_client(Policy::kShip);
  ASSERT_TRUE(alice.put("seat", "nobody").ok());
  cluster.wait(5s);
  cluster.world().fabric.limit_packets(cluster.home_of("seat").host(), 1400);
  bool is_served = false;
  for (const Instant end = cluster.now() + 90s; !is_served && cluster.now() < end;) {
    is_served = alice.put("seat", std::string(4000, 'v')).ok();
    cluster.wait(1s);
  }
  EXPECT_KNOWN_ISSUE("H27", is_served);
}

}  // namespace
}  // namespace roamtree::sim

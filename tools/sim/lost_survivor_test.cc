// The server that a group was rescued from loses its disk, and the servers that were given up boot.
#include "base/known_issue.h"
#include "sim/testing.h"

namespace roamtree::sim {
namespace {

// Among the three first servers, nothing is left that tells of the rescue. No fix is possible:
// journal/L13-lost-servers-serve-after-a-rescue.md.
TEST(LostSurvivor, DoesNotHelpTheLostServersToServeTheirOldCopies) {
  Cluster cluster({.servers = 3});
  found(cluster);
  SimulatedServer& survivor = cluster.servers()[0];
  SimulatedServer& b = cluster.servers()[1];
  SimulatedServer& c = cluster.servers()[2];
  b.cut_power();
  c.cut_power();
  cluster.wait(3s);
  ASSERT_EQ(cluster.rescue({{b.address(), c.address()}, true}).outcome, Outcome::kDone);
  ASSERT_TRUE(cluster.add_client().insert("seat", "alice").ok());
  cluster.add_server();
  cluster.add_server();
  ASSERT_EQ(cluster.wait_until_healthy(), "");

  survivor.cut_power();
  survivor.drive = {};
  SimulatedClient& bob = cluster.add_client();
  cluster.isolate({&survivor.host(), &b.host(), &c.host(), &bob.host()});
  for (SimulatedServer* server : {&survivor, &b, &c}) server->start();
  cluster.wait(5s);
  const bool is_sold_twice = bob.insert("seat", "bob").ok();
  EXPECT_KNOWN_ISSUE("L13", !is_sold_twice);
}

}  // namespace
}  // namespace roamtree::sim

// Who counts as a crowd, for which a home asks for relays and the planner names carriers.
#include <gtest/gtest.h>

#include "sim/testing.h"

namespace roamtree::sim {
namespace {

constexpr size_t kCrowd = 8;

// Whether the home of a key ever finds itself crowded, while so many clients write it.
bool makes_a_crowd(Policy policy, size_t clients) {
  ClusterSettings settings;
  settings.server.home.crowd_callers = kCrowd;
  settings.server.home.crowd_packets_per_s = 100;
  Cluster cluster(settings);
  found(cluster);
  for (size_t i = 0; i < clients; i++) cluster.add_client(policy);
  SimulatedServer& home = cluster.home_of("seat");
  for (Duration passed{}; passed < 1s; passed += 10ms) {
    for (SimulatedClient& client : cluster.clients()) {
      client.begin({.kind = check::Kind::kPut, .key = "seat", .value = "v"});
    }
    cluster.wait(10ms);
    if (home.process().load().crowded) return true;
  }
  return false;
}

TEST(Relays, AreAskedOfManyCallersOnly) {
  EXPECT_TRUE(makes_a_crowd(Policy::kAdaptive, 2 * kCrowd));
  EXPECT_FALSE(makes_a_crowd(Policy::kAdaptive, kCrowd / 2));
}

// Or their hot keys would be gathered on a few carriers, with no relays to spare those the packets.
TEST(Relays, AreNotCountedOnForCallersThatUseNone) {
  EXPECT_FALSE(makes_a_crowd(Policy::kRoute, 2 * kCrowd));
  EXPECT_FALSE(makes_a_crowd(Policy::kRepeat, 2 * kCrowd));
}

}  // namespace
}  // namespace roamtree::sim

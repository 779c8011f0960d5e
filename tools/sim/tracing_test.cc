// Stories about the sampled trace (src/net/tracer.h).
#include <gtest/gtest.h>

#include <set>

#include "sim/testing.h"

namespace roamtree::sim::tracing_test {
namespace {

using Stages = std::set<std::string>;

Stages stages_of(const std::vector<Wait>& waits) {
  Stages stages;
  for (const Wait& wait : waits) stages.insert(wait.stage);
  return stages;
}

Duration total_time(const std::vector<Wait>& waits) {
  Duration total{};
  for (const Wait& wait : waits) total += wait.time;
  return total;
}

class Tracing : public ::testing::Test {
 protected:
  static ClusterSettings settings() {
    ClusterSettings settings;
    settings.servers = 5;
    settings.server.home.comfortable_load = 1;
    return settings;
  }

  void SetUp() override {
    found_on_a_quick_network(cluster);
    relay_around("seat", cluster);
    alice = &cluster.add_client(Policy::kRoute);
    ASSERT_TRUE(alice->put("seat", "free").ok());
    cluster.wait(1s);
  }

  Cluster cluster{settings()};
  SimulatedClient* alice = nullptr;
};

TEST_F(Tracing, FollowsAHoldThroughItsRelayAndItsHome) {
  alice->engine().take_traces();
  std::vector<CallTrace> traces;
  Duration took{};
  for (uint32_t call = 0; call < net::Tracer::kAttemptsPerTrace && traces.empty(); call++) {
    const Instant began = cluster.now();
    ASSERT_TRUE(alice->put("seat", "held", {.ttl = 1h}).ok());
    took = cluster.now() - began;
    traces = alice->engine().take_traces();
  }

  ASSERT_EQ(traces.size(), 1);
  EXPECT_TRUE(traces[0].is_write);
  EXPECT_TRUE(std::ranges::includes(stages_of(traces[0].waits),
                                    Stages{"client_link", "server_link", "majority", "log"}));
  EXPECT_NEAR(total_time(traces[0].waits) / 1.0ms, took / 1.0ms, 1);
  EXPECT_GT(total_of("traced_log_seconds", cluster), 0);
  EXPECT_GT(total_of("traced_server_link_seconds", cluster), 0);
}

TEST_F(Tracing, ExplainsEveryLookup) {
  for (int call = 0; call < 3; call++) {
    const Instant began = cluster.now();
    const std::vector<Wait> waits = alice->explain_get("seat").waits;
    EXPECT_TRUE(stages_of(waits).contains("client_link"));
    EXPECT_NEAR(total_time(waits) / 1.0ms, (cluster.now() - began) / 1.0ms, 1);
  }
}

}  // namespace
}  // namespace roamtree::sim::tracing_test

// What the stories about damaged and foreign files share.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <string>

#include "sim/testing.h"

namespace roamtree::sim {

// Three servers, with small nodes and frequent checkpoints.
class Site {
 public:
  explicit Site(uint64_t seed = 1, Duration checkpoint_age = 500ms)
      : cluster(settings_for(seed, checkpoint_age)) {
    found(cluster);
  }

  static ClusterSettings settings_for(uint64_t seed, Duration checkpoint_age) {
    ClusterSettings settings{.seed = seed};
    settings.server.home.node_bytes = 200;
    settings.server.replica.checkpoint_age = checkpoint_age;
    return settings;
  }

  void put(const std::string& key, const std::string& value) {
    ASSERT_TRUE(alice.put(key, value).ok());
    rows[key] = value;
  }
  // Waits until they are all in checkpoints.
  void fill(int count, const std::string& value = "old") {
    for (int row = 0; row < count; row++) put(fmt::format("k{:03}", row), value);
    cluster.wait(2s);
  }
  void kill_all() {
    for (SimulatedServer& server : servers) server.kill();
  }
  void start_all() {
    for (SimulatedServer& server : servers) server.start();
  }
  void expect_every_row() {
    EXPECT_EQ(cluster.wait_until_healthy(), "");
    EXPECT_EQ(cluster.verify(), "");
    const Result all = cluster.add_client().scan({});
    EXPECT_TRUE(all.ok()) << all.message;
    std::map<std::string, std::string> found;
    for (const Row& row : all.rows) found[row.key] = row.value;
    EXPECT_EQ(found, rows);
  }

  Cluster cluster;
  std::deque<SimulatedServer>& servers = cluster.servers();
  SimulatedClient& alice = cluster.add_client();
  // What the cluster should hold.
  std::map<std::string, std::string> rows;
};

}  // namespace roamtree::sim

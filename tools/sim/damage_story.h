// What the stories about damaged and foreign files share.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <string>

#include "sim/testing.h"

namespace roamtree::sim {

// Three servers, with small nodes and frequent checkpoints.
class Site {
 public:
  explicit Site(uint64_t seed = 1, Duration checkpoint_age = 500ms)
      : Site(settings_for(seed, checkpoint_age)) {}
  explicit Site(const ClusterSettings& settings) : cluster(settings) { found(cluster); }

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
    for (const RowView row : all.rows) found[std::string(row.key)] = row.value;
    EXPECT_EQ(found, rows);
  }

  Cluster cluster;
  std::deque<SimulatedServer>& servers = cluster.servers();
  SimulatedClient& alice = cluster.add_client();
  // What the cluster should hold.
  std::map<std::string, std::string> rows;
};

class DamagedSite : public Site {
 public:
  explicit DamagedSite(uint64_t seed = 1) : Site(seed) { fill(200); }
  // This one begins with no rows.
  explicit DamagedSite(const ClusterSettings& settings) : Site(settings) {}

  // What is written from now on is only in the logs.
  void stop_checkpoints() {
    kill_all();
    for (SimulatedServer& server : servers) server.settings.replica.checkpoint_age = 1h;
    start_all();
  }

  // Spoils the node of this level that covers the key, and returns its fences.
  static KeyRange rot(SimulatedServer& server, const std::string& key, uint32_t level = 0) {
    store::Drive::Store& store = server.drive.stores[kFirstGroup];
    for (const auto& [id, node] : store.nodes) {
      if (node->level() != level || !node->covers(Position{key}) || node->count() == 0) continue;
      store.rotten = id;
      return {std::string(node->low()), std::string(node->high())};
    }
    ADD_FAILURE() << "No node holds " << key;
    return {};
  }

  // The first server is left, and the others are lost.
  void start_the_last() {
    lost = {servers[1].address(), servers[2].address()};
    servers[0].start();
  }

  admin::AdminResult rescue(bool accept_data_loss = true) {
    cluster.wait(2s);
    return cluster.rescue({.lost = lost, .accept_data_loss = accept_data_loss});
  }

  void forget(const KeyRange& range) {
    std::erase_if(rows, [&](const auto& row) { return range.contains(row.first); });
  }

  // Also after new writes, and with the lost servers back on empty disks.
  void expect_to_last() {
    for (SimulatedServer& server : servers) {
      if (server.running()) continue;
      server.drive = {};
      server.start();
    }
    expect_every_row();
    for (const char* key : {"a", "k100", "k100a", "z"}) put(key, "afterwards");
    cluster.wait(2s);
    kill_all();
    start_all();
    expect_every_row();
    EXPECT_EQ(cluster.status().keys, rows.size());
    for (SimulatedServer& server : servers)
      EXPECT_THAT(server.drive.quarantine, testing::IsEmpty());
  }

  std::vector<std::string> lost;
};

inline std::string in_words(const KeyRange& range) {
  return fmt::format(R"(keys from "{}" to "{}")", range.low, range.high);
}

}  // namespace roamtree::sim

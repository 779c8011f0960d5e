// What the stories in this folder share.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "sim/cluster.h"

namespace roamtree::sim {

inline bool is_offer(const Message& message) { return message.move().has_offer(); }
inline bool is_update(const Message& message) { return message.reply().updates_size() > 0; }
inline bool is_replication(const Message& message) { return message.packet.replication_size() > 0; }

// Leaves are small, and whoever has read one a few times mirrors it, whatever that costs.
inline ClusterSettings eager_to_mirror() {
  ClusterSettings settings;
  settings.server.home.node_bytes = 200;
  settings.server.home.feeds.offer_chance = 1;
  settings.client.walker.ranges = {.least_reads = 0, .cost_factor = 0};
  return settings;
}

// Reads the key a few times, and says whether the last read was answered from the client's mirror.
inline bool comes_to_mirror(SimulatedClient& client, const std::string& key) {
  for (int read = 0; read < 3; read++) client.get(key);
  const uint64_t before = client.engine().counters().mirrored_reads;
  client.get(key);
  return client.engine().counters().mirrored_reads > before;
}

// The key "seat" holds "old", and other keys fill the leaves before its own.
inline void load_seat_and_aisles(Cluster& cluster, SimulatedClient& client) {
  std::vector<Row> rows = {{"seat", "old"}};
  for (int i = 0; i < 30; i++) rows.push_back({"aisle " + std::to_string(i), "in another leaf"});
  ASSERT_TRUE(client.load(rows).ok());
  cluster.wait(1s);
}

// How a story begins.
inline void found(Cluster& cluster) {
  ASSERT_EQ(cluster.init(), "");
  ASSERT_EQ(cluster.wait_until_healthy(), "");
}

// The same, on a network whose round trip is then about 2 ms.
inline void found_on_a_quick_network(Cluster& cluster) {
  found(cluster);
  cluster.world().fabric.conditions().least_delay = 900us;
  cluster.world().fabric.conditions().most_delay = 1100us;
}

// Every client begins these calls every 20 ms, whatever became of the last. All must succeed.
inline Duration slowest_of(const std::vector<check::Call>& calls, Cluster& cluster,
                           Duration length) {
  Duration slowest{};
  size_t open = 0;
  const auto done = [&](const check::Call& call) {
    EXPECT_TRUE(call.result.ok()) << call.result.message;
    slowest = std::max(slowest, call.end - call.start);
    open--;
  };
  for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(20ms)) {
    for (SimulatedClient& client : cluster.clients()) {
      open += calls.size();
      for (const check::Call& call : calls) client.begin(call, done);
    }
  }
  EXPECT_TRUE(cluster.wait_until([&] { return open == 0; }));
  return slowest;
}

// Some group that holds records, other than these.
inline GroupId group_other_than(std::initializer_list<GroupId> taken, Cluster& cluster) {
  const std::vector<GroupId> groups = cluster.data_groups();
  return *std::ranges::find_if(
      groups, [&](GroupId group) { return std::ranges::count(taken, group) == 0; });
}

// Gives the cluster this many relays, none of which is the key's home. Returns the first.
inline SimulatedServer& relay_around(const std::string& key, Cluster& cluster, uint32_t count = 1) {
  EXPECT_EQ(cluster.fix_relays(count), "");
  const pb::Topology topology = cluster.directory().topology();
  const auto is_relay = [&](const SimulatedServer& server) {
    return std::ranges::count(topology.relays(), raw(server.id())) != 0;
  };
  for (const GroupId group : cluster.data_groups()) {
    if (!is_relay(cluster.home_of(key))) break;
    if (is_relay(cluster.leader_of(group))) continue;
    EXPECT_EQ(cluster.move({}, group), "");
  }
  return cluster.server(PeerId{topology.relays(0)});
}

// One of Server::counters, summed over the servers.
inline double total_of(std::string_view counter, Cluster& cluster) {
  double sum = 0;
  for (SimulatedServer& server : cluster.servers()) {
    for (const auto& [name, value] : server.process().counters()) {
      if (name == counter) sum += value;
    }
  }
  return sum;
}

// How a story ends.
inline void expect_all_to_be_well(Cluster& cluster) {
  EXPECT_EQ(cluster.wait_until_healthy(), "");
  EXPECT_EQ(cluster.check_history(), "");
  EXPECT_EQ(cluster.verify(), "");
}

}  // namespace roamtree::sim

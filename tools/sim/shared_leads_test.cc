// A gathered leader that is full gives half of its groups to a follower (balance/shared_leads.h).
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "sim/testing.h"

namespace roamtree::sim::shared_leads_test {
namespace {

constexpr uint64_t kSeatsPerGroup = 50;
constexpr size_t kCallers = 3;
// So one leader cannot serve two calls in a millisecond, and two can.
constexpr Duration kCallCost = 550us;

// All calls go to the groups of one leader. No keys are moved for their traffic, as none could be
// if they were many and cold.
class FullLeader : public testing::Test {
 protected:
  static ClusterSettings settings() {
    ClusterSettings settings{.servers = 9};
    // Calls are charged after their turn, so its time cannot bound them.
    settings.server.max_operations_per_turn = settings.server.max_admission_time / kCallCost;
    settings.server.home.comfortable_load = 1;
    settings.server.control_plane.placement.slack_pages = 1000;
    settings.server.control_plane.placement.topology.many_clients = kCallers;
    return settings;
  }

  void SetUp() override {
    found_on_a_quick_network(cluster);
    pb::TopologySetting setting;
    setting.set_relays(1);
    cluster.administer([=](auto& admin, auto done) { admin.set_topology(setting, done); });
    for (size_t client = 0; client < kCallers; client++) cluster.add_client(Policy::kRoute);
    cluster.wait(6s);
    ASSERT_TRUE(cluster.directory().topology().gather_leaders());
    leader = &cluster.home_of(seat(0, 0));
    for (const GroupId group : cluster.data_groups()) {
      if (&cluster.leader_of(group) != leader) continue;
      const KeyRange keys{seat(groups.size(), 0), seat(groups.size() + 1, 0)};
      std::vector<Row> rows;
      rows.reserve(kSeatsPerGroup);
      for (uint64_t number = 0; number < kSeatsPerGroup; number++)
        rows.push_back({seat(groups.size(), number), new_value()});
      ASSERT_TRUE(cluster.clients().front().load(rows).ok());
      groups.push_back(group);
      if (cluster.owner_of(keys.low) != group) {
        ASSERT_EQ(cluster.move(keys, group), "");
      }
    }
    ASSERT_EQ(groups.size(), 12);
    for (SimulatedServer& server : cluster.servers()) charge_for_calls(server);
  }
  void TearDown() override { expect_all_to_be_well(cluster); }

  static std::string seat(uint64_t group, uint64_t number) {
    return fmt::format("{:02}/{:02}", group, number);
  }

  // A branch that was nearly empty would be joined to its neighbour.
  std::string new_value() { return fmt::format("{:50}", random.next()); }

  static void charge_for_calls(SimulatedServer& charged) {
    charged.after_turn = [paid = int64_t{0}](SimulatedServer& server) mutable {
      int64_t calls = 0;
      for (const auto& [name, value] : server.process().counters()) {
        if (name == "lookups" || name == "writes") calls += std::llround(value);
      }
      server.host().clock().spend(std::max<int64_t>(calls - std::exchange(paid, calls), 0) *
                                  kCallCost);
    };
  }

  // A quarter of the calls write, and all must succeed. Returns how long the slowest took.
  Duration offer(int calls_per_s, Duration length) {
    Duration slowest{};
    size_t open = 0;
    const auto done = [&](const check::Call& call) {
      EXPECT_TRUE(call.result.ok()) << call.result.message;
      slowest = std::max(slowest, call.end - call.start);
      open--;
    };
    for (const Instant end = cluster.now() + length; cluster.now() < end; open++) {
      check::Call call{.key = seat(random.below(groups.size()), random.below(kSeatsPerGroup))};
      if (random.chance(0.25)) {
        call.kind = check::Kind::kPut;
        call.value = new_value();
      }
      cluster.clients()[random.below(kCallers)].begin(call, done);
      cluster.wait(Duration(1s) / calls_per_s);
    }
    EXPECT_TRUE(cluster.wait_until([&] { return open == 0; }));
    return slowest;
  }

  std::set<SimulatedServer*> leaders() {
    std::set<SimulatedServer*> leaders;
    for (const GroupId group : groups) leaders.insert(&cluster.leader_of(group));
    return leaders;
  }

  Cluster cluster{settings()};
  Random random{1};
  SimulatedServer* leader = nullptr;
  std::vector<GroupId> groups;
};

TEST_F(FullLeader, IsHelpedByOneFollowerUntilTheLoadHasFallen) {
  offer(1000, 5s);
  EXPECT_EQ(leaders().size(), 1);
  offer(2000, 5s);
  const std::set<SimulatedServer*> helped = leaders();
  EXPECT_EQ(helped.size(), 2);
  EXPECT_LE(offer(2000, 5s) / 1.0ms, 50);
  EXPECT_EQ(leaders(), helped);
  offer(200, 10s);
  EXPECT_EQ(leaders().size(), 1);
}

TEST_F(FullLeader, FailsNoCallWhenItsHelperIsKilled) {
  offer(2000, 5s);
  std::set<SimulatedServer*> helpers = leaders();
  ASSERT_EQ(helpers.erase(leader), 1);
  ASSERT_EQ(helpers.size(), 1);
  SimulatedServer& helper = **helpers.begin();
  helper.kill();
  offer(1500, 2s);
  helper.start();
  offer(2000, 10s);
  EXPECT_LE(offer(2000, 1s) / 1.0ms, 50);
}

}  // namespace
}  // namespace roamtree::sim::shared_leads_test

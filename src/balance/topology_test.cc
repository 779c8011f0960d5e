// The planner's choice of a topology, for 120 servers on 60 machines in three zones.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "balance/layout.h"
#include "balance/topology_planner.h"
#include "base/features.h"

namespace roamtree::balance {
namespace {

class TopologyTest : public ::testing::Test {
 protected:
  TopologyTest() {
    std::vector<pb::Directory::Server> servers(120);
    for (size_t i = 0; i < servers.size(); i++) {
      servers[i].set_address(fmt::format("m{}:{}", i / 2, i % 2));
      servers[i].set_machine(fmt::format("m{}", i / 2));
      servers[i].set_zone(fmt::format("z{}", i / 2 % 3));
    }
    directory = found_cluster(1, servers, 4);
    directory.set_feature_level(raw(kNewestFeatureLevel));
    run_for(2s);
  }

  const pb::Topology& topology() const { return directory.topology(); }
  bool is_relay(PeerId id) const { return std::ranges::count(topology().relays(), raw(id)) != 0; }

  // Ten homes share all operations, and each comes in a packet of its own.
  pb::Report report_of(int index) {
    pb::Report report;
    *report.mutable_server() = directory.servers(index);
    const PeerId id = server_id(report.server().address());
    pb::CallerCounts& callers = *report.mutable_callers();
    const uint32_t as_home = index < 10 ? rate / 10 : 0;
    const uint32_t relays = topology().relays_size();
    if (relays == 0) {
      callers.set_clients(clients);
      callers.set_operations_per_s(as_home);
    } else {
      callers.set_forwarded_per_s(as_home);
    }
    if (is_relay(id)) {
      callers.set_attached(clients / relays);
      callers.set_operations_per_s(rate / relays);
      // A relay's core is good for 300,000 operations a second.
      report.mutable_signal()->set_busy(rate / relays / 300);
    } else {
      report.add_groups();
      report.mutable_signal()->set_busy(leaders_busy);
    }
    callers.set_packets_per_s(callers.operations_per_s());
    report.mutable_signal()->set_network_us(id == delayed ? 15'000 : delay_us);
    report.set_stolen(id == robbed ? 0.35F : 0.1F);
    report.mutable_signal()->add_cost_ns(packet_ns);
    return report;
  }

  // Returns the number of changes.
  int run_for(Duration length) {
    int changes = 0;
    for (const Instant end = now + length; now < end; now += settings.period_for(120)) {
      for (int index = 0; index < reporting; index++) {
        pb::PlannerAdvice advice;
        if (server_id(directory.servers(index).address()) == silent) continue;
        planner->hear(report_of(index), directory, now, advice);
        if (const int count = advice.client_transfers().to_size(); count > 0) {
          sent_away[server_id(directory.servers(index).address())] = count;
        }
      }
      if (const std::optional<pb::Topology> next = planner->plan(directory, now)) {
        *directory.mutable_topology() = *next;
        changes++;
      }
    }
    return changes;
  }

  void surge() {
    clients = 400;
    rate = 1'500'000;
    ASSERT_EQ(run_for(1ms), 1);
  }

  Settings settings;
  Random random{1};
  Instant now{1h};
  std::unique_ptr<TopologyPlanner> planner =
      std::make_unique<TopologyPlanner>(settings, random, now);
  pb::Directory directory;
  uint32_t clients = 0;
  uint32_t rate = 0;
  uint32_t delay_us = 0;
  uint32_t packet_ns = 17'000;
  uint32_t leaders_busy = 0;
  int reporting = 120;
  PeerId silent = kNobody;
  PeerId delayed = kNobody;
  PeerId robbed = kNobody;
  std::map<PeerId, int> sent_away;
};

TEST_F(TopologyTest, FewClientsOrIdleOnesGoDirect) {
  clients = 20;
  rate = 2'000'000;
  EXPECT_EQ(run_for(30s), 0);
  clients = 400;
  rate = 15'000;
  EXPECT_EQ(run_for(30s), 0);
  delay_us = 4000;
  EXPECT_EQ(run_for(30s), 1) << "these machines are short of packets sooner";
}

TEST_F(TopologyTest, ASurgeGetsRelaysAtOnceOnDistinctMachinesInEveryZoneAndKeepsThem) {
  surge();
  std::set<std::string> machines;
  std::multiset<std::string> zones;
  for (const uint64_t relay : topology().relays()) {
    machines.insert(find_server(directory, PeerId{relay})->machine());
    zones.insert(find_server(directory, PeerId{relay})->zone());
  }
  EXPECT_EQ(topology().relays_size(), 20);
  EXPECT_EQ(machines.size(), 20);
  for (const char* zone : {"z0", "z1", "z2"}) EXPECT_GE(zones.count(zone), 6);
  for (const pb::Directory::Group& group : directory.groups()) {
    EXPECT_LE(std::ranges::count_if(members_of(group), [&](PeerId id) { return is_relay(id); }), 1);
  }
  EXPECT_EQ(topology().gap_us(), 5000);
  EXPECT_TRUE(topology().gather_leaders());
  EXPECT_EQ(run_for(60s), 0);
}

TEST_F(TopologyTest, ACrowdThatFillsItsServersGetsRelaysHoweverFewPacketsGetThrough) {
  clients = 400;
  rate = 15'000;
  leaders_busy = 950;
  EXPECT_EQ(run_for(1ms), 0) << "one busy moment is not enough";
  EXPECT_EQ(run_for(1ms), 1);
}

TEST_F(TopologyTest, RelaysOutlastALullButNotALongOne) {
  surge();
  rate = 0;
  EXPECT_EQ(run_for(9s), 0);
  run_for(15s);
  EXPECT_EQ(topology().ByteSizeLong(), 0);
}

TEST_F(TopologyTest, ANewOrPausedPlannerKeepsWhatItFinds) {
  surge();
  rate = 0;
  now += 1min;
  EXPECT_FALSE(planner->plan(directory, now));
  EXPECT_EQ(run_for(5s), 0);
  planner = std::make_unique<TopologyPlanner>(settings, random, now);
  EXPECT_FALSE(planner->plan(directory, now));
  EXPECT_EQ(run_for(5s), 0);
}

TEST_F(TopologyTest, APlannerThatHearsFewServersChangesNothing) {
  surge();
  reporting = 6;
  EXPECT_EQ(run_for(30s), 0);
}

TEST_F(TopologyTest, OnlyALostOrSlowRelayIsReplaced) {
  surge();
  silent = PeerId{topology().relays(3)};
  EXPECT_EQ(run_for(2s), 1);
  delayed = PeerId{topology().relays(5)};
  EXPECT_EQ(run_for(30s), 1);
  EXPECT_FALSE(is_relay(delayed));
  robbed = PeerId{topology().relays(7)};
  EXPECT_EQ(run_for(30s), 1);
  EXPECT_FALSE(is_relay(silent));
  EXPECT_FALSE(is_relay(robbed));
  EXPECT_EQ(topology().relays_size(), 20);
}

TEST_F(TopologyTest, ASlowRelayIsToldToSendItsClientsAwayLongBeforeItIsReplaced) {
  surge();
  delayed = PeerId{topology().relays(5)};
  EXPECT_EQ(run_for(1500ms), 0);
  ASSERT_EQ(sent_away.size(), 1);
  EXPECT_EQ(sent_away[delayed], 20);
}

TEST_F(TopologyTest, NoClientIsSentAwayWhileNoRelayHasRoom) {
  surge();
  rate = 5'000'000;
  run_for(10s);
  delayed = PeerId{topology().relays(5)};
  run_for(1500ms);
  EXPECT_TRUE(sent_away.empty());
}

TEST_F(TopologyTest, RelaysThatAreShortOfTimeGetALongerGapAndThenCompany) {
  surge();
  rate = 4'200'000;
  EXPECT_EQ(run_for(30s), 0) << "70% busy";
  rate = 5'700'000;
  EXPECT_EQ(run_for(2s), 1);
  EXPECT_EQ(topology().gap_us(), 8000);
  EXPECT_EQ(topology().relays_size(), 20);
  EXPECT_EQ(run_for(30s), 1);
  EXPECT_EQ(topology().relays_size(), 25);
  rate = 500'000;
  run_for(45s);
  EXPECT_EQ(topology().relays_size(), 20);
  EXPECT_EQ(topology().gap_us(), 5000);
}

TEST_F(TopologyTest, LeadersThatAreShortOfTimeGetALongerGapThatOutlastsALull) {
  surge();
  leaders_busy = 900;
  EXPECT_EQ(run_for(30s), 1);
  EXPECT_EQ(topology().gap_us(), 8000);
  leaders_busy = 700;
  EXPECT_EQ(run_for(30s), 0);
  leaders_busy = 200;
  EXPECT_EQ(run_for(9s), 0);
  EXPECT_EQ(run_for(15s), 1);
  EXPECT_EQ(topology().gap_us(), 5000);
}

TEST_F(TopologyTest, LeadersStayGatheredIfMoreLinksCouldNotBeBorne) {
  surge();
  leaders_busy = 400;
  EXPECT_EQ(run_for(20s), 0);
}

TEST_F(TopologyTest, OtherwiseLeadersAreSpreadWhileTheyAreShortOfCores) {
  surge();
  packet_ns = 5000;
  settings.topology.bearable_packets_per_s *= 3;
  planner = std::make_unique<TopologyPlanner>(settings, random, now);
  for (const auto& [busy, is_gathered] :
       {std::pair(230, true), {400, false}, {230, false}, {100, true}}) {
    leaders_busy = busy;
    run_for(20s);
    EXPECT_EQ(topology().gather_leaders(), is_gathered) << busy;
  }
}

TEST_F(TopologyTest, AnOperatorFixesSomePartsAndFreesThemAgain) {
  surge();
  pb::TopologySetting setting;
  setting.set_relays(12);
  setting.set_gap_us(7000);
  EXPECT_EQ(planner->fix(setting, directory).kind(), pb::Verdict::PENDING);
  EXPECT_EQ(run_for(30s), 1);
  EXPECT_EQ(planner->fix(setting, directory).kind(), pb::Verdict::DONE);
  EXPECT_EQ(topology().relays_size(), 12);
  EXPECT_EQ(topology().gap_us(), 7000);
  planner->fix({}, directory);
  run_for(1ms);
  EXPECT_EQ(topology().relays_size(), 20);
  EXPECT_LE(topology().gap_us(), 5000);
  setting.set_gap_us(21'000);
  EXPECT_EQ(planner->fix(setting, directory).kind(), pb::Verdict::REFUSED);
}

TEST(ChooseTopology, ASmallClustersGapFollowsWhatItsPacketsCost) {
  for (const auto& [cost, gap_us] : {std::pair(4us, 1000), {10us, 3000}}) {
    std::vector<TopologyServer> servers(12, {.packet_cost = cost});
    for (size_t i = 0; i < servers.size(); i++) servers[i].id = PeerId{i + 1};
    pb::Topology fixed;
    fixed.mutable_setting()->set_relays(2);
    EXPECT_EQ(choose_topology(fixed, servers, {.clients = 200}, Stillness::kSettled, {}).gap_us(),
              gap_us);
  }
}

TEST(ChooseTopology, EveryServerOfASmallClusterRelaysWithALongerGap) {
  for (const auto& [size, relays, gap_us] : {std::tuple(6, 6, 3000), {12, 4, 1000}}) {
    std::vector<TopologyServer> servers(size, {.latest_busy = {1, 1}, .packet_cost = 15us});
    for (size_t i = 0; i < servers.size(); i++) {
      servers[i].id = PeerId{i + 1};
      servers[i].machine = std::string_view("abcdefghijkl").substr(i, 1);
      servers[i].callers.set_packets_per_s(20'000);
    }
    const pb::Topology topology =
        choose_topology({}, servers, {.clients = 100}, Stillness::kJustChanged, {});
    EXPECT_EQ(topology.relays_size(), relays);
    EXPECT_EQ(topology.gap_us(), gap_us);
    EXPECT_FALSE(topology.gather_leaders());
  }
}

TEST(ChooseTopology, LeadersAreGatheredOnlyWhereThatSavesManyLinks) {
  for (const auto& [size, relays, gathers] :
       {std::tuple(6, 2, false), {12, 4, false}, {30, 5, true}}) {
    std::vector<TopologyServer> servers(size, {.packet_cost = 50us});
    for (size_t i = 0; i < servers.size(); i++) servers[i].id = PeerId{i + 1};
    pb::Topology topology;
    topology.mutable_setting()->set_relays(relays);
    for (const Stillness stillness : {Stillness::kJustChanged, Stillness::kSettled}) {
      topology = choose_topology(topology, servers, {.clients = 100}, stillness, {});
      EXPECT_EQ(topology.gather_leaders(), gathers) << size;
    }
  }
}

}  // namespace
}  // namespace roamtree::balance

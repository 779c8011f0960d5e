// The planner, the operator's commands and the groups' leaders agree on which members work. These
// stories use the timers of production.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "sim/testing.h"

namespace roamtree::sim {
namespace {

using testing::HasSubstr;

class FailedMember : public testing::Test {
 protected:
  explicit FailedMember(ClusterSettings settings) : cluster(std::move(settings)) {}

  void SetUp() override {
    found(cluster);
    ASSERT_TRUE(alice.put("seat", "alice").ok());
  }

  SimulatedServer& server(size_t place) { return cluster.servers()[place]; }

  bool holds_anything(const SimulatedServer& holder) {
    return std::ranges::any_of(cluster.directory().groups(),
                               [&](const auto& listed) { return names(listed, holder.id()); });
  }

  void write_for(Duration length) {
    for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(250ms)) {
      alice.begin({.kind = check::Kind::kPut, .key = "seat", .value = std::to_string(writes++)});
    }
  }

  void put_on_probation(SimulatedServer& victim) {
    victim.set_disk_behaviour({.hung = true});
    write_for(45s);
    victim.set_disk_behaviour({});
    ASSERT_EQ(cluster.wait_until_healthy(), "");
  }

  void begin_change_to(int replicas) {
    resizer.begin(
        {.cluster = cluster.addresses()},
        [replicas](auto& admin, auto done) { admin.set_replicas(replicas, nullptr, done); },
        [this](const admin::AdminResult& ended) { resized = ended; });
  }

  Cluster cluster;
  SimulatedClient& alice = cluster.add_client();
  SimulatedAdmin resizer{cluster.world(), "resizer"};
  std::optional<admin::AdminResult> resized;
  int writes = 0;
};

// The third server is alone in its zone.
class FailedOfFive : public FailedMember {
 protected:
  FailedOfFive() : FailedMember({.servers = 5, .replicas = 5, .zones = 3}) {}
};

// Only one of the groups is written to.
TEST_F(FailedOfFive, EveryGroupSurvivesADeathAfterAZonesDisksHaveHung) {
  for (const size_t place : {0, 3}) server(place).set_disk_behaviour({.hung = true});
  write_for(5s);
  server(1).kill();
  cluster.wait(3s);
  EXPECT_TRUE(alice.put("seat", "sold").ok());
  EXPECT_TRUE(cluster.status().all_groups_led());

  for (const size_t place : {0, 3}) server(place).set_disk_behaviour({});
  server(1).start();
  expect_all_to_be_well(cluster);
}

TEST_F(FailedOfFive, GoingToThreeKeepsTheLivingThoughOthersHaveJustDied) {
  // The planner's own death would make it wait for every report.
  const PeerId planner = cluster.leader_of(kTopGroup).id();
  const size_t zone = planner == server(0).id() || planner == server(3).id() ? 1 : 0;
  for (const size_t place : {zone, zone + 3}) server(place).kill();
  begin_change_to(3);
  ASSERT_TRUE(cluster.wait_until([&] { return resized.has_value(); }, 1min));
  EXPECT_EQ(resized->outcome, Outcome::kDone) << cluster.status().to_text();
  server(2).kill();
  cluster.wait(3s);
  EXPECT_TRUE(cluster.status().all_groups_led());
  EXPECT_EQ(alice.get("seat").value, "alice");
}

TEST_F(FailedOfFive, GoingToThreeKeepsAZoneWhoseOnlyServerIsOnProbation) {
  put_on_probation(server(2));
  ASSERT_EQ(cluster.set_replicas(3), "");
  for (const auto& group : cluster.directory().groups()) EXPECT_TRUE(names(group, server(2).id()));
}

TEST_F(FailedOfFive, KnownIssueAGroupSurvivesAZoneOnItsWayToThree) {
  SimulatedServer& leader = cluster.leader_of(kFirstGroup);
  const auto voters = [&] { return leader.status_of(kFirstGroup)->membership.voters; };
  begin_change_to(3);
  ASSERT_TRUE(cluster.wait_until([&] { return voters().size() == 4; }));
  const auto votes = [&](size_t place) {
    return std::ranges::count(voters(), server(place).id()) != 0;
  };
  const size_t zone = votes(0) && votes(3) ? 0 : 1;
  for (const size_t place : {zone, zone + 3}) server(place).kill();
  cluster.wait(5s);
  EXPECT_KNOWN_ISSUE("E15-members", cluster.status().all_groups_led());
  for (const size_t place : {zone, zone + 3}) server(place).start();
  expect_all_to_be_well(cluster);
}

class FailedOfThree : public FailedMember {
 protected:
  FailedOfThree() : FailedMember({.servers = 5}) {}
};

TEST_F(FailedOfThree, GroupsGrowOntoAServerOnProbationIfThereIsNoOther) {
  const GroupId group = cluster.owner_of("seat");
  put_on_probation(cluster.server(PeerId{cluster.listing_of(group).members(1)}));
  EXPECT_EQ(cluster.set_replicas(5), "");
  expect_all_to_be_well(cluster);
}

TEST_F(FailedOfThree, AChangeOfReplicasThatIsOverruledSaysSo) {
  begin_change_to(5);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.directory().replicas() == 5; }));
  cluster.wait(500ms);
  EXPECT_EQ(cluster.set_replicas(3), "");
  ASSERT_TRUE(cluster.wait_until([&] { return resized.has_value(); }, 2s));
  EXPECT_EQ(resized->outcome, Outcome::kNo);
  EXPECT_THAT(resized->message, HasSubstr("has since set 3 replicas"));
}

class OneToSpare : public FailedMember {
 protected:
  OneToSpare() : FailedMember({.servers = 4}) {}

  bool is_forgotten(const SimulatedServer& gone) {
    return balance::find_server(cluster.directory(), gone.id()) == nullptr;
  }
  SimulatedServer& other_than_the_planner() {
    return server(&cluster.leader_of(kTopGroup) == &server(3) ? 2 : 3);
  }
};

TEST_F(OneToSpare, ADrainIsRefusedWhileAnotherServerIsDown) {
  server(3).kill();
  cluster.wait(2s);
  EXPECT_THAT(cluster.drain(server(0)),
              HasSubstr("start what is down, such as " + server(3).address()));
  EXPECT_EQ(cluster.wait_until_healthy(1min), "");
}

TEST_F(OneToSpare, ADrainWaitsForAServerThatIsRestarting) {
  server(3).kill();
  cluster.wait(2s);
  server(3).start();
  EXPECT_EQ(cluster.drain(server(0)), "");
}

TEST_F(OneToSpare, ADeathDuringADrainIsRepairedOntoTheDrainingServer) {
  resizer.begin(
      {.cluster = cluster.addresses()},
      [&](auto& admin, auto done) { admin.drain(server(0).address(), nullptr, done); },
      [](const auto&) {});
  ASSERT_TRUE(cluster.wait_until(
      [&] { return balance::find_server(cluster.directory(), server(0).id())->draining(); }));
  server(3).kill();
  cluster.wait(5s);
  EXPECT_EQ(cluster.wait_until_healthy(1min), "");

  cluster.add_server();
  EXPECT_TRUE(cluster.wait_until([&] { return !holds_anything(server(0)); }, 1min));
  EXPECT_EQ(alice.get("seat").value, "alice");
}

TEST_F(OneToSpare, AServerWhoseDrainHasEndedIsGivenNothing) {
  ASSERT_EQ(cluster.drain(server(0)), "");
  server(3).kill();
  EXPECT_FALSE(cluster.wait_until([&] { return holds_anything(server(0)); }, 1min));
}

TEST_F(OneToSpare, AServerThatWasDrainedWhileStoppedStaysDrained) {
  server(3).kill();
  ASSERT_EQ(cluster.drain(server(3)), "");
  for (int start = 0; start < 2; start++) {
    ASSERT_TRUE(cluster.wait_until([&] { return is_forgotten(server(3)); }, 1min));
    server(3).start();
    EXPECT_FALSE(cluster.wait_until([&] { return holds_anything(server(3)); }, 10s));
    server(3).kill();
  }
}

TEST_F(OneToSpare, ItStaysDrainedThoughItHearsOfTheDirectoryBeforeItReports) {
  server(3).kill();
  ASSERT_EQ(cluster.drain(server(3)), "");
  ASSERT_TRUE(cluster.wait_until([&] { return is_forgotten(server(3)); }, 1min));
  cluster.intercept([&, end = cluster.now() + 5s](const Message& message) {
    return cluster.now() < end &&
           message.control().report().server().address() == server(3).address();
  });
  server(3).start();
  EXPECT_FALSE(cluster.wait_until([&] { return holds_anything(server(3)); }, 15s));
}

TEST_F(OneToSpare, ANewServerAtADrainedOnesAddressIsGivenReplicas) {
  server(3).cut_power();
  ASSERT_EQ(cluster.drain(server(3)), "");
  server(3).drive = {};
  server(3).start();
  EXPECT_TRUE(cluster.wait_until([&] { return holds_anything(server(3)); }, 40s));
}

TEST_F(OneToSpare, AServerThatIsLongDeadCanBeDrained) {
  SimulatedServer& dead = other_than_the_planner();
  dead.kill();
  cluster.wait(1min);
  ASSERT_FALSE(holds_anything(dead));
  EXPECT_EQ(cluster.drain(dead), "");
  ASSERT_TRUE(cluster.wait_until([&] { return is_forgotten(dead); }, 1min));
  EXPECT_EQ(cluster.drain(dead), "");
}

}  // namespace
}  // namespace roamtree::sim

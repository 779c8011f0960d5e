// Where the planner puts five replicas, and how it goes from three to five and back.
#include "balance/planner_testing.h"

namespace roamtree::balance {
namespace {

void expect_placed(const pb::Directory& directory, int replicas, bool has_zones = true) {
  ASSERT_TRUE(is_well_formed(directory));
  for (const auto& group : directory.groups()) ASSERT_EQ(group.members_size(), replicas);
  EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::machine));
  EXPECT_TRUE(!has_zones || are_apart(directory, &pb::Directory::Server::zone, replicas / 2));
}

TEST(FoundCluster, PlacesFiveReplicasAtEverySize) {
  for (const int zones : {0, 3, 4, 5}) {
    for (int count = 5; count <= 45; count++) {
      SCOPED_TRACE(fmt::format("{} servers in {} zones", count, zones));
      const pb::Directory directory = found_cluster(1, make_servers(count, 1, zones), 4, 5);
      expect_placed(directory, 5, zones != 0);
      const Shares shares(directory);
      EXPECT_GE(range_of(shares.replicas).first, 18);
      EXPECT_LE(range_of(shares.replicas).second, 21);
      EXPECT_LE(shares.sets.size(), count / 5 + (count % 5 == 0 ? 0 : 12));
    }
  }
}

TEST(FoundCluster, MakesTeamsOfFiveOnAFleet) {
  const pb::Directory directory = found_cluster(1, make_servers(120, 2, 3), 4, 5);
  expect_placed(directory, 5);
  EXPECT_EQ(Shares(directory).sets.size(), 24);
  EXPECT_EQ(range_of(Shares(directory).leads), std::pair(4, 4));
}

TEST(FoundCluster, PlacesFiveReplicasHoweverZonesAreNamed) {
  for (int naming = 0; naming < 4 * 4 * 4 * 4 * 4 * 4; naming++) {
    auto servers = make_servers(6);
    int digits = naming;
    for (auto& server : servers) {
      server.set_zone(std::string(std::exchange(digits, digits / 4) % 4, 'z'));
    }
    SCOPED_TRACE(naming);
    expect_placed(found_cluster(1, servers, 1, 5), 5, /*has_zones=*/false);
  }
}

class FiveReplicas : public PlannerTest {
 protected:
  void change_to(int replicas) {
    run_until([&] {
      return planner->requests().set_replicas(replicas, directory).kind() == pb::Verdict::DONE;
    });
    settle(settings.repair_after);
  }
  std::string refusal_of(int replicas) {
    return planner->requests().set_replicas(replicas, directory).reason();
  }
};

class ThereAndBack : public FiveReplicas, public testing::WithParamInterface<int> {};

TEST_P(ThereAndBack, EndsInTeams) {
  const int servers = GetParam();
  start(make_servers(servers, 1, 3));
  for (const int replicas : {5, 3}) {
    copies = 0;
    const Instant began = now;
    change_to(replicas);
    expect_placed(directory, replicas);
    const Shares shares(directory);
    EXPECT_EQ(range_of(shares.replicas), std::pair(4 * replicas, 4 * replicas));
    EXPECT_EQ(shares.sets.size(), servers / replicas);
    EXPECT_LE(copies, 4 * servers * replicas);
    RecordProperty(fmt::format("copies_to_{}", replicas), copies);
    RecordProperty(fmt::format("seconds_to_{}", replicas), static_cast<int>((now - began) / 1s));
  }
}
INSTANTIATE_TEST_SUITE_P(FiveReplicas, ThereAndBack, testing::Values(15, 30));

TEST_F(FiveReplicas, TwoLostMembersAreBothReplaced) {
  start(make_servers(15, 1, 3));
  change_to(5);
  const Members members = members_of(directory.groups(1));
  stop(members[0]);
  stop(members[1]);
  EXPECT_LT(run_until([&] { return !holds_anything(members[0]) && !holds_anything(members[1]); }),
            2min);
  expect_placed(directory, 5);
}

TEST_F(FiveReplicas, NoZoneGetsAMajorityWhileAnotherIsDark) {
  const auto servers = make_servers(15, 1, 3);
  start(servers);
  change_to(5);
  for (const auto& server : servers) {
    if (server.zone() == "z0") stop(server_id(server.address()));
  }
  run_for(10min);
  expect_placed(directory, 5);
}

TEST_F(FiveReplicas, ADeadMemberIsTheFirstToGoOnTheWayBack) {
  start(make_servers(5));
  change_to(5);
  const PeerId dead = server_at(0);
  stop(dead);
  run_for(2s);
  planner->requests().set_replicas(3, directory);
  EXPECT_LT(run_until([&] { return !holds_anything(dead); }), 10s);
}

TEST_F(FiveReplicas, ARetiringGroupThatLingersGetsThemToo) {
  start(make_servers(8));
  slice_pages = 0;
  for (auto& [id, group] : groups) group.pages = 10;
  run_until([&] { return drain(server_at(0)) == pb::Verdict::DONE; });
  change_to(5);
  run_for(2min);
  ASSERT_TRUE(std::ranges::any_of(directory.groups(), &pb::Directory::Group::retiring));
  expect_placed(directory, 5, /*has_zones=*/false);
}

TEST_F(FiveReplicas, NeedMachinesZonesAndMemory) {
  auto servers = make_servers(6, 1, 3);
  servers[4].set_zone("z0");
  start({servers.begin(), servers.begin() + 4});
  EXPECT_NE(refusal_of(4).find("three replicas or five"), std::string::npos);
  EXPECT_NE(refusal_of(5).find("five machines"), std::string::npos);
  run(servers[4]);
  settle();
  EXPECT_NE(refusal_of(5).find("in one zone"), std::string::npos);
  run(servers[5]);
  settle();
  capacities[server_id(servers[5].address())] = 16;
  run_for(1s);
  EXPECT_NE(refusal_of(5).find("no room"), std::string::npos);
  capacities.clear();
  change_to(5);
  expect_placed(directory, 5);
  EXPECT_EQ(drain(server_id(servers[5].address())), pb::Verdict::REFUSED);
}

}  // namespace
}  // namespace roamtree::balance

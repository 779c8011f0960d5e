#include "balance/planner.h"

#include <gtest/gtest.h>

#include <ranges>

#include "balance/planner_testing.h"
#include "base/known_issue.h"

namespace roamtree::balance {
namespace {

TEST_F(PlannerTest, LeavesAHealthyClusterAndABriefAbsenceAlone) {
  start(make_servers(12));
  const uint64_t version = directory.version();
  const auto server = stop(server_at(0));
  run_for(25s);
  run(server);
  run_for(2min);
  EXPECT_EQ(directory.version(), version);
}

TEST_F(PlannerTest, RepairsAFleetServerInTimeAndUndoesItOnItsReturn) {
  // A twelfth of 1.5 GB, at 4 MB/s.
  copy_time = 31s;
  start(make_servers(120, 2));
  const PeerId lost = server_at(7);
  const auto server = stop(lost);
  const Duration took = run_until([&] { return !holds_anything(lost); });
  RecordProperty("seconds", static_cast<int>(took / 1s));
  EXPECT_LT(took, 5min);
  EXPECT_EQ(copies, 12);
  EXPECT_EQ(range_of(Shares(directory).replicas), std::pair(12, 13));
  EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::machine));

  run(server);
  settle();
  EXPECT_EQ(copies, 24);
  EXPECT_EQ(Shares(directory).most_peers(), 2);
  EXPECT_EQ(range_of(Shares(directory).leads), std::pair(4, 4));
}

TEST_F(PlannerTest, PacesCopies) {
  start(make_servers(6));
  const PeerId lost = server_at(0);
  stop(lost);
  run_until([&] {
    std::map<PeerId, int> receiving;
    for (const auto& listed : directory.groups()) {
      for (const PeerId member : members_of(listed)) {
        receiving[member] += std::ranges::count(groups[listed.id()].voters, member) == 0;
      }
    }
    EXPECT_LE(range_of(receiving).second, settings.copies_in);
    return !holds_anything(lost);
  });
}

TEST_F(PlannerTest, ChoosesAgainWhenTheTargetOfARepairIsLostToo) {
  start(make_servers(9));
  const PeerId first = server_at(0);
  stop(first);
  run_until([&] { return !is_at_rest(); });
  const auto changing = std::ranges::find_if(
      directory.groups(), [](const auto& group) { return !group.leaving().empty(); });
  Members newcomers = members_of(*changing);
  for (const PeerId voter : groups[changing->id()].voters) std::erase(newcomers, voter);
  stop(newcomers.at(0));
  run_until([&] { return !holds_anything(first) && !holds_anything(newcomers[0]); });
}

TEST_F(PlannerTest, WaitsLongerWhenManyVanishAtOnce) {
  start(make_servers(12));
  const uint64_t version = directory.version();
  for (const int place : {0, 3, 6, 9, 10}) stop(server_at(place));
  run_for(4min);
  EXPECT_EQ(directory.version(), version);
  run_until([&] { return !holds_anything(server_at(0)); });
  // That group has lost its majority, and only its own members can bring it back.
  EXPECT_TRUE(holds_anything(server_at(9)));
}

// Servers with an older program pass on no count.
TEST_F(PlannerTest, CountsNoSilenceThatItNeitherHeardNorWasToldOf) {
  start(make_servers(6));
  const uint64_t version = directory.version();
  stop(server_at(0));
  now += 10min;
  run_for(25s);
  planner.emplace(settings, random, now);
  last_advice.clear();
  for (auto& reports : on_their_way) {
    for (auto& [id, report] : reports) report.clear_silences();
  }
  run_for(25s);
  EXPECT_EQ(directory.version(), version);
  run_for(10s);
  EXPECT_GT(directory.version(), version);
}

TEST_F(PlannerTest, CountsNoSilenceThatNoPlannerWasThereToHear) {
  start(make_servers(6));
  const uint64_t version = directory.version();
  stop(server_at(0));
  now += 10min;
  for (int restart = 0; restart < 4; restart++) {
    run_for(5s);
    now += 10min;
    planner.emplace(settings, random, now);
  }
  run_for(9s);
  EXPECT_EQ(directory.version(), version);
  run_for(10s);
  EXPECT_GT(directory.version(), version);
}

TEST_F(PlannerTest, KeepsAServerThatOnlyThePlannerCannotHear) {
  start(make_servers(6));
  unheard.insert(server_at(0));
  run_for(2min);
  EXPECT_EQ(copies, 0);
}

TEST_F(PlannerTest, DoesNotDoubleUpInAZoneUntilTheLostOneIsDrained) {
  start(make_servers(6, 1, 3));
  const PeerId one = server_at(0);
  const PeerId other = server_at(3);
  ASSERT_EQ(stop(one).zone(), stop(other).zone());
  run_for(2min);
  EXPECT_EQ(copies, 0);
  drain(one);
  drain(other);
  run_until([&] { return directory.servers_size() == 4; });
}

// Thirty servers in three zones. The first is to be the last of its zone.
class UnevenZones : public PlannerTest {
 protected:
  static constexpr int kServers = 30;
  static constexpr int kFirstGroups = 4 * kServers;

  void SetUp() override {
    start(make_servers(kServers, 1, 3));
    last = server_at(0);
    for (int place = 1; place < kServers; place++) {
      if (directory.servers(place).zone() == directory.servers(0).zone()) {
        others.push_back(server_at(place));
      }
    }
  }
  bool last_holds_a_fair_share() const {
    return Shares(directory).replicas.at(last) < kFirstGroups / 2;
  }

  PeerId last = kNobody;
  std::vector<PeerId> others;
};

TEST_F(UnevenZones, TheLastServerOfAZoneIsNotGivenEveryGroupOfTheLostOnes) {
  std::vector<pb::Directory::Server> stopped;
  for (const PeerId server : others) stopped.push_back(stop(server));
  run_for(5min);
  EXPECT_GT(copies, 0);
  EXPECT_TRUE(last_holds_a_fair_share());

  for (const auto& server : stopped) run(server);
  settle();
  EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::zone));
}

TEST_F(UnevenZones, TheLastServerOfAZoneIsNotGivenEveryGroupOfTheDrainedOnes) {
  for (const PeerId server : others) drain(server);
  run_for(5min);
  ASSERT_GT(copies, 0);
  EXPECT_TRUE(last_holds_a_fair_share());
  // Each drain has ended, or is refused.
  for (const PeerId server : others) {
    EXPECT_EQ(drain(server), holds_anything(server) ? pb::Verdict::REFUSED : pb::Verdict::DONE);
  }
}

TEST_F(UnevenZones, NorOfThoseThatDieWhileOneIsDrained) {
  drain(others[0]);
  for (const PeerId server : others | std::views::drop(1)) stop(server);
  run_for(5min);
  for (const PeerId server : others) drain(server);
  run_for(5min);
  EXPECT_TRUE(last_holds_a_fair_share());

  // The operator gives up the whole zone.
  EXPECT_EQ(drain(last), pb::Verdict::PENDING);
  run_until([&] {
    return !holds_anything(last) &&
           std::ranges::none_of(others, [&](PeerId server) { return holds_anything(server); });
  });
}

TEST_F(UnevenZones, TheLastServerOfAZoneIsNotGivenEveryGroupOfThoseLostInTurn) {
  for (const PeerId server : others) {
    stop(server);
    run_for(2min);
  }
  ASSERT_GT(copies, 0);
  EXPECT_TRUE(last_holds_a_fair_share());
}

TEST_F(UnevenZones, GroupZeroIsRepairedThoughTheLastServerIsFull) {
  const auto in_the_zone = [&] {
    const Members members = members_of(directory.groups(0));
    return *std::ranges::find_if(members, [&](PeerId member) {
      return member == last || std::ranges::count(others, member) != 0;
    });
  };
  const PeerId member = in_the_zone();
  std::ranges::replace(others, member, last);
  last = others.back();
  others.back() = member;
  for (const PeerId server : others) {
    stop(server);
    run_for(2min);
  }
  EXPECT_EQ(in_the_zone(), last);
}

TEST_F(UnevenZones, GroupsThatWaitAreRepairedOnceServersAreAdded) {
  std::vector<pb::Directory::Server> stopped;
  for (const PeerId server : others) stopped.push_back(stop(server));
  run_for(5min);
  for (pb::Directory::Server server : stopped | std::views::take(3)) {
    server.set_address("new " + server.address());
    run(server);
  }
  run_until([&] {
    return std::ranges::none_of(others, [&](PeerId server) { return holds_anything(server); });
  });
}

TEST_F(PlannerTest, TheOnlyServerOfAZoneIsNotGivenEveryGroupAsTheOthersGrow) {
  auto servers = make_servers(40, 1, 2);
  for (const int small : {0, 36, 37, 38, 39}) servers[small].set_zone("small");
  start({servers.begin(), servers.begin() + 3});
  for (int place = 3; place < 36; place++) run(servers[place]);
  settle();
  EXPECT_EQ(range_of(Shares(directory).replicas).second, 24);

  for (int place = 36; place < 40; place++) run(servers[place]);
  settle();
  EXPECT_EQ(directory.groups_size(), 5 * 24 + 1);
  EXPECT_EQ(range_of(Shares(directory).replicas).second, 24);
}

// These tests overfill servers by lowering their share, which would otherwise retire groups.
class OverfullZone : public PlannerTest {
 protected:
  void SetUp() override { settings.retires_surplus_groups = false; }
};

// The cluster is from before the limit. Each of the small zone's servers is far beyond it.
TEST_F(OverfullZone, ANewServerTakesThePlaceOfOneThatIsMoreThanFull) {
  for (const int in_the_zone : {1, 2, 3}) {
    auto servers = make_servers(31, 1, 2);
    for (int place = 0; place < in_the_zone; place++) servers[place].set_zone("small");
    servers[30].set_zone("small");
    up.clear();
    groups.clear();
    on_their_way.clear();
    planner.emplace(settings, random, now);
    settings.groups_per_server = 4;
    start({servers.begin(), servers.end() - 1});
    settings.groups_per_server = 1;
    const PeerId dead = server_id(servers[0].address());
    stop(dead);
    run(servers[30]);
    run_until([&] { return !holds_anything(dead); });
  }
}

// Half way through, the directory is much as it is in the next test after two of its losses.
TEST_F(OverfullZone, NewServersTakeThePlacesOfBothOfAZoneThatIsMoreThanFull) {
  auto servers = make_servers(45, 1, 2);
  for (const int place : {0, 1, 43, 44}) servers[place].set_zone("small");
  settings.groups_per_server = 8;
  start({servers.begin(), servers.begin() + 43});
  ASSERT_EQ(directory.groups_size(), 96 + 1);
  settings.groups_per_server = 1;
  for (const int place : {0, 1}) {
    const PeerId dead = server_id(servers[place].address());
    stop(dead);
    run(servers[43]);
    run(servers[44]);
    run_until([&] { return !holds_anything(dead); });
  }
}

// The planner cannot tell such losses from the replacements above.
TEST_F(OverfullZone, TheLastServerOfAZoneThatIsMoreThanFullIsNotGivenEveryGroup) {
  auto servers = make_servers(45, 1, 2);
  for (int place = 0; place < 4; place++) servers[place].set_zone("small");
  start(servers);
  settings.groups_per_server = 1;
  copy_time = 1s;
  for (int place = 1; place < 4; place++) {
    stop(server_id(servers[place].address()));
    run_for(2min);
  }
  const int held = Shares(directory).replicas.at(server_id(servers[0].address()));
  EXPECT_KNOWN_ISSUE("H21", held < directory.groups_size() / 2);
}

TEST_F(OverfullZone, TheLastServerOfAZoneThatIsMoreThanFullIsGivenNoMoreThanItsMemoryAllows) {
  auto servers = make_servers(45, 1, 2);
  for (int place = 0; place < 4; place++) servers[place].set_zone("small");
  give_the_least_memory(servers);
  start(servers);
  settings.groups_per_server = 1;
  copy_time = 1s;
  for (int place = 1; place < 4; place++) {
    stop(server_id(servers[place].address()));
    run_for(2min);
  }
  const int held = Shares(directory).replicas.at(server_id(servers[0].address()));
  EXPECT_LT(held, directory.groups_size() / 2);
}

// Twenty-four servers in three zones, each with memory for three times its share and no more.
class LittleMemory : public PlannerTest {
 protected:
  void SetUp() override {
    const auto servers = make_servers(24, 1, 3);
    give_the_least_memory(servers);
    start(servers);
    for (const auto& server : servers) {
      if (server.zone() == "z0") zone.push_back(server_id(server.address()));
    }
  }
  int most_held() const { return range_of(Shares(directory).replicas).second; }
  int held_by(PeerId server) const { return Shares(directory).replicas[server]; }

  std::vector<PeerId> zone;
};

TEST_F(LittleMemory, LimitsTheLastServerOfAZoneThatDiesInTurnUntilItHasMore) {
  for (const PeerId server : zone | std::views::drop(1)) {
    stop(server);
    run_for(3min);
  }
  EXPECT_EQ(most_held(), kLeastCapacity);

  for (auto server : make_servers(2, 1, 1)) {
    server.set_address("new " + server.address());
    server.set_machine("new " + server.machine());
    give_the_least_memory({server});
    run(server);
  }
  run_until([&] {
    return std::ranges::none_of(zone | std::views::drop(1),
                                [&](PeerId server) { return holds_anything(server); });
  });
  EXPECT_LE(most_held(), kLeastCapacity);
}

TEST_F(LittleMemory, RefusesTheDrainsAfterWhichARepairWouldExceedIt) {
  for (const PeerId server : zone | std::views::drop(1)) {
    drain(server);
    run_for(3min);
    EXPECT_EQ(drain(server), holds_anything(server) ? pb::Verdict::REFUSED : pb::Verdict::DONE);
  }
  EXPECT_EQ(std::ranges::count_if(zone, [&](PeerId server) { return holds_anything(server); }), 4);
  EXPECT_LE(most_held(), kLeastCapacity);
}

TEST_F(LittleMemory, LimitsWhatANewServerTakesFromOneThatHasMore) {
  capacities[zone[0]] = capacities[zone[1]] = 1000;
  std::optional<pb::Directory::Server> small;
  for (const PeerId server : zone | std::views::drop(1) | std::views::reverse) {
    const pb::Directory::Server stopped = stop(server);
    if (!small) small = stopped;
    run_for(3min);
  }
  ASSERT_EQ(held_by(zone[0]), directory.groups_size() - 1);
  run(*small);
  settle();
  EXPECT_EQ(held_by(zone.back()), kLeastCapacity);
}

TEST_F(PlannerTest, TheSurvivorsOfAZoneThatIsMostlyLostGetNoMoreThanThreeTimesTheMean) {
  auto servers = make_servers(45, 1, 2);
  for (int place = 0; place < 4; place++) servers[place].set_zone("small");
  start(servers);
  for (int place = 1; place < 4; place++) stop(server_id(servers[place].address()));
  run_for(5min);
  // It had that many, which is over three times the mean already.
  EXPECT_EQ(Shares(directory).replicas.at(server_id(servers[0].address())), 24);
}

// That server has had every group since the cluster was founded.
TEST_F(PlannerTest, ANewServerTakesThePlaceOfTheOnlyOneOfItsZone) {
  auto servers = make_servers(14, 1, 2);
  servers[0].set_zone("small");
  servers[13].set_zone("small");
  start({servers.begin(), servers.end() - 1});
  const PeerId dead = server_id(servers[0].address());
  stop(dead);
  run(servers[13]);
  run_until([&] { return !holds_anything(dead); });
}

TEST_F(PlannerTest, GivesNewServersTheirShare) {
  const auto servers = make_servers(14);
  start({servers.begin(), servers.begin() + 9});
  for (size_t count = 10; count <= servers.size(); count++) {
    const int before = copies;
    run(servers[count - 1]);
    settle();
    const Shares shares(directory);
    EXPECT_EQ(shares.replicas.size(), count);
    EXPECT_EQ(range_of(shares.replicas), std::pair(12, 12));
    EXPECT_GE(range_of(shares.leads).first, 3);
    EXPECT_LE(copies - before, 8);
  }
}

TEST_F(PlannerTest, DropsANewGroupThatCannotBeFounded) {
  const auto servers = make_servers(4);
  start({servers.begin(), servers.begin() + 3});
  run(servers[3]);
  step();
  stop(server_id(servers[3].address()));
  run_until([&] { return directory.groups_size() == 17; });
  run_until([&] { return directory.groups_size() == 13; });
  run(servers[3]);
  settle();
  EXPECT_EQ(find_group(directory, GroupId{13}), nullptr);
  EXPECT_EQ(directory.groups_size(), 17);
}

TEST_F(PlannerTest, SeparatesServersThatTurnOutToShareAMachine) {
  start(make_servers(6));
  up[server_at(0)].set_machine(directory.servers(1).machine());
  settle();
  EXPECT_GT(copies, 0);
  EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::machine));
}

TEST_F(PlannerTest, DrainsAServerAndForgetsItOnceItHasStopped) {
  start(make_servers(4));
  const PeerId drained = server_at(0);
  EXPECT_EQ(planner->requests().drain("nowhere:1", directory).kind(), pb::Verdict::REFUSED);
  EXPECT_EQ(drain(drained), pb::Verdict::PENDING);
  EXPECT_EQ(drain(server_at(1)), pb::Verdict::PENDING);
  step();
  EXPECT_EQ(drain(drained), pb::Verdict::DONE);
  EXPECT_EQ(drain(server_at(1)), pb::Verdict::REFUSED);
  run_until([&] { return !holds_anything(drained); });
  run_for(2min);
  EXPECT_FALSE(holds_anything(drained));
  EXPECT_EQ(range_of(Shares(directory).leads), std::pair(4, 4));
  stop(drained);
  EXPECT_LT(run_until([&] { return find_server(directory, drained) == nullptr; }), 1min);
}

TEST_F(PlannerTest, RemembersADrainThroughARestartHoweverQuickItsRepairs) {
  settings.repair_after = 1s;
  start(make_servers(4));
  const PeerId drained = server_at(0);
  drain(drained);
  run_until([&] { return !holds_anything(drained); });
  const pb::Directory::Server stopped = stop(drained);
  run_for(10s);
  run(stopped);
  run_for(1min);
  EXPECT_FALSE(holds_anything(drained));
}

TEST_F(PlannerTest, ForgetsALongDeadServer) {
  settings.forget_after = 3min;
  start(make_servers(4));
  stop(server_at(0));
  EXPECT_GE(run_until([&] { return directory.servers_size() == 3; }), 3min - 1s);
}

TEST_F(PlannerTest, SpreadsOneFullGroupWithoutMovingAnythingTwice) {
  start(make_servers(12));
  for (const size_t reports_behind : {0, 1, 3}) {
    lag = reports_behind;
    pages_moved = 0;
    groups[1].pages += 150'000;
    run_for(4min);
    RecordProperty(fmt::format("pages_moved_at_lag_{}", lag), static_cast<int>(pages_moved));
    EXPECT_LT(imbalance(), 1.1);
    EXPECT_LT(pages_moved, 150'000 * 1.05);
    pages_moved = 0;
    run_for(1min);
    EXPECT_EQ(pages_moved, 0);
  }
}

// As after a rescue, while it waits its turn for a second copy.
TEST(Planner, SendsNoKeysToAGroupWithOneVoter) {
  const Settings settings;
  Random random(1);
  Instant now{};
  Planner planner(settings, random, now);
  pb::Directory directory = found_cluster(1, make_servers(3), 1);
  for (pb::Directory::Group& group : *directory.mutable_groups()) group.set_founded(true);
  constexpr uint32_t kLone = 2;
  std::set<uint32_t> targets;
  for (; now < Instant(5s); now += settings.report_period) {
    for (const pb::Directory::Group& group : directory.groups()) {
      pb::Report report;
      *report.mutable_server() = *find_server(directory, PeerId{group.members(0)});
      pb::ReplicaReport& led = *report.add_groups();
      led.set_group(group.id());
      led.set_pages(group.id() == kLone ? 0 : group.id() * 1000);
      *led.mutable_voters() = group.members();
      if (group.id() == kLone) led.mutable_voters()->Truncate(1);
      const pb::PlannerAdvice advice = planner.hear(report, directory, now);
      targets.insert(advice.light_groups().begin(), advice.light_groups().end());
      for (const auto& order : advice.orders()) targets.insert(order.to_group());
      for (const auto& offer : advice.offers())
        targets.insert(offer.groups().begin(), offer.groups().end());
    }
    planner.plan(directory, now);
  }
  EXPECT_EQ(targets, std::set<uint32_t>({1, 3}));
}

TEST_F(PlannerTest, LeavesSmallDifferencesAlone) {
  start(make_servers(3));
  groups[1].pages = 30;
  run_for(10s);
  EXPECT_EQ(pages_moved, 0);
  groups[1].pages = 200;
  run_for(30s);
  EXPECT_LE(groups[1].pages, 16 + 1 + settings.slack_pages);
}

TEST_F(PlannerTest, OffersTheLightestGroupsAtRandom) {
  settings.slack_pages = 1000;
  start(make_servers(12));
  for (uint32_t id = 1; id <= 48; id++) groups[id].pages = id * 2;
  run_for(1s);
  std::set<uint32_t> offered;
  for (int round = 0; round < 50; round++) {
    step();
    offered.insert(planner_advice.light_groups().begin(), planner_advice.light_groups().end());
  }
  EXPECT_EQ(planner_advice.mean_pages(), 49);
  EXPECT_EQ(offered, std::set<uint32_t>({1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}));
}

TEST_F(PlannerTest, RepairsAThousandServers) {
  start(make_servers(1000, 2, 5));
  const PeerId lost = server_at(500);
  stop(lost);
  EXPECT_LT(run_until([&] { return !holds_anything(lost); }), 2min);
  EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::zone));
}

}  // namespace
}  // namespace roamtree::balance

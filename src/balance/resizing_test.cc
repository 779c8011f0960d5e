// The planner on a cluster that grows and shrinks, loses a zone for a while, or has unequal disks.
#include "balance/planner_testing.h"

namespace roamtree::balance {
namespace {

class Resizing : public PlannerTest {
 protected:
  static PeerId id_of(const pb::Directory::Server& server) { return server_id(server.address()); }
  void fill_groups(uint64_t pages) {
    for (auto& [id, group] : groups) group.pages = GroupId{id} == kTopGroup ? 0 : pages;
  }
  uint64_t total_pages() const {
    uint64_t total = 0;
    for (const auto& [id, group] : groups) total += group.pages;
    return total;
  }
  void await_drain(PeerId server) {
    run_until([&] { return drain(server) == pb::Verdict::DONE && !holds_anything(server); });
  }

  const std::vector<pb::Directory::Server> servers = make_servers(30, 1, 3);
};

TEST_F(Resizing, AClusterThatHasGrownAndShrunkIsAsItWas) {
  start({servers.begin(), servers.begin() + 6});
  fill_groups(4000);
  const std::span added(servers.begin() + 6, 18);
  for (int round = 0; round < 3; round++) {
    for (const auto& server : added) run(server);
    run_for(1min);
    ASSERT_EQ(directory.groups_size(), 97);
    copies = 0;
    for (const auto& server : added) EXPECT_EQ(drain(id_of(server)), pb::Verdict::PENDING);
    for (const auto& server : added) await_drain(id_of(server));
    for (const auto& server : added) stop(id_of(server));
    settle(settings.repair_after);
    EXPECT_EQ(copies, 0);
    EXPECT_EQ(directory.groups_size(), 25);
    EXPECT_EQ(Shares(directory).sets.size(), 2);
    EXPECT_EQ(total_pages(), 24 * 4000);
    EXPECT_LT(imbalance(), 1.1);
  }
}

TEST_F(Resizing, ReplicaSetsBecomeFewAgainWhicheverServersGo) {
  start(servers);
  // Every team loses a server, and two lose two.
  for (const int place : {0, 4, 8, 9, 13, 17, 18, 22, 26, 27, 1, 5}) await_drain(server_at(place));
  RecordProperty("sets_after_drains", static_cast<int>(Shares(directory).sets.size()));
  RecordProperty("copies_for_drains", std::exchange(copies, 0));
  settle(settings.repair_after);
  RecordProperty("copies_for_sets", copies);
  EXPECT_EQ(Shares(directory).sets.size(), 6);
  EXPECT_EQ(range_of(Shares(directory).replicas), std::pair(12, 12));
  EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::zone));
}

TEST_F(Resizing, ADrainEndsThoughItsGroupsCannotBeEmptied) {
  start({servers.begin(), servers.begin() + 6});
  fill_groups(100);
  slice_pages = 0;
  await_drain(server_at(0));
  EXPECT_EQ(directory.groups_size(), 25);
  slice_pages = 64;
  run_until([&] { return directory.groups_size() == 21; });
  EXPECT_EQ(total_pages(), 24 * 100);
}

TEST_F(Resizing, ADrainDoesNotWaitForEmptyGroupsThatAreKeptForWatchers) {
  start({servers.begin(), servers.begin() + 6});
  fill_groups(100);
  is_watched = true;
  copy_time = 200ms;
  const Instant began = now;
  await_drain(server_at(0));
  EXPECT_LT(now - began, settings.repair_after / 2);
}

// Writes to a group look like the progress of an order to fill it.
TEST_F(Resizing, OrdersToFillRetiringGroupsDoNotHoldUpADrain) {
  start({servers.begin(), servers.begin() + 6});
  const Members leavers = members_of(directory.groups(0));
  for (const auto& listed : directory.groups() | std::views::drop(1)) {
    groups[listed.id()].pages = names(listed, leavers[0]) ? 100 : 4000;
  }
  slice_pages = 0;
  run_for(2s);
  for (const PeerId server : leavers) drain(server);
  step();
  slice_pages = 512;
  const Duration took = run_until([&] {
    for (auto& [id, group] : groups) group.pages += group.pages != 0 ? 1 : 0;
    return directory.groups_size() == 13;
  });
  EXPECT_LT(took, 10s);
}

TEST_F(Resizing, ADrainMustLeaveDiskForARepair) {
  start({servers.begin(), servers.begin() + 9});
  fill_groups(1000);
  // Two servers of a zone could hold its 36,000 pages, and one could not.
  for (const auto& server : servers) disk_pages[id_of(server)] = 30'000;
  run_for(1s);
  const pb::Verdict verdict = planner->requests().drain(servers[0].address(), directory);
  EXPECT_EQ(verdict.kind(), pb::Verdict::REFUSED);
  EXPECT_NE(verdict.reason().find("no room to repair"), std::string::npos);
  fill_groups(500);
  await_drain(id_of(servers[0]));
}

TEST_F(Resizing, AZoneThatReturnsAServerAtATimeIsNotCopied) {
  start({servers.begin(), servers.begin() + 18});
  for (int place = 15; place >= 0; place -= 3) {
    stop(id_of(servers[place]));
    run_for(2s);
  }
  run_for(2min);
  for (int place = 0; place < 18; place += 3) {
    run(servers[place]);
    run_for(5s);
    planner.emplace(settings, random, now);
    run_for(15s);
  }
  EXPECT_EQ(copies, 0);
}

TEST_F(Resizing, ANeighbourThatKeepsRestartingDoesNotPutOffARepair) {
  start({servers.begin(), servers.begin() + 18});
  stop(id_of(servers[0]));
  for (int restart = 0; restart < 8; restart++) {
    stop(id_of(servers[3]));
    run_for(8s);
    run(servers[3]);
    run_for(1s);
  }
  // One copy may have gone to the restarting server.
  EXPECT_GE(copies, 11);
}

TEST_F(Resizing, DataGoesWhereThereIsRoomAndComesBackOnceItFits) {
  start({servers.begin(), servers.begin() + 6});
  // Each replica set has a small disk.
  for (int place = 0; place < 6; place++)
    disk_pages[server_at(place)] = place % 2 == 0 ? 100'000 : 500'000;
  for (uint64_t pages = 1000; pages <= 20'000; pages += 1000) {
    fill_groups(pages);
    run_for(20s);
    for (const auto& [server, size] : disk_pages) ASSERT_LT(pages_on(server), size) << pages;
  }
  settle(settings.repair_after);
  RecordProperty("copies", copies);
  fill_groups(1000);
  run_for(3min);
  EXPECT_EQ(range_of(Shares(directory).replicas), std::pair(12, 12));
}

TEST_F(Resizing, NothingMovesAmongDisksThatAreEquallyFull) {
  start({servers.begin(), servers.begin() + 9});
  for (const auto& server : servers) disk_pages[id_of(server)] = 100'000;
  for (uint64_t pages = 1000; pages <= 9000; pages += 500) {
    fill_groups(pages);
    run_for(10s);
  }
  EXPECT_EQ(copies, 0);
}

}  // namespace
}  // namespace roamtree::balance

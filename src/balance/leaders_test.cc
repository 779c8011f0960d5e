#include "balance/leaders.h"

#include <gtest/gtest.h>

#include <ranges>

#include "balance/testing.h"
#include "base/serialize.h"

namespace roamtree::balance {
namespace {

bool any_group(const pb::Directory::Group& /*group*/) { return true; }

// How many of each machine's servers lead or relay.
std::map<std::string, int> busy_servers_by_machine(const pb::Directory& directory) {
  std::map<std::string, int> busy;
  for (const auto& [server, leads] : Shares(directory).leads) {
    if (leads > 0 || std::ranges::count(directory.topology().relays(), raw(server)) > 0) {
      busy[find_server(directory, server)->machine()]++;
    }
  }
  return busy;
}

TEST(Leaders, AreGatheredOnOneServerOfEachSetAndSpreadAgain) {
  pb::Directory directory = found_cluster(1, make_servers(120, 2, 3), 4);
  directory.mutable_topology()->set_gather_leaders(true);
  directory.mutable_topology()->add_relays(directory.groups(1).members(0));
  choose_leaders(directory, any_group);
  for (const auto& [server, leads] : Shares(directory).leads) EXPECT_EQ(leads % 12, 0);
  const std::map<std::string, int> busy = busy_servers_by_machine(directory);
  EXPECT_EQ(busy.size(), 41);
  for (const auto& [machine, servers] : busy) EXPECT_EQ(servers, 1) << machine;

  directory.clear_topology();
  choose_leaders(directory, any_group);
  EXPECT_EQ(range_of(Shares(directory).leads), std::pair(4, 4));
}

TEST(Leaders, LeaveARelayUnlessAllMembersAreRelays) {
  pb::Directory directory = found_cluster(1, make_servers(3), 4);
  const Members members = members_of(directory.groups(1));
  directory.mutable_topology()->add_relays(raw(members[0]));
  choose_leaders(directory, any_group);
  EXPECT_EQ(Shares(directory).leads.at(members[0]), 0);
  EXPECT_EQ(Shares(directory).leads.at(members[1]), 6);
  for (const pb::Directory::Group& group : directory.groups() | std::views::drop(1))
    EXPECT_EQ(members_of(group).back(), members[0]) << "it is the last resort of a slow leader";

  directory.mutable_topology()->add_relays(raw(members[1]));
  directory.mutable_topology()->add_relays(raw(members[2]));
  choose_leaders(directory, any_group);
  EXPECT_EQ(range_of(Shares(directory).leads), std::pair(4, 4));
}

TEST(Leaders, LeaveAMachineThatLosesMuchOfItsTimeAndDoNotHurryBack) {
  pb::Directory directory = found_cluster(1, make_servers(3), 4);
  directory.mutable_topology()->set_gather_leaders(true);
  choose_leaders(directory, any_group);
  const Members members = members_of(directory.groups(1));
  choose_leaders(directory, any_group, {{members[0], 0.1F}});
  EXPECT_EQ(Shares(directory).leads.at(members[0]), 12);
  choose_leaders(directory, any_group, {{members[0], 0.3F}, {members[1], 0.1F}});
  EXPECT_EQ(Shares(directory).leads.at(members[2]), 12);
  choose_leaders(directory, any_group);
  EXPECT_EQ(Shares(directory).leads.at(members[2]), 12);
}

TEST(Leaders, LeaveAStarvedMachineEvenForOneThatHasARelay) {
  pb::Directory directory = found_cluster(1, make_servers(6, 2, 3), 4);
  const Members members = members_of(directory.groups(1));
  directory.mutable_topology()->set_gather_leaders(true);
  for (const PeerId server : members_of(directory.groups(directory.groups_size() - 1))) {
    ASSERT_EQ(std::ranges::count(members, server), 0);
    directory.mutable_topology()->add_relays(raw(server));
  }
  choose_leaders(directory, any_group);
  const PeerId leader = members_of(directory.groups(1)).front();
  choose_leaders(directory, any_group, {{leader, 0.4F}});
  EXPECT_EQ(Shares(directory).leads.at(leader), 0);
}

TEST(Leaders, ThatAreSpreadLeaveOnlyAStarvedMachine) {
  pb::Directory directory = found_cluster(1, make_servers(3), 4);
  const Members members = members_of(directory.groups(1));
  choose_leaders(directory, any_group, {{members[0], 0.25F}});
  EXPECT_EQ(range_of(Shares(directory).leads), std::pair(4, 4));
  choose_leaders(directory, any_group, {{members[0], 0.4F}});
  EXPECT_EQ(Shares(directory).leads.at(members[0]), 0);
  EXPECT_EQ(Shares(directory).leads.at(members[1]), 6);
  choose_leaders(directory, any_group,
                 {{members[0], 0.4F}, {members[1], 0.4F}, {members[2], 0.5F}});
  EXPECT_EQ(range_of(Shares(directory).leads), std::pair(4, 4));
}

TEST(Leaders, ThatFledToASharedMachineLeaveItAgain) {
  pb::Directory directory = found_cluster(1, make_servers(120, 2, 3), 4);
  directory.mutable_topology()->set_gather_leaders(true);
  StolenShares stolen;
  for (const pb::Directory::Server& server : directory.servers()) {
    stolen[server_id(server.address())] = server.zone() == directory.servers(0).zone() ? 0 : 0.6F;
  }
  choose_leaders(directory, any_group, stolen);
  EXPECT_EQ(busy_servers_by_machine(directory).size(), 20);
  for (auto& [server, share] : stolen) share /= 10;
  choose_leaders(directory, any_group, stolen);
  EXPECT_EQ(busy_servers_by_machine(directory).size(), 40);
}

TEST(Leaders, SettleAtOnceAtEverySize) {
  for (int count = 3; count <= 40; count++) {
    pb::Directory directory = found_cluster(1, make_servers(count, count < 9 ? 1 : 2), 4);
    directory.mutable_topology()->set_gather_leaders(true);
    choose_leaders(directory, any_group);
    EXPECT_LE(std::ssize(busy_servers_by_machine(directory)), count / 3 + 2) << count;
    const std::string first = serialize(directory);
    choose_leaders(directory, any_group);
    EXPECT_EQ(serialize(directory), first) << count;
  }
}

TEST(Leaders, StayInGroupsThatMayNotChange) {
  pb::Directory directory = found_cluster(1, make_servers(6), 4);
  directory.mutable_topology()->set_gather_leaders(true);
  const std::string before = serialize(directory);
  choose_leaders(directory, [](const pb::Directory::Group&) { return false; });
  EXPECT_EQ(serialize(directory), before);
}

}  // namespace
}  // namespace roamtree::balance

#include "balance/layout.h"

#include <gtest/gtest.h>

#include "balance/testing.h"

namespace roamtree::balance {
namespace {

TEST(FoundCluster, IsEvenAndApartAtEverySize) {
  for (int count = 3; count <= 50; count++) {
    SCOPED_TRACE(count);
    const pb::Directory directory = found_cluster(1, make_servers(count), 4);
    ASSERT_TRUE(is_well_formed(directory));
    EXPECT_EQ(directory.groups_size(), 4 * count + 1);
    EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::machine));
    const Shares shares(directory);
    EXPECT_EQ(range_of(shares.replicas), std::pair(12, 12));
    EXPECT_GE(range_of(shares.leads).first, 3);
    EXPECT_LE(range_of(shares.leads).second, 5);
    EXPECT_LE(shares.most_peers(), count % 3 == 0 ? 2 : 6);
    for (const auto& group : directory.groups()) {
      EXPECT_FALSE(group.founded());
      EXPECT_TRUE(group.leaving().empty());
    }
  }
}

TEST(FoundCluster, MakesTeamsOfThreeWhenItCan) {
  for (const auto& servers : {make_servers(12), make_servers(12, 3), make_servers(12, 4),
                              make_servers(120, 2), make_servers(120, 2, 3), make_servers(999)}) {
    const pb::Directory directory = found_cluster(1, servers, 4);
    const Shares shares(directory);
    EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::machine));
    EXPECT_EQ(shares.most_peers(), 2);
    EXPECT_EQ(range_of(shares.leads), std::pair(4, 4));
  }
}

TEST(FoundCluster, KeepsZonesApartEvenWhenTheyAreUnequal) {
  auto servers = make_servers(11, 1, 2);
  servers[0].set_zone("small");
  const pb::Directory directory = found_cluster(1, servers, 4);
  EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::zone));
  Shares shares(directory);
  EXPECT_EQ(shares.replicas.extract(server_id(servers[0].address())).mapped(), 24);
  EXPECT_EQ(range_of(shares.replicas), std::pair(4, 5));
}

TEST(FoundCluster, GivesNoServerOverTwiceItsShare) {
  for (int small = 1; small <= 20; small++) {
    auto servers = make_servers(120, 1, 2);
    for (int place = 0; place < small; place++) servers[place].set_zone("small");
    const pb::Directory directory = found_cluster(1, servers, 4);
    EXPECT_TRUE(is_well_formed(directory));
    EXPECT_TRUE(are_apart(directory, &pb::Directory::Server::zone));
    EXPECT_EQ(directory.groups_size() - 1, std::min(24 * small, 480));
    EXPECT_LE(range_of(Shares(directory).replicas).second, 24);
  }
}

TEST(FoundCluster, DoesWithoutZonesThatCannotBeKeptApart) {
  EXPECT_TRUE(is_well_formed(found_cluster(1, make_servers(6, 1, 2), 4)));

  // Any way of naming zones on three machines must still give a cluster.
  for (int naming = 0; naming < 4 * 4 * 4 * 4 * 4; naming++) {
    auto servers = make_servers(5, 2);
    int digits = naming;
    for (auto& server : servers) {
      server.set_zone(std::string(digits % 4, 'z'));
      digits /= 4;
    }
    const pb::Directory directory = found_cluster(1, servers, 4);
    ASSERT_TRUE(is_well_formed(directory)) << naming;
    ASSERT_NE(find_group(directory, kFirstGroup), nullptr);
    ASSERT_TRUE(are_apart(directory, &pb::Directory::Server::machine));
  }
}

TEST(IsWellFormed, RefusesWhatWouldMisleadThePlanner) {
  const auto survives = [](auto spoil) {
    pb::Directory directory = found_cluster(1, make_servers(3), 1);
    spoil(directory, *directory.mutable_groups(1));
    return is_well_formed(directory);
  };
  EXPECT_TRUE(survives([](auto&, auto&) {}));
  EXPECT_FALSE(survives([](auto& directory, auto&) { directory.set_cluster(0); }));
  EXPECT_FALSE(survives([](auto& directory, auto&) { directory.clear_groups(); }));
  EXPECT_FALSE(survives([](auto& directory, auto&) { directory.set_last_group(1); }));
  EXPECT_FALSE(survives([](auto&, auto& group) { group.clear_members(); }));
  EXPECT_FALSE(survives([](auto&, auto& group) { group.set_members(0, group.members(1)); }));
  EXPECT_FALSE(survives([](auto&, auto& group) { group.add_leaving(7); }));
  EXPECT_FALSE(survives([](auto&, auto& group) { group.set_id(2); }));
}

}  // namespace
}  // namespace roamtree::balance

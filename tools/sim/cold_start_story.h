// What the stories about starts from disks of different ages share.
#pragma once

#include "sim/damage_story.h"

namespace roamtree::sim {

using Servers = std::vector<SimulatedServer*>;

// The first group's servers are `own`, and it shares none with the group `far`.
class ColdStart : public testing::Test, public Site {
 protected:
  ColdStart() : Site(settings()) {
    fill(50);
    own = members_of(kFirstGroup);
    for (const GroupId group : cluster.data_groups()) {
      const Servers members = members_of(group);
      const auto shared = std::ranges::count_if(
          members, [&](SimulatedServer* server) { return std::ranges::count(own, server) != 0; });
      if (shared == 0) far = group;
      if (shared == 3 && group != kFirstGroup) near = group;
    }
    others = members_of(far);
  }

  static ClusterSettings settings() {
    ClusterSettings settings = settings_for(/*seed=*/1, /*checkpoint_age=*/500ms);
    settings.servers = 6;
    settings.server.home.tidy_interval = 1h;
    return settings;
  }
  Servers members_of(GroupId group) {
    Servers members;
    for (const PeerId id : balance::members_of(cluster.listing_of(group))) {
      members.push_back(&cluster.server(id));
    }
    return members;
  }
  static void cut_power(const Servers& some) {
    for (SimulatedServer* server : some) server->cut_power();
  }
  static void start(const Servers& some) {
    for (SimulatedServer* server : some) server->start();
  }
  void back_up() {
    for (SimulatedServer* server : own) backups.push_back(server->drive);
  }
  void restore() {
    cut_power(own);
    for (size_t i = 0; i < own.size(); i++) own[i]->drive = backups[i];
  }
  void move_and_sell(std::initializer_list<GroupId> way) {
    for (const GroupId target : way) {
      ASSERT_EQ(cluster.move(slice, target), "");
      cluster.wait(1s);
    }
    put("k020-seat", "alice");
  }
  // Bob's routes are from before any move.
  void expect_no_second_sale() {
    EXPECT_FALSE(bob.insert("k020-seat", "bob").ok());
    EXPECT_NE(bob.get("k020-seat").outcome, Outcome::kNo);
  }
  void expect_a_rescue_to_mend_it() {
    cluster.wait(5s);
    expect_no_second_sale();
    EXPECT_THAT(cluster.status().notes,
                testing::Contains(testing::HasSubstr("Some disks are older than others")));
    const admin::AdminResult rescued = cluster.rescue({{}, /*accept_data_loss=*/true});
    ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
    expect_every_row();
  }
  bool is_served() { return bob.get("k000").ok(); }

  const KeyRange slice{"k020", "k021"};
  SimulatedClient& bob = cluster.add_client();
  Servers own;
  Servers others;
  GroupId far = kTopGroup;
  // Another group on the same servers as the first.
  GroupId near = kTopGroup;
  std::vector<store::Drive> backups;
};

}  // namespace roamtree::sim

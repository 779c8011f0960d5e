// Exact schedules that would break a promise if the design were read carelessly. Each story also
// ends with the history checked, the cluster healthy and the tree verified.
#pragma once

#include <gtest/gtest.h>

#include "sim/testing.h"

namespace roamtree::sim {

class Story : public testing::TestWithParam<Policy> {
 protected:
  void SetUp() override { found(cluster); }

  void TearDown() override {
    cluster.heal();
    expect_all_to_be_well(cluster);
  }

  // A group that does not own `key`, and is led by some other server than its home.
  GroupId group_away_from(const std::string& key) {
    const SimulatedServer& home = cluster.home_of(key);
    for (const GroupId group : cluster.data_groups()) {
      if (&cluster.leader_of(group) != &home) return group;
    }
    ADD_FAILURE() << "One server leads every group.";
    return kFirstGroup;
  }

  Cluster cluster{{.servers = 3}};
  SimulatedClient& alice = cluster.add_client(GetParam());
  SimulatedClient& bob = cluster.add_client(GetParam());
};

}  // namespace roamtree::sim

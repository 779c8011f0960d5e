#include "balance/shared_leads.h"

#include <gtest/gtest.h>

#include "balance/testing.h"
#include "base/serialize.h"

namespace roamtree::balance {
namespace {

// One replica set of twelve groups, whose third member is a relay.
class SharedLeadsTest : public testing::Test {
 protected:
  SharedLeadsTest() {
    directory.mutable_topology()->set_gather_leaders(true);
    directory.mutable_topology()->add_relays(directory.groups(1).members(2));
    choose_leaders(directory, [](const auto&) { return true; });
    const Members members = members_of(directory.groups(1));
    leader = members[0];
    follower = members[1];
    relay = members[2];
  }

  // Leading costs a third of a server's time, and all groups together cost `work` more. Returns the
  // number of changes.
  int run_for(Duration length, float work) {
    int changes = 0;
    for (const Instant end = now + length; now < end; now += 240ms) {
      absl::btree_map<PeerId, LeadFigures> figures{{relay, {.busy = relay_busy}}};
      for (const PeerId server : {leader, follower}) {
        const float own = work * static_cast<float>(leads_of(server)) / 12;
        figures[server] = {.busy = std::min(own > 0 ? 0.33F + own : 0.25F, 1.0F)};
      }
      figures[follower].stolen = stolen_from_follower;
      const std::string before = serialize(directory);
      shared_leads.note(figures, now);
      const std::set<GroupId> held =
          shared_leads.share(directory, [](const auto&) { return true; });
      choose_leaders(directory,
                     [&](const auto& group) { return !held.contains(GroupId{group.id()}); },
                     {{follower, stolen_from_follower}});
      changes += serialize(directory) != before ? 1 : 0;
    }
    return changes;
  }

  int leads_of(PeerId server) const { return Shares(directory).leads.at(server); }

  pb::Directory directory = found_cluster(1, make_servers(3), 4);
  SharedLeads shared_leads;
  Instant now{1h};
  PeerId leader;
  PeerId follower;
  PeerId relay;
  float relay_busy = 0.6F;
  float stolen_from_follower = 0;
};

TEST_F(SharedLeadsTest, AFullLeaderGivesHalfAwayOnceAndTheyAreGatheredWhenItHasCooled) {
  EXPECT_EQ(run_for(10s, 0.5F), 0);
  EXPECT_EQ(run_for(30s, 0.7F), 1);
  EXPECT_EQ(leads_of(leader), 6);
  EXPECT_EQ(leads_of(follower), 6);
  EXPECT_EQ(run_for(30s, 0.45F), 0);
  EXPECT_EQ(run_for(10s, 0.15F), 1);
  EXPECT_EQ(std::max(leads_of(leader), leads_of(follower)), 12);
}

TEST_F(SharedLeadsTest, AnOpeningIsNoReason) {
  run_for(10s, 0.3F);
  EXPECT_EQ(run_for(900ms, 3), 0);
}

TEST_F(SharedLeadsTest, NothingIsSharedWhileTheRelaysAreAsFull) {
  relay_busy = 0.9F;
  EXPECT_EQ(run_for(10s, 0.6F), 0);
}

TEST_F(SharedLeadsTest, AStarvedMemberLosesItsShareAndGetsNoOther) {
  run_for(10s, 0.7F);
  stolen_from_follower = 0.5F;
  EXPECT_EQ(run_for(20s, 0.7F), 1);
  EXPECT_EQ(leads_of(leader), 12);
}

TEST_F(SharedLeadsTest, ANewPlannerKeepsASetShared) {
  run_for(10s, 0.7F);
  shared_leads = {};
  EXPECT_EQ(run_for(10s, 0.7F), 0);
  EXPECT_EQ(leads_of(follower), 6);
}

TEST_F(SharedLeadsTest, LeadersThatAnOperatorHasGatheredStaySo) {
  directory.mutable_topology()->mutable_setting()->set_gather_leaders(true);
  EXPECT_EQ(run_for(10s, 0.7F), 0);
}

}  // namespace
}  // namespace roamtree::balance

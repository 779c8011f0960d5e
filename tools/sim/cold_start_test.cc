// After a cold start a group checks that its keys are still its own before it serves them
// (home/move/history_check.h). That must catch every forgotten move, and wait for little.
#include "base/known_issue.h"
#include "sim/damage_story.h"

namespace roamtree::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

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
    EXPECT_THAT(cluster.status().notes, Contains(HasSubstr("Some disks are older than others")));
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

TEST_F(ColdStart, ARestoredSourceWaitsForATargetThatIsDown) {
  ASSERT_TRUE(is_served());
  back_up();
  move_and_sell({far});
  cut_power(others);
  restore();
  start(own);
  expect_no_second_sale();
  start(others);
  expect_a_rescue_to_mend_it();
}

TEST_F(ColdStart, ARestartWithTokensDoesNotEndThatWait) {
  back_up();
  move_and_sell({far});
  cut_power(others);
  restore();
  start(own);
  cluster.wait(3s);
  for (SimulatedServer* server : own) server->kill();
  start(own);
  expect_no_second_sale();
}

TEST_F(ColdStart, KeysThatMovedOnFromATargetThatWasRestoredTooAreNotSoldAgain) {
  back_up();
  move_and_sell({near, far});
  restore();
  start(own);
  expect_no_second_sale();
  expect_a_rescue_to_mend_it();
}

// Every key then has one owner, and only group 0 remembers the move.
TEST_F(ColdStart, ARouteOfAMoveThatBothEndsHaveForgottenIsMendedByARescue) {
  back_up();
  ASSERT_EQ(cluster.move(slice, near), "");
  cluster.wait(2s);
  for (size_t i = 0; i < own.size(); i++) {
    const auto& stores = own[i]->drive.stores;
    if (stores.contains(kTopGroup)) backups[i].stores[kTopGroup] = stores.at(kTopGroup);
  }
  restore();
  start(own);
  cluster.wait(3s);
  SimulatedClient& carol = cluster.add_client(Policy::kFetch);
  const auto fail_to_read = [&] {
    for (const Instant end = cluster.now() + 4s; cluster.now() < end;) {
      ASSERT_EQ(carol.get("k020").outcome, Outcome::kRefused);
    }
  };
  fail_to_read();
  EXPECT_THAT(cluster.rescue({}).message, HasSubstr("Some routes lead to a group"));
  fail_to_read();
  ASSERT_EQ(cluster.rescue({{}, /*accept_data_loss=*/true}).outcome, Outcome::kDone);
  expect_every_row();
}

// The target has no leader, and one of the two members that are left never got the slice.
TEST_F(ColdStart, AMoveThatOneReplicaHoldsOnlyInItsLogIsFound) {
  for (SimulatedServer* server : others) {
    server->kill();
    server->settings.replica.checkpoint_age = 1h;
    server->start();
  }
  ASSERT_EQ(cluster.wait_until_healthy(), "");
  back_up();
  SimulatedServer* leader = &cluster.leader_of(far);
  std::erase(others, leader);
  others[0]->cut_power();
  move_and_sell({far});
  cut_power({leader, others[1]});
  restore();
  start(others);
  start(own);
  cluster.wait(5s);
  ASSERT_EQ(others[1]->status_of(far)->role, raft::Role::kRecovering);
  expect_no_second_sale();
  EXPECT_THAT(cluster.status().notes, Contains(HasSubstr("Some disks are older than others")));
}

TEST_F(ColdStart, OneDeadServerAndItsLeaderlessGroupsStopNoOther) {
  cut_power(own);
  cut_power(others);
  start(own);
  start({others[0], others[1]});
  const Instant began = cluster.now();
  EXPECT_TRUE(is_served());
  EXPECT_LT(cluster.now() - began, 3s);
}

// The five that run have the disks, and hear the messages, that they do in the story above.
TEST_F(ColdStart, KnownIssueAMoveThatOnlyADeadServerKnowsOfIsFound) {
  back_up();
  const store::Drive old_disks[] = {others[0]->drive, others[1]->drive};
  move_and_sell({far});
  cut_power(others);
  restore();
  for (const int member : {0, 1}) others[member]->drive = old_disks[member];
  start(own);
  start({others[0], others[1]});
  cluster.wait(5s);
  EXPECT_KNOWN_ISSUE("F10", !cluster.add_client().insert("k020-seat", "bob").ok());
}

TEST_F(ColdStart, TwoDeadServersOfAnotherGroupAreWaitedForAndNamed) {
  cut_power({others[0], others[1]});
  cut_power(own);
  start(own);
  EXPECT_FALSE(is_served());
  EXPECT_THAT(cluster.status().to_text(), HasSubstr("whether these keys had moved there"));
  const auto is_of_first_group = [](const pb::Outage& each) { return each.group() == 1; };
  const std::vector<pb::Outage> outages = cluster.status().outages;
  const auto outage = std::ranges::find_if(outages, is_of_first_group);
  ASSERT_NE(outage, outages.end());
  EXPECT_THAT(outage->remedy(), AllOf(HasSubstr(others[0]->address()), HasSubstr("--trust-disk"),
                                      Not(HasSubstr(others[2]->address()))));
  others[0]->start();
  EXPECT_TRUE(is_served());
}

TEST_F(ColdStart, TheOperatorsWordForOneDiskEndsThatWait) {
  cut_power({others[0], others[1]});
  cut_power(own);
  start({own[0], own[1]});
  own[2]->start_trusting_disk();
  EXPECT_TRUE(is_served());
}

TEST_F(ColdStart, SoDoesARescueOfTheOtherGroup) {
  cut_power({others[0], others[1]});
  cut_power(own);
  start(own);
  cluster.wait(3s);
  const admin::AdminResult rescued =
      cluster.rescue({{others[0]->address(), others[1]->address()}, /*accept_data_loss=*/true});
  ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
  EXPECT_TRUE(is_served());
}

TEST_F(ColdStart, IsNoneIfTheMembersRebootInTurn) {
  cut_power(others);
  for (SimulatedServer* server : own) {
    server->cut_power();
    server->start();
    cluster.wait(3s);
    EXPECT_TRUE(is_served());
  }
}

TEST_F(ColdStart, IsNoneIfOneMemberKeepsItsToken) {
  cut_power(others);
  cut_power({own[0], own[1]});
  own[2]->kill();
  start(own);
  EXPECT_TRUE(is_served());
}

TEST(ColdStartOfAFleet, TakesTwoQuestionsFromEachGroupToEachServerAndThenNone) {
  Cluster cluster({.servers = 24});
  found(cluster);
  ASSERT_TRUE(cluster.add_client().put("seat", "alice").ok());
  size_t questions = 0;
  cluster.intercept([&](const Message& message) {
    questions += message.control().history_question().branches().empty() ? 0 : 1;
    return false;
  });
  for (SimulatedServer& server : cluster.servers()) server.cut_power();
  for (SimulatedServer& server : cluster.servers()) server.start();
  EXPECT_EQ(cluster.add_client().get("seat").value, "alice");
  ASSERT_EQ(cluster.wait_until_healthy(), "");
  cluster.wait(5s);
  // Only the first group holds keys. Its leadership may return to another member, which asks once.
  EXPECT_GT(questions, 0);
  EXPECT_LE(questions, 3 * cluster.servers().size());
  questions = 0;
  cluster.wait(10s);
  EXPECT_EQ(questions, 0);
}

}  // namespace
}  // namespace roamtree::sim

// Stories of holds during an upgrade, while groups cannot log anchors yet.
#include <gtest/gtest.h>

#include "base/known_issue.h"
#include "sim/time_story.h"

namespace roamtree::sim {
namespace {

class TimeInAnUpgrade : public DoubtfulTime {
 protected:
  TimeInAnUpgrade() : DoubtfulTime(FeatureLevel{raw(kAnchoredTime) - 1}) {}

  void finish_the_upgrade() {
    for (SimulatedServer& server : cluster.servers()) {
      server.kill();
      server.settings.control_plane.feature_level = kNewestFeatureLevel;
      server.start();
      cluster.wait(5s);
    }
  }
};

TEST_F(TimeInAnUpgrade, AHoldTakenAfterACorrectionEndsOnTime) {
  cluster.skip_ahead(1h);
  ASSERT_TRUE(hold(kJumpWait + 5s).ok());
  expect_the_hold_to_end_on_time();
}

TEST_F(TimeInAnUpgrade, SoDoesOneTakenBetweenTheCorrectionsOfTwoClocks) {
  cluster.set_wall_error(follower(0).host(), 1h);
  cluster.wait(kJumpWait + 1s);
  Host& second = follower(1).host();
  cluster.world().fabric.set_lag(second, cluster.home_of("seat").host(), 40ms);
  cluster.set_wall_error(second, 1h);
  ASSERT_TRUE(hold(kJumpWait + 5s).ok());
  expect_the_hold_to_end_on_time();
}

TEST_F(TimeInAnUpgrade, SoDoesOneTakenWhileTheSecondCorrectedClockIsOutOfReach) {
  SimulatedServer& away = follower(1);
  cluster.isolate({&away.host()});
  for (SimulatedServer* server : {&follower(0), &away}) cluster.set_wall_error(server->host(), 1h);
  cluster.wait(1500ms);
  ASSERT_TRUE(hold(kJumpWait + 5s).ok());
  cluster.heal();
  expect_the_hold_to_end_on_time();
}

TEST_F(TimeInAnUpgrade, NoJumpEndsAHoldThoughProcessesRestartInIt) {
  for (const Duration jump : {Duration(2s), Duration(2h), Duration(-3h)}) {
    ASSERT_TRUE(hold(3 * kJumpWait).ok());
    cluster.skip_ahead(jump);
    cluster.wait(kJumpWait + 2s);
    EXPECT_TRUE(alice.put("other", "w").ok());
    for (const size_t number : {1, 2}) cluster.servers()[number].kill();
    for (const size_t number : {1, 2}) cluster.servers()[number].start();
    expect_the_hold_to_end_on_time();
  }
}

TEST_F(TimeInAnUpgrade, NorBesideAnEmptyDisk) {
  ASSERT_TRUE(hold(kJumpWait + 20s).ok());
  cluster.skip_ahead(2h);
  cluster.wait(4s);
  SimulatedServer& wiped = cluster.servers()[1];
  wiped.cut_power();
  wiped.drive = {};
  wiped.start();
  expect_the_hold_to_end_on_time();
  EXPECT_TRUE(wiped.has_caught_up(cluster.owner_of("seat")));
}

TEST_F(TimeInAnUpgrade, OneRebootWithAWrongClockChangesNothing) {
  for (const Duration error : {2h, -2h}) {
    ASSERT_TRUE(hold(15s).ok());
    cluster.set_wall_error(cluster.servers()[0].host(), error);
    restart(cluster.servers()[0]);
    cluster.wait(5s);
    expect_a_hold_to_end_on_time();
    ASSERT_TRUE(alice.erase("brief").ok());
    expect_the_hold_to_end_on_time();
  }
}

TEST_F(TimeInAnUpgrade, BesideADeadMemberItHasHoldsRefused) {
  ASSERT_TRUE(hold(15s).ok());
  cluster.set_wall_error(cluster.servers()[0].host(), 2h);
  restart(cluster.servers()[0]);
  cluster.wait(3s);
  cluster.servers()[1].kill();
  cluster.wait(3s);
  const Result refused = alice.insert("brief", "alice", {.timeout = 3s, .ttl = 2s});
  EXPECT_EQ(refused.outcome, Outcome::kRefused);
  EXPECT_NE(refused.message.find("Correct any clock"), std::string::npos) << refused.message;
  expect_the_hold_to_end_on_time();
}

TEST_F(TimeInAnUpgrade, NorDoesAMachineThatWasPausedDuringAReboot) {
  ASSERT_TRUE(hold(40s).ok());
  Host& paused = cluster.servers()[0].host();
  stop(cluster.servers()[1]);
  paused.freeze();
  cluster.wait(15s);
  paused.resume();
  cluster.wait(1s);
  cluster.servers()[1].start();
  expect_the_hold_to_end_on_time();
}

TEST_F(TimeInAnUpgrade, AJumpIsFollowedOnceTheUpgradeIsFinished) {
  ASSERT_TRUE(hold(3min).ok());
  cluster.skip_ahead(2h);
  cluster.wait(kJumpWait + 2s);
  const std::string problem = cluster.reset_time();
  EXPECT_NE(problem.find("finish the upgrade"), std::string::npos) << problem;
  // An older command asks the servers all the same.
  for (SimulatedServer& server : cluster.servers()) {
    server.host().post([&server] { server.process().reset_time(); });
  }
  finish_the_upgrade();
  cluster.wait(2 * kJumpWait);
  expect_a_hold_to_last_its_time();
  expect_the_hold_to_end_on_time();
}

// With every offset at zero, nothing tells their steady clocks from right ones.
TEST_F(TimeInAnUpgrade, KnownIssueAHoldOutlastsTwoRebootsWithWrongClocks) {
  ASSERT_TRUE(hold(1h).ok());
  set_clocks(2h);
  for (const size_t number : {1, 2}) {
    restart(cluster.servers()[number]);
    cluster.wait(4s);
  }
  const Result found = alice.get("seat");
  ASSERT_NE(found.outcome, Outcome::kRefused);
  EXPECT_KNOWN_ISSUE("a-jump-ends-holds-during-an-upgrade", found.value == "alice");
}

}  // namespace
}  // namespace roamtree::sim

// What `roamtree reset-time` may do to a group's time and to its holds.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "sim/time_story.h"

namespace roamtree::sim {
namespace {

using ResetTime = DoubtfulTime;

TEST_F(ResetTime, RefusesWhileARunningServerIsOutOfTheOperatorsReach) {
  for (const size_t number : {0, 1}) {
    cluster.set_wall_error(follower(number).host(), 1h);
    cluster.cut_between(cluster.operators_host(), follower(number).host());
  }
  EXPECT_THAT(cluster.reset_time(), testing::HasSubstr("cannot be checked"));
  set_clocks(0s);
  expect_a_hold_to_last_its_time();
}

TEST_F(ResetTime, FollowsNoClocksThatHaveJumpedSinceTheyWereChecked) {
  pb::ResetTimeRequest request;
  request.set_wall_ms(to_unix_ms(cluster.right_time()));
  set_clocks(1h);
  cluster.wait(1s);
  SimulatedServer& home = cluster.home_of("seat");
  home.host().post([&] { home.process().reset_time(request); });
  cluster.wait(1s);
  set_clocks(0s);
  expect_a_hold_to_last_its_time();
}

TEST_F(ResetTime, IsNeededBeforeHoldsAreLoadedIntoAGroupThatIsAhead) {
  set_clocks(5min);
  cluster.wait(kJumpWait + 2s);
  set_clocks(0s);
  cluster.wait(1s);
  hold_ends_at = cluster.now() + 1min;
  const std::vector<Row> rows = {{"seat", "alice", cluster.right_time() + 1min}};
  const Result refused = alice.load(rows);
  EXPECT_EQ(refused.outcome, Outcome::kRefused);
  EXPECT_THAT(refused.message, testing::HasSubstr("reset-time"));
  EXPECT_TRUE(alice.load({{"aisle", "free"}}).ok());
  ASSERT_EQ(cluster.reset_time(), "");
  ASSERT_TRUE(alice.load(rows).ok());
  expect_the_hold_to_end_on_time();
}

TEST_F(ResetTime, LengthensNoHoldBesideALoadedOne) {
  set_clocks(5min);
  cluster.wait(kJumpWait + 2s);
  ASSERT_TRUE(alice.load({{"loaded", "bob", cluster.right_time() + 1h}}).ok());
  ASSERT_TRUE(hold(10s).ok());
  set_clocks(0s);
  ASSERT_EQ(cluster.reset_time(), "");
  cluster.wait(11s);
  EXPECT_KNOWN_ISSUE("T7", alice.get("seat").outcome == Outcome::kNo);
}

}  // namespace
}  // namespace roamtree::sim

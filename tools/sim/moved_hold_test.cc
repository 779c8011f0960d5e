// A hold keeps the time that it has left when it moves between groups whose times differ.
#include <gtest/gtest.h>

#include "sim/testing.h"

namespace roamtree::sim {
namespace {

using Daemon = MachineClock::Daemon;

class MovedHold : public testing::TestWithParam<Daemon> {
 protected:
  void SetUp() override {
    found(cluster);
    cluster.wait(2s);
    source = cluster.owner_of("x hold");
    for (const GroupId group : cluster.data_groups()) {
      target = group;
      if (only_in(source, target).size() >= 2) break;
    }
    ASSERT_GE(only_in(source, target).size(), 2);
  }

  std::vector<Host*> only_in(GroupId group, GroupId other) {
    std::vector<Host*> hosts;
    for (SimulatedServer& server : cluster.servers()) {
      const bool is_member = names(cluster.listing_of(group), server.id());
      if (is_member && !names(cluster.listing_of(other), server.id())) {
        hosts.push_back(&server.host());
      }
    }
    return hosts;
  }
  // Too little for the time to be relabelled.
  void let_fall_behind(GroupId group, GroupId other) {
    const std::vector<Host*> paused = only_in(group, other);
    for (Host* host : paused) host->freeze();
    cluster.wait(800ms);
    for (Host* host : paused) host->resume();
    cluster.wait(3s);
  }
  // Large enough that its branch is not given back as a sliver.
  void hold() {
    ends_at = cluster.now() + 10s;
    ASSERT_TRUE(alice.insert("x hold", std::string(2000, 'a'), {.ttl = 10s}).ok());
  }
  void expect_the_end(Duration most_late) {
    ASSERT_EQ(cluster.owner_of("x hold"), target);
    cluster.wait(ends_at - 10ms - cluster.now());
    EXPECT_EQ(alice.insert("x hold", "bob").outcome, Outcome::kNo);
    cluster.wait(most_late);
    EXPECT_EQ(alice.insert("x hold", "bob").outcome, Outcome::kDone);
  }

  Cluster cluster{{.servers = 6, .time_daemon = GetParam()}};
  SimulatedClient& alice = cluster.add_client();
  GroupId source{};
  GroupId target{};
  Instant ends_at;
};

INSTANTIATE_TEST_SUITE_P(SynchronisedOrNot, MovedHold,
                         testing::Values(Daemon::kWhileRight, Daemon::kNever));

TEST_P(MovedHold, DoesNotEndEarlyInAGroupThatIsAhead) {
  let_fall_behind(source, target);
  hold();
  ASSERT_EQ(cluster.move({"x", "y"}, target), "");
  expect_the_end(60ms);
}

TEST_P(MovedHold, NorLateInOneThatIsBehind) {
  let_fall_behind(target, source);
  hold();
  ASSERT_EQ(cluster.move({"x", "y"}, target), "");
  expect_the_end(60ms);
}

TEST_P(MovedHold, KeepsItsExpiryTimeBetweenGroupsThatAgree) {
  hold();
  const std::optional<WallTime> end = alice.get("x hold").expires_at;
  ASSERT_EQ(cluster.move({"x", "y"}, target), "");
  EXPECT_EQ(alice.get("x hold").expires_at, end);
}

// The offer reaches the target's home before any word of the time that it has missed.
TEST_P(MovedHold, DoesNotEndEarlyAtAHomeThatWakesFromAPause) {
  hold();
  Host& home = cluster.leader_of(target).host();
  Trap& offers = cluster.intercept(is_offer);
  ASSERT_TRUE(cluster.begin_move({"x", "y"}, target));
  ASSERT_TRUE(cluster.wait_for(offers));
  Trap& others = cluster.intercept([&](const Message& sent) { return sent.to == home.address(); });
  home.freeze();
  cluster.wait(200ms);
  others.disarm();
  offers.release();
  home.resume();
  cluster.wait(1ms);
  others.release();
  cluster.wait(1s);
  expect_the_end(260ms);
}

}  // namespace
}  // namespace roamtree::sim

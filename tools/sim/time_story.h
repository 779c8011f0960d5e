// What the stories of holds under wrong clocks share.
#pragma once

#include <gtest/gtest.h>

#include "sim/testing.h"

namespace roamtree::sim {

inline constexpr auto kJumpWait = 30s;
// What a group loses besides the time for which most of its machines are off: up to a second since
// its last stamp, and its recovery and election.
inline constexpr auto kRestart = 2s;

inline void freeze_for(Cluster& cluster, Host& host, Duration length) {
  host.freeze();
  cluster.wait(length);
  host.resume();
}

// How long before `ends_at` the key can be taken. Negative if the hold is late.
inline Duration earliness_of(Cluster& cluster, const std::string& key, Instant ends_at) {
  SimulatedClient& bob = cluster.add_client();
  while (bob.insert(key, "bob").outcome != Outcome::kDone && cluster.now() < ends_at + 5s) {
    cluster.wait(ends_at - cluster.now() > 3s ? 100ms : 5ms);
  }
  return ends_at - cluster.now();
}

class DoubtfulTime : public testing::Test {
 protected:
  explicit DoubtfulTime(FeatureLevel level = kNewestFeatureLevel) : cluster(three_at(level)) {}

  static ClusterSettings three_at(FeatureLevel level) {
    ClusterSettings settings{.servers = 3, .server = {.home = {.jump_wait = kJumpWait}}};
    settings.server.control_plane.feature_level = level;
    return settings;
  }
  void SetUp() override {
    found(cluster);
    ASSERT_TRUE(alice.put("other", "v").ok());
  }

  void set_clocks(Duration error) {
    for (SimulatedServer& server : cluster.servers()) cluster.set_wall_error(server.host(), error);
  }
  // As a reboot would, this loses the last reading of the clocks.
  void stop(SimulatedServer& server) {
    server.kill();
    server.clock_note.clear();
  }
  void restart(SimulatedServer& server) {
    stop(server);
    server.start();
  }
  SimulatedServer& follower(size_t number) {
    std::vector<SimulatedServer*> others;
    for (SimulatedServer& server : cluster.servers()) {
      if (&server != &cluster.home_of("seat")) others.push_back(&server);
    }
    return *others.at(number);
  }
  Result hold(std::chrono::milliseconds ttl) {
    hold_ends_at = cluster.now() + ttl;
    return alice.insert("seat", "alice", {.timeout = 3s, .ttl = ttl});
  }
  // `unmeasured` is the length of any outage that no synchronised clocks vouch for.
  void expect_the_hold_to_end_on_time(Duration unmeasured = 0s) {
    ASSERT_LT(cluster.now(), hold_ends_at - 100ms);
    cluster.wait(hold_ends_at - 100ms - cluster.now());
    EXPECT_EQ(alice.insert("seat", "bob").value, "alice");
    cluster.wait(300ms + unmeasured);
    EXPECT_EQ(alice.get("seat").outcome, Outcome::kNo);
  }
  void expect_a_hold_to_last_its_time() {
    ASSERT_EQ(alice.insert("brief", "alice", {.ttl = 2s}).outcome, Outcome::kDone);
    const WallTime end = alice.get("brief").expires_at.value();
    EXPECT_LT(std::chrono::abs(end - cluster.right_time() - 2s), 300ms);
  }
  // By steps that are too small to be taken for a jump. The groups' logged times are older still.
  void let_fall_behind(SimulatedServer& server) {
    for (int step = 1; step <= 10; step++) {
      cluster.set_wall_error(server.host(), step * -900ms);
      cluster.wait(2s);
    }
  }
  void expect_a_hold_to_end_on_time() {
    expect_a_hold_to_last_its_time();
    cluster.wait(2300ms);
    EXPECT_EQ(alice.insert("brief", "bob", {.timeout = 1s}).outcome, Outcome::kDone);
  }

  Cluster cluster;
  SimulatedClient& alice = cluster.add_client();
  Instant hold_ends_at;
};

}  // namespace roamtree::sim

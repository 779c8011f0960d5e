// A full disk must not spread (replica/disk_room.h).
#include "base/known_issue.h"
#include "sim/damage_story.h"

namespace roamtree::sim {
namespace {

uint64_t bytes_on(const SimulatedServer& server) {
  uint64_t bytes = 0;
  for (const auto& [group, store] : server.drive.stores) bytes += store.checkpoint.node_bytes;
  return bytes;
}

// A server that stops by itself ends the test.
class FullDisks : public testing::Test, public Site {
 protected:
  FullDisks() { fill(20); }

  void expect_growth_to_be_refused() {
    cluster.wait(3s);
    const Result refused = alice.put("new", "value");
    EXPECT_EQ(refused.outcome, Outcome::kRefused);
    EXPECT_THAT(refused.message, testing::HasSubstr("too little room"));
    EXPECT_FALSE(cluster.status().healthy());
  }
};

TEST_F(FullDisks, OneMakesTheOtherServersUnsafeToStop) {
  servers[0].set_disk_behaviour({.capacity_bytes = bytes_on(servers[0]) + 50'000});
  const auto is_safe = [&](int server) { return cluster.status().servers[server].safe_to_stop; };
  for (int row = 0; row < 200 && is_safe(1); row++) {
    put(fmt::format("m{:03}", row), std::string(500, 'v'));
    cluster.wait(200ms);
  }
  EXPECT_THAT(cluster.status().notes, testing::Contains(testing::HasSubstr("too little room")));
  EXPECT_TRUE(is_safe(0));
  EXPECT_FALSE(is_safe(1));
  EXPECT_FALSE(is_safe(2));
}

TEST_F(FullDisks, RefuseGrowthAndServeTheRest) {
  const std::string value(500, 'v');
  for (SimulatedServer& server : servers) {
    server.set_disk_behaviour({.capacity_bytes = bytes_on(server) + 50'000});
  }
  int written = 0;
  for (; written < 200 && alice.put(fmt::format("m{:03}", written), value).ok(); written++) {
    cluster.wait(200ms);
  }
  ASSERT_LT(written, 200);
  expect_growth_to_be_refused();

  EXPECT_TRUE(alice.get("k001").ok());
  put("k001", "new");
  for (int row = 0; row < written; row++) EXPECT_TRUE(alice.erase(fmt::format("m{:03}", row)).ok());
  cluster.wait(3s);
  put("new", "value");
  expect_every_row();
}

// The reserve is free space, which nothing keeps another program from taking.
TEST_F(FullDisks, ThatAnotherProgramHasFilledStillServeReads) {
  int exits = 0;
  for (SimulatedServer& server : servers) {
    server.on_exit = [&](const std::string& /*words*/) { exits++; };
    server.set_disk_behaviour({.capacity_bytes = 1});
  }
  alice.put("k001", "new");
  cluster.wait(3s);
  EXPECT_TRUE(exits == 0 && alice.get("k002").ok());

  for (SimulatedServer& server : servers) {
    server.set_disk_behaviour({});
    if (server.running()) server.kill();
  }
  start_all();
  put("k001", "new");
  expect_every_row();
}

TEST_F(FullDisks, ThatAnotherProgramHasFilledServeDeletesAndOutlastRestarts) {
  for (SimulatedServer& server : servers) server.set_disk_behaviour({.capacity_bytes = 100});
  expect_growth_to_be_refused();
  for (SimulatedServer& server : servers) {
    const std::string key = rows.begin()->first;
    ASSERT_TRUE(alice.erase(key).ok());
    rows.erase(key);
    server.kill();
    server.start();
    cluster.wait(1min);
  }
  kill_all();
  start_all();
  EXPECT_EQ(alice.get("k010").value, "old");

  for (SimulatedServer& server : servers) server.set_disk_behaviour({});
  put("new", "value");
  expect_every_row();
}

TEST_F(FullDisks, KeepTheLastOfTheLogForReads) {
  ASSERT_TRUE(alice.put("hold", "value", {.ttl = 10min}).ok());
  put("large", std::string(16'000, 'v'));
  for (SimulatedServer& server : servers) server.set_disk_behaviour({.capacity_bytes = 100});
  Result last;
  for (int count = 0; count < 5000 && (last = alice.put("large", rows["large"])).ok();) count++;
  EXPECT_EQ(last.outcome, Outcome::kRefused);
  EXPECT_THAT(last.message, testing::HasSubstr("Only reads"));
  cluster.home_of("hold").kill();
  cluster.wait(11min);
  EXPECT_EQ(alice.get("hold").outcome, Outcome::kNo);
  EXPECT_EQ(alice.get("k002").value, "old");

  for (SimulatedServer& server : servers) {
    server.set_disk_behaviour({});
    if (!server.running()) server.start();
  }
  put("new", "value");
  expect_every_row();
}

TEST_F(FullDisks, OneThatHoldsNoRoomWaitsWhileTheOthersServe) {
  SimulatedServer& full = cluster.home_of("new");
  full.set_disk_behaviour({.capacity_bytes = 1, .held_log_bytes = 0});
  for (int row = 0; row < 500; row++) put(fmt::format("m{:03}", row), std::string(10'000, 'v'));
  EXPECT_TRUE(full.process().replicas().log().is_writing());
  full.set_disk_behaviour({});
  expect_every_row();
}

TEST_F(FullDisks, KnownIssueThatHaveUsedUpTheRoomTheyHoldStillServeReads) {
  // Each is erased by an entry of its own.
  for (int hold = 0; hold < 5000; hold++) {
    ASSERT_TRUE(alice.put(fmt::format("m{:04}", hold), "held", {.ttl = 2min + hold * 20ms}).ok());
  }
  const std::string large(16'000, 'v');
  put("k001", large);
  for (SimulatedServer& server : servers) server.set_disk_behaviour({.capacity_bytes = 100});
  for (int count = 0; count < 5000 && alice.put("k001", large).ok();) count++;
  cluster.wait(5min);
  const bool is_read = alice.get("m4999").outcome == Outcome::kNo;
  for (SimulatedServer& server : servers) server.set_disk_behaviour({});
  cluster.wait(10s);
  put("k001", "new");
  expect_every_row();
  EXPECT_KNOWN_ISSUE("disks-filled-by-another-program", is_read);
}

// Such a server cannot save the directory that names the newcomers.
TEST_F(FullDisks, OneThatLeadsCanBeDrained) {
  cluster.add_server();
  cluster.wait(10s);
  ASSERT_EQ(cluster.wait_until_healthy(10min), "");
  SimulatedServer& full = cluster.home_of("k001");
  full.set_disk_behaviour({.capacity_bytes = 100});
  EXPECT_EQ(cluster.drain(full), "");
  cluster.wait(1s);
  EXPECT_THAT(full.drive.stores, testing::IsEmpty());
}

TEST_F(FullDisks, AreStillAnOutageAfterRestarts) {
  for (SimulatedServer& server : servers) server.set_disk_behaviour({.nearly_full = true});
  expect_growth_to_be_refused();
  for (const bool all : {false, true}) {
    for (SimulatedServer& server : servers) {
      if (!all && &server != &cluster.home_of("new")) continue;
      server.kill();
      server.start();
      if (!all) break;
    }
    for (int look = 0; look < 100; look++) {
      cluster.wait(100ms);
      ASSERT_THAT(cluster.status().to_text(), testing::HasSubstr("NOT SERVING")) << look;
    }
  }
}

TEST_F(FullDisks, OneAmongThreeStopsNoWrite) {
  for (SimulatedServer& server : servers) {
    server.set_disk_behaviour({.nearly_full = true});
    cluster.wait(1s);
    put(server.address(), "value");
    server.set_disk_behaviour({});
    cluster.wait(3s);
  }
  expect_every_row();
}

TEST_F(FullDisks, OfTwoFollowersAreKnownToTheirLeader) {
  const SimulatedServer& home = cluster.home_of("new");
  for (SimulatedServer& server : servers) {
    if (&server != &home) server.set_disk_behaviour({.nearly_full = true});
  }
  expect_growth_to_be_refused();
}

}  // namespace
}  // namespace roamtree::sim

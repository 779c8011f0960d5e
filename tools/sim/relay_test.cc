// What becomes of a crowd's reads when its relay or their home hangs.
#include <gtest/gtest.h>

#include "routing/relays.h"
#include "sim/testing.h"

namespace roamtree::sim {
namespace {

constexpr size_t kCrowd = 8;

// The parameter says who holds the copies: the clients, whose checks are relayed, or the relay.
class RelayedCrowd : public ::testing::TestWithParam<bool> {
 protected:
  static ClusterSettings settings() {
    ClusterSettings settings = eager_to_mirror();
    settings.servers = 5;
    settings.server.home.comfortable_load = 1;
    if (!GetParam()) std::swap(settings.client.walker.ranges, settings.server.walker.ranges);
    return settings;
  }

  void SetUp() override {
    found(cluster);
    relay = &cluster.server(routing::relay_order(cluster.directory()).at(0));
    for (const GroupId group : cluster.data_groups()) {
      if (&cluster.home_of("seat") != relay) break;
      if (&cluster.leader_of(group) == relay) continue;
      ASSERT_EQ(cluster.move({}, group), "");
    }
    ASSERT_TRUE(cluster.add_client(Policy::kRoute).put("seat", "0").ok());
    for (size_t i = 0; i < kCrowd; i++) cluster.add_client();
    // So that a write can be acknowledged while the answer to an earlier check is on its way.
    cluster.world().fabric.conditions().least_delay = 100us;
    cluster.world().fabric.conditions().most_delay = 5ms;
  }

  // One client writes, and the rest take turns to read. Returns the longest that a read took.
  Duration read_for(Duration length) {
    Duration slowest{};
    size_t open = 0;
    const auto done = [&](const check::Call& call) {
      EXPECT_TRUE(call.result.ok()) << call.result.message;
      if (call.kind == check::Kind::kGet) slowest = std::max(slowest, call.end - call.start);
      open--;
    };
    for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(1ms)) {
      const size_t client = steps_++ % (kCrowd + 1);
      const auto kind = client == 0 ? check::Kind::kPut : check::Kind::kGet;
      const std::string value = client == 0 ? std::to_string(steps_) : "";
      open++;
      cluster.clients()[client].begin({.kind = kind, .key = "seat", .value = value}, done);
    }
    EXPECT_TRUE(cluster.wait_until([&] { return open == 0; }));
    return slowest;
  }

  void expect_reads_to_outlast_a_pause_of(SimulatedServer& server, Duration longest) {
    // All the others seem short of packets, until every client has come to the one relay.
    const auto claim = [&](Duration overhead) {
      for (SimulatedServer& other : cluster.servers()) {
        if (&other != relay) other.host().claim_for_each_turn(overhead);
      }
    };
    claim(20ms);
    read_for(1000ms);
    claim(0ms);
    cluster.intercept([&](const Message& message) {
      const pb::Continuation& sent = message.continuation();
      const bool is_from_relay = server_id(message.from) == relay->id();
      if (is_from_relay && sent.has_check() && sent.relayed() == GetParam()) checks_++;
      const bool is_from_reader = message.from.starts_with("client") &&
                                  message.from != cluster.clients()[0].host().address();
      if (is_from_reader && message.packet.continuations_size() > 0 &&
          server_id(message.to) != relay->id()) {
        past_the_relay_++;
      }
      return false;
    });
    read_for(500ms);
    past_the_relay_ = 0;
    read_for(500ms);
    // A check takes two round trips, since the home asks a majority.
    EXPECT_GT(checks_, 50);
    EXPECT_EQ(past_the_relay_, 0);
    server.host().pause();
    EXPECT_LT(read_for(1500ms), longest);
    EXPECT_LT(read_for(200ms), 100ms);
    server.host().resume();
    read_for(500ms);
    expect_all_to_be_well(cluster);
  }

  Cluster cluster{settings()};
  SimulatedServer* relay = nullptr;

 private:
  size_t steps_ = 0;
  // That the relay has sent, of the kind that the parameter asks for.
  size_t checks_ = 0;
  // What the readers have sent to any other server.
  size_t past_the_relay_ = 0;
};

TEST_P(RelayedCrowd, LeavesARelayThatHangs) { expect_reads_to_outlast_a_pause_of(*relay, 500ms); }

TEST_P(RelayedCrowd, FindsOutThatTheHomeBehindItsRelayHangs) {
  expect_reads_to_outlast_a_pause_of(cluster.home_of("seat"), 1s);
}

INSTANTIATE_TEST_SUITE_P(, RelayedCrowd, ::testing::Bool(), [](const auto& run) {
  return run.param ? "WithItsOwnCopies" : "WithTheRelaysCopy";
});

}  // namespace
}  // namespace roamtree::sim

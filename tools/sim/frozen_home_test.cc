// A hypervisor's pause may stop a machine's clocks. A home then believes that its lease still runs,
// however long it was away. In each story another home has confirmed "bob" meanwhile, and the
// reader's request reaches the old home before any word of that does.
#include <gtest/gtest.h>

#include "base/known_issue.h"
#include "sim/testing.h"

namespace roamtree::sim {
namespace {

const check::Call kLookUp{.kind = check::Kind::kGet, .key = "seat"};

ClusterSettings patient_with_mirrors() {
  ClusterSettings settings = eager_to_mirror();
  settings.server.home.feeds.life = 1h;
  return settings;
}

class FrozenHome : public testing::Test {
 protected:
  void SetUp() override {
    found(cluster);
    load_seat_and_aisles(cluster, writer);
  }

  void TearDown() override { expect_all_to_be_well(cluster); }

  Result read_after_the_pause(SimulatedClient& reader, const check::Call& call) {
    EXPECT_EQ(reader.get("seat").value, "old");
    Host& home = cluster.home_of("seat").host();
    home.freeze();
    // A paused machine takes no packets. Their senders repeat them, each at a time of its own.
    Trap& from_others = cluster.intercept([&](const Message& message) {
      return message.to == home.address() && message.from != reader.host().address();
    });
    EXPECT_TRUE(writer.put("seat", "bob").ok());

    const std::optional<Result>& read = reader.begin(call);
    cluster.wait(10ms);
    home.resume();
    cluster.wait(20ms);
    from_others.release();
    EXPECT_TRUE(cluster.wait_for(read));
    return read.value_or(Result{});
  }

  Cluster cluster{patient_with_mirrors()};
  SimulatedClient& writer = cluster.add_client(Policy::kRoute);
};

TEST_F(FrozenHome, AnswersNoLookup) {
  EXPECT_EQ(read_after_the_pause(cluster.add_client(Policy::kRoute), kLookUp).value, "bob");
}

TEST_F(FrozenHome, AnswersNoScan) {
  const Result scan = read_after_the_pause(cluster.add_client(Policy::kRoute),
                                           {.kind = check::Kind::kScan, .scan = {.from = "seat"}});
  ASSERT_EQ(scan.rows.size(), 1);
  EXPECT_EQ(scan.rows.front().value, "bob");
}

TEST_F(FrozenHome, ConfirmsNoMirror) {
  SimulatedClient& holder = cluster.add_client(Policy::kStatic);
  ASSERT_TRUE(comes_to_mirror(holder, "seat"));
  EXPECT_EQ(read_after_the_pause(holder, kLookUp).value, "bob");
}

TEST_F(FrozenHome, ConfirmsNoFetchedLeaf) {
  EXPECT_EQ(read_after_the_pause(cluster.add_client(Policy::kFetch), kLookUp).value, "bob");
}

// Replies that were on their way at the pause say nothing of a read that arrives after it.
TEST_F(FrozenHome, TakesNoEarlierReplyForAConfirmation) {
  SimulatedClient& reader = cluster.add_client(Policy::kRoute);
  ASSERT_EQ(reader.get("seat").value, "old");
  Host& home = cluster.home_of("seat").host();
  const auto is_for_home = [&](const Message& message) {
    return message.to == home.address() && is_replication(message);
  };
  Trap& earlier = cluster.intercept(is_for_home);
  const std::optional<Result>& first = reader.begin(kLookUp);
  cluster.wait(20ms);
  earlier.disarm();
  Trap& later = cluster.intercept(is_for_home);
  home.freeze();
  ASSERT_TRUE(cluster.add_client(Policy::kRoute).put("seat", "bob").ok());

  SimulatedClient& misled = writer;
  const std::optional<Result>& second = misled.begin(kLookUp);
  cluster.wait(10ms);
  earlier.release();
  home.resume();
  cluster.wait(20ms);
  later.release();
  ASSERT_TRUE(cluster.wait_for(first) && cluster.wait_for(second));
  EXPECT_EQ(second->value, "bob");
}

// A client's clock decides nothing about its mirror either.
TEST_F(FrozenHome, AHolderThatWasFrozenAsksAgain) {
  SimulatedClient& holder = cluster.add_client(Policy::kStatic);
  ASSERT_TRUE(comes_to_mirror(holder, "seat"));
  holder.host().freeze();
  ASSERT_TRUE(writer.put("seat", "bob").ok());
  holder.host().resume();
  EXPECT_EQ(holder.get("seat").value, "bob");
}

// The pause is too short for an election, and nobody has put the wall clock right yet. What the
// home knows of the other members' clocks is then as far behind as its own.
TEST_F(FrozenHome, DatesAHoldByTheRightTime) {
  constexpr auto kPause = 250ms;
  constexpr auto kTimeToLive = 5s;
  Host& home = cluster.home_of("seat").host();
  ASSERT_TRUE(writer.put("other", "v").ok());
  home.freeze();
  Trap& from_others = cluster.intercept([&](const Message& message) {
    return message.to == home.address() && message.from != writer.host().address();
  });
  cluster.wait(kPause - 10ms);
  const WallTime start = cluster.right_time();
  const auto& hold =
      writer.begin({.kind = check::Kind::kPut, .key = "seat", .value = "bob", .ttl = kTimeToLive});
  cluster.wait(10ms);
  cluster.set_wall_error(home, -kPause);
  home.resume();
  cluster.wait(1ms);
  from_others.release();
  ASSERT_TRUE(cluster.wait_for(hold) && hold->ok());
  const std::optional<WallTime> end = writer.get("seat").expires_at;
  cluster.set_wall_error(home, 0s);
  ASSERT_TRUE(end);
  EXPECT_GE(*end, start + kTimeToLive - kPause - 20ms);
  EXPECT_KNOWN_ISSUE("L6", *end >= start + kTimeToLive - 20ms);
}

}  // namespace
}  // namespace roamtree::sim

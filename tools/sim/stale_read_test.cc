// One schedule for each way in which a shared fetch or version check could answer a read with an
// old value. In each, Bob's write is acknowledged before Alice's read begins, so she must see it.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/testing.h"

namespace roamtree::sim {
namespace {

const check::Call kReadSeat{.kind = check::Kind::kGet, .key = "seat"};

bool has_findings(const Message& message) { return message.reply().has_findings(); }

// Copies are made readily and never leased, so each read of one needs a check. No attempt is given
// up while a story holds its answer back.
ClusterSettings with_checked_copies() {
  ClusterSettings settings = generous_with_leases();
  settings.client.walker.checks.use.leases = false;
  settings.client.attempt_timeout = 2s;
  settings.client.walker.checks.spacing = 1s;
  return settings;
}

class StaleReadStory : public testing::Test {
 protected:
  void SetUp() override {
    found(cluster);
    load_seat_and_aisles(cluster, bob);
  }

  void TearDown() override { expect_all_to_be_well(cluster); }

  // The answer to Alice's first read, which says "old", is on its way while Bob writes and her
  // second read begins.
  void read_behind_a_late_answer(SimulatedClient& alice, const Trap::Predicate& is_answer) {
    Trap& answer = cluster.intercept(is_answer);
    const auto& first = alice.begin(kReadSeat);
    ASSERT_TRUE(cluster.wait_for(answer));
    answer.disarm();
    ASSERT_TRUE(bob.put("seat", "new").ok());
    const auto& second = alice.begin(kReadSeat);
    cluster.wait(10ms);
    answer.release();
    ASSERT_TRUE(cluster.wait_for(first) && cluster.wait_for(second));
    EXPECT_EQ(first->value, "old");
    EXPECT_EQ(second->value, "new");
  }

  Cluster cluster{with_checked_copies()};
  SimulatedClient& bob = cluster.add_client(Policy::kRoute);
};

TEST_F(StaleReadStory, AReadDoesNotJoinAFetchThatHasLeft) {
  SimulatedClient& alice = cluster.add_client(Policy::kFetch);
  read_behind_a_late_answer(alice, [](const Message& message) {
    const tree::NodeRef node = tree::Node::parse(message.reply().node());
    return node && walk::TreeLevel::of(*node) == walk::kLeaves;
  });
}

TEST_F(StaleReadStory, AReadDoesNotJoinACheckThatHasLeft) {
  SimulatedClient& alice = cluster.add_client(Policy::kStatic);
  ASSERT_EQ(alice.get("seat").value, "old");
  read_behind_a_late_answer(alice, has_findings);
}

// A check is routed by its first leaf. Here that one stays, and the second has gone to a group that
// has since changed it. The old home still holds the second, sealed, since it has yet to hear so.
TEST_F(StaleReadStory, ACheckDoesNotVouchForASealedLeaf) {
  SimulatedClient& alice = cluster.add_client(Policy::kStatic);
  ASSERT_TRUE(alice.get("aisle 0").ok());
  ASSERT_EQ(alice.get("seat").value, "old");

  const GroupId target = group_other_than({cluster.owner_of("seat")}, cluster);
  Trap& top_update =
      cluster.intercept([](const Message& message) { return message.move().has_recorded(); });
  ASSERT_TRUE(cluster.begin_move({"aisle 5", ""}, target));
  ASSERT_TRUE(cluster.wait_for(top_update));
  ASSERT_TRUE(bob.put("seat", "new").ok());

  int leaves_in_check = 0;
  Trap& observer = cluster.intercept([&](const Message& message) {
    leaves_in_check = std::max(leaves_in_check, message.continuation().check().leaves_size());
    return false;
  });
  alice.host().pause();
  alice.begin({.kind = check::Kind::kGet, .key = "aisle 0"});
  const auto& read = alice.begin(kReadSeat);
  alice.host().resume();
  EXPECT_TRUE(cluster.wait_for(read));
  observer.disarm();
  EXPECT_EQ(leaves_in_check, 2);
  EXPECT_EQ(read->value, "new");
  top_update.release();
}

}  // namespace
}  // namespace roamtree::sim

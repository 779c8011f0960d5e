// One schedule for each way in which a lease on a leaf could let a stale read through. In each,
// Alice holds the lease or is about to, Bob writes, and Alice must see it.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/testing.h"

namespace roamtree::sim {
namespace {

bool is_grant(const Message& message) {
  const pb::Findings& findings = message.reply().findings();
  return findings.leaves_size() > 0 && findings.leaves(0).lease_us() > 0;
}

// Leases are as long as the home's own allows.
ClusterSettings with_long_leases() {
  ClusterSettings settings = generous_with_leases();
  settings.server.home.leases.length = 1h;
  settings.client.attempt_timeout = 2s;
  return settings;
}

class LeaseStory : public testing::Test {
 protected:
  void SetUp() override {
    found(cluster);
    load_seat_and_aisles(cluster, bob);
    home = &cluster.home_of("seat");
    source = cluster.owner_of("seat");
    // Brings the advice.
    ASSERT_EQ(alice.get("seat").value, "old");
  }

  void TearDown() override {
    cluster.heal();
    EXPECT_EQ(cluster.wait_until_healthy(), "");
    EXPECT_EQ(cluster.check_history(), "");
  }

  // Reads twice, and says whether the second read needed no message.
  bool alice_gets_a_lease() {
    alice.get("seat");
    const uint64_t before = alice.engine().counters().leased_reads;
    alice.get("seat");
    return alice.engine().counters().leased_reads > before;
  }

  void expect_alice_to_see_a_write() {
    ASSERT_TRUE(bob.put("seat", "new").ok());
    EXPECT_EQ(alice.get("seat").value, "new");
  }

  // While `write` is in the home's log, Alice asks for a lease.
  void ask_over(check::Call write) {
    Trap& replication = cluster.intercept(is_replication);
    const auto& written = bob.begin(std::move(write));
    cluster.wait(20ms);
    EXPECT_FALSE(alice_gets_a_lease());
    replication.release();
    ASSERT_TRUE(cluster.wait_for(written));
    EXPECT_EQ(alice.get("seat").value, "new");
  }

  Cluster cluster{with_long_leases()};
  // She reads from a copy whenever she may.
  SimulatedClient& alice = cluster.add_client(Policy::kStatic);
  SimulatedClient& bob = cluster.add_client(Policy::kRoute);
  SimulatedServer* home = nullptr;
  GroupId source{};
};

TEST_F(LeaseStory, AWriteWaitsOnlyUntilTheHolderLetsGo) {
  ASSERT_TRUE(alice_gets_a_lease());
  const Instant start = cluster.now();
  expect_alice_to_see_a_write();
  EXPECT_LT(cluster.now() - start, 50ms);
}

TEST_F(LeaseStory, AHolderThatReadsAgainFromEachCallbackStillSendsAndListens) {
  ASSERT_TRUE(alice_gets_a_lease());
  constexpr int kMostReads = 100'000;
  int reads = 0;
  client::Engine::Callback read_again = [&](const Result& result) {
    if (result.value == "old" && ++reads < kMostReads) alice.engine().get("seat", {}, read_again);
  };
  alice.engine().get("seat", {}, read_again);
  ASSERT_TRUE(alice.put("seat", "new").ok());
  cluster.wait(1s);
  EXPECT_GT(reads, 0);
  EXPECT_LT(reads, kMostReads);
}

TEST_F(LeaseStory, AWriteWaitsOutAHolderThatIsDeafAndHasASlowClock) {
  alice.host().clock().set_rate(0.9);
  ASSERT_TRUE(alice_gets_a_lease());
  cluster.intercept(is_recall);
  expect_alice_to_see_a_write();
}

TEST_F(LeaseStory, ALeaseEndsBeforeTheNextHomeBegins) {
  SimulatedClient& impatient = cluster.add_client({.attempt_timeout = 20ms, .max_backoff = 4ms});
  ASSERT_EQ(impatient.get("seat").value, "old");
  ASSERT_TRUE(alice_gets_a_lease());
  cluster.isolate({&home->host(), &alice.host()});
  ASSERT_TRUE(impatient.put("seat", "new").ok());
  EXPECT_EQ(alice.get("seat").outcome, Outcome::kRefused);
}

TEST_F(LeaseStory, AGrantThatWasLongOnItsWayHasRunOut) {
  Trap& grant = cluster.intercept(is_grant);
  cluster.intercept(is_recall);
  const auto& read = alice.begin({.kind = check::Kind::kGet, .key = "seat"});
  ASSERT_TRUE(cluster.wait_for(grant));
  ASSERT_TRUE(bob.put("seat", "new").ok());
  grant.release();
  ASSERT_TRUE(cluster.wait_for(read));
  EXPECT_EQ(alice.get("seat").value, "new");
}

TEST_F(LeaseStory, AGrantThatItsRecallOvertookIsDropped) {
  Trap& grant = cluster.intercept(is_grant);
  const auto& read = alice.begin({.kind = check::Kind::kGet, .key = "seat"});
  ASSERT_TRUE(cluster.wait_for(grant));
  ASSERT_TRUE(bob.put("seat", "new").ok());
  grant.release();
  ASSERT_TRUE(cluster.wait_for(read));
  EXPECT_EQ(alice.get("seat").value, "new");
}

TEST_F(LeaseStory, NoneIsGrantedOverALoggedWrite) {
  ask_over({.kind = check::Kind::kPut, .key = "seat", .value = "new"});
}

TEST_F(LeaseStory, NoneIsGrantedOverALoggedLoadThatBeginsInAnotherLeaf) {
  ask_over({.kind = check::Kind::kLoad, .rows = {{"aisle 0", "new"}, {"seat", "new"}}});
}

TEST_F(LeaseStory, ALoadThatBeginsInAnotherLeafRecallsIt) {
  ASSERT_TRUE(alice_gets_a_lease());
  ASSERT_TRUE(bob.load({{"aisle 0", "new"}, {"seat", "new"}}).ok());
  EXPECT_EQ(alice.get("seat").value, "new");
}

TEST_F(LeaseStory, ASealWaitsForTheLeasesOnAnyPartOfItsLeaves) {
  const GroupId target = group_other_than({source}, cluster);
  ASSERT_TRUE(alice_gets_a_lease());
  ASSERT_EQ(cluster.move({"seat", "t"}, target), "");
  expect_alice_to_see_a_write();
}

TEST_F(LeaseStory, NoneIsGrantedOverALoggedSeal) {
  const GroupId target = group_other_than({source}, cluster);
  Trap& replication = cluster.intercept(is_replication);
  ASSERT_TRUE(cluster.begin_move({"seat", "t"}, target));
  cluster.wait(20ms);
  EXPECT_FALSE(alice_gets_a_lease());
  replication.release();
  ASSERT_EQ(cluster.move({"seat", "t"}, target), "");
  expect_alice_to_see_a_write();
}

TEST_F(LeaseStory, LeadershipIsHandedBackOnlyOnceTheLeasesAreDrained) {
  home->kill();
  ASSERT_TRUE(bob.put("seat", "old again").ok());
  home->start();
  const Instant give_up_at = cluster.now() + 30s;
  while (&cluster.leader_of(source) != home && cluster.now() < give_up_at) {
    alice.get("seat");
    cluster.wait(2ms);
  }
  ASSERT_EQ(&cluster.leader_of(source), home);
  ASSERT_GT(alice.engine().counters().leased_reads, 0);
  // Bob would lose time in finding the new home.
  ASSERT_TRUE(cluster.add_client(Policy::kShip).put("seat", "new").ok());
  EXPECT_EQ(alice.get("seat").value, "new");
}

}  // namespace
}  // namespace roamtree::sim

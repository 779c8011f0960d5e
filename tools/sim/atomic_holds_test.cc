// Writes of several steps that meet holds in other groups than the one that decides.
#include <gtest/gtest.h>

#include "sim/atomic_story.h"

namespace roamtree::sim {
namespace {

class AtomicHolds : public AtomicStory {
 protected:
  AtomicHolds() : AtomicStory(six_servers()) {}

  static ClusterSettings six_servers() {
    ClusterSettings chosen = settings();
    chosen.servers = 6;
    return chosen;
  }

  // Alice's steps find her seat in time, but are decided only after Bob has bought its neighbour,
  // whose hold had the same end.
  Result decided_after_the_end(const Steps& steps) {
    for (SimulatedClient* client : {&alice, &bob}) {
      for (const char* key : {"a", "m"}) end(begin(*client, {S::put(key, "v"), S::put("m2", "v")}));
    }
    const Instant ends_at = cluster.now() + 1s;
    EXPECT_TRUE(run({S::insert("m seat", "alice", 1s), S::insert("m next", "alice", 1s)}).ok());
    cluster.wait(ends_at - 20ms - cluster.now());
    Trap& answers = hold_answers_to_prepares();
    const Pending& hers = begin(alice, steps);
    EXPECT_TRUE(cluster.wait_for(answers));
    answers.disarm();
    cluster.wait(25ms);
    EXPECT_TRUE(end(begin(bob, {S::add("a sold", 1), S::insert("m next", "bob")})).ok());
    answers.release();
    return end(hers);
  }
};

TEST_F(AtomicHolds, OneThatEndsBeforeTheDecisionIsNotMadePermanent) {
  const Result hers = decided_after_the_end({S::add("a sold", 1), S::touch("m seat", {})});
  EXPECT_EQ(hers.failed_step, 2);
  EXPECT_EQ(get("a sold"), "1");
}

TEST_F(AtomicHolds, NorIsItReadBesideALaterWrite) {
  const Result hers = decided_after_the_end({S::get("a sold"), S::get("m seat")});
  ASSERT_EQ(hers.rows.size(), 1);
  EXPECT_EQ(hers.rows[0].key, "a sold");
}

TEST_F(AtomicHolds, ThatEndInTurnDoNotHoldUpAWriteThatOnlyErasesThem) {
  Steps holds;
  Steps erasures{S::put("a swept", "yes")};
  for (int seat = 0; seat < 900; seat++) {
    holds.push_back(S::insert("m" + std::to_string(seat), "alice", 1s + seat * 1ms));
    erasures.push_back(S::erase(holds.back().key));
  }
  ASSERT_TRUE(run(holds).ok());
  cluster.wait(1s);
  const Instant began = cluster.now();
  EXPECT_TRUE(run(erasures).ok());
  EXPECT_LT(cluster.now() - began, 300ms);
}

TEST_F(AtomicHolds, TheirTimeLeftIsRightThoughTheGroupsTimesDiffer) {
  const pb::Directory::Group deciding = cluster.listing_of(cluster.owner_of("a"));
  std::vector<Host*> paused;
  for (const GroupId group : cluster.data_groups()) {
    paused.clear();
    for (const uint64_t id : cluster.listing_of(group).members()) {
      if (!names(deciding, PeerId{id})) paused.push_back(&cluster.server(PeerId{id}).host());
    }
    if (paused.size() < 2) continue;
    ASSERT_TRUE(cluster.owner_of("x") == group || cluster.move({"x", "y"}, group).empty());
    break;
  }
  ASSERT_GE(paused.size(), 2);
  for (Host* host : paused) host->freeze();
  // Too little for the time to be relabelled.
  cluster.wait(800ms);
  for (Host* host : paused) host->resume();
  cluster.wait(10s);

  for (const auto& [order, seat] : {std::pair("a order", "x seat"), {"x order", "a seat"}}) {
    const Instant ends_at = cluster.now() + 1min;
    ASSERT_TRUE(run({S::insert(seat, "alice", 1min)}).ok());
    const Result lost = run({S::insert(order, "bob"), S::insert(seat, "bob")});
    ASSERT_EQ(lost.failed_step, 2);
    EXPECT_NEAR(lost.ttl.value() / 1.0s, (ends_at - cluster.now()) / 1.0s, 0.3) << seat;
  }
}

}  // namespace
}  // namespace roamtree::sim

// No write of several steps sees only some of the holds that were made together.
#include <gtest/gtest.h>

#include "base/known_issue.h"
#include "sim/atomic_story.h"

namespace roamtree::sim {
namespace {

// The parameter is by how many milliseconds the holds' ends come apart.
class HoldsTogether : public AtomicStory, public testing::WithParamInterface<int> {
 protected:
  explicit HoldsTogether(FeatureLevel level = kNewestFeatureLevel)
      : AtomicStory(with_no_time_daemon(level)) {}

  static ClusterSettings with_no_time_daemon(FeatureLevel level) {
    ClusterSettings chosen = settings();
    chosen.servers = 6;
    chosen.time_daemon = MachineClock::Daemon::kNever;
    chosen.server.control_plane.feature_level = level;
    return chosen;
  }

  void hold(std::chrono::milliseconds ttl) {
    ends_at = cluster.now() + ttl;
    ASSERT_TRUE(run({S::put("a seat", "alice", ttl), S::put("x seat", "alice", ttl)}).ok());
  }

  void move_slowly(GroupId target) { move_slowly(target, apart); }
  void move_slowly(GroupId target, Duration delay) {
    Trap& offers = cluster.intercept(is_offer);
    ASSERT_TRUE(cluster.begin_move({"x", "y"}, target));
    ASSERT_TRUE(cluster.wait_for(offers));
    offers.disarm();
    Trap& repeats = cluster.intercept(is_offer);
    cluster.wait(delay);
    offers.release();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.owner_of("x") == target; }));
    repeats.release();
    cluster.wait(50ms);
  }

  // The write is decided in the group of that key.
  void expect_both_or_neither(const std::string& deciding_key) {
    ASSERT_LT(cluster.now(), ends_at - 50ms);
    cluster.wait(ends_at - 50ms - cluster.now());
    for (size_t found = 2; found != 0;) {
      ASSERT_LT(cluster.now(), ends_at + 3 * apart + 300ms);
      const Result result = run({S::get(deciding_key), S::get("a seat"), S::get("x seat")});
      ASSERT_TRUE(result.ok()) << result.message;
      found = result.rows.size();
      ASSERT_NE(found, 1) << result.rows[0].key;
    }
    EXPECT_GE(cluster.now(), ends_at);
  }

  const Duration apart = GetParam() * 1ms;
  Instant ends_at;
};
INSTANTIATE_TEST_SUITE_P(ApartByMs, HoldsTogether, testing::Values(25, 400));

TEST_P(HoldsTogether, ThoughOneGroupFallsBehind) {
  ASSERT_NO_FATAL_FAILURE(let_a_group_fall_behind(0s));
  hold(13s);
  ASSERT_NO_FATAL_FAILURE(let_a_group_fall_behind(apart));
  expect_both_or_neither("m");
}

TEST_P(HoldsTogether, OrHasFallenBehindBefore) {
  ASSERT_NO_FATAL_FAILURE(let_a_group_fall_behind(apart));
  for (const char* deciding_key : {"a", "m", "x"}) {
    hold(1s);
    expect_both_or_neither(deciding_key);
  }
}

TEST_P(HoldsTogether, ThoughOneMovesInItsLastSecond) {
  hold(1s);
  move_slowly(cluster.owner_of("m"));
  expect_both_or_neither("a");
}

TEST_P(HoldsTogether, OrIntoTheGroupOfTheOther) {
  hold(1s);
  move_slowly(cluster.owner_of("a"));
  expect_both_or_neither("a");
}

TEST_P(HoldsTogether, OrAgainAndAgainBeforeItsHomeRestarts) {
  hold(20s);
  for (const char* neighbour : {"m", "a", "t"}) move_slowly(cluster.owner_of(neighbour));
  SimulatedServer& home = cluster.home_of("x");
  home.kill();
  home.start();
  expect_both_or_neither("x");
}

TEST_P(HoldsTogether, OrAsAnIntent) {
  Trap& resolutions = cluster.intercept(is_resolving);
  hold(3s);
  move_slowly(cluster.owner_of("m"));
  resolutions.release();
  expect_both_or_neither("a");
}

TEST_P(HoldsTogether, ThoughTheirGroupsAreRelabelled) {
  hold(8s);
  move_slowly(cluster.owner_of("m"));
  for (SimulatedServer& server : cluster.servers()) cluster.set_wall_error(server.host(), 1min);
  expect_both_or_neither("a");
}

TEST_P(HoldsTogether, AClaimThatTakesOneFindsTheOtherGone) {
  ASSERT_TRUE(run({S::put("a0", "alice", 1s), S::put("x seat", "alice", 1s)}).ok());
  move_slowly(cluster.owner_of("m"));
  Result claim{.outcome = Outcome::kNo};
  while (claim.outcome == Outcome::kNo) {
    claim = end(begin(bob, &client::Engine::claim, std::vector<Span>{{"a", 0, 0, 1}}, 1, "bob",
                      ClaimOptions{.with = {S::get("x seat")}}));
  }
  EXPECT_EQ(claim.rows.size(), 1) << claim.message;
}

// Her order's key is absent, in a group where a hold with a later expiry time has just ended.
TEST_P(HoldsTogether, APurchaseDoesNotWaitForTheHoldsOfOthers) {
  ASSERT_NO_FATAL_FAILURE(let_a_group_fall_behind(apart + 400ms));
  ASSERT_TRUE(run({S::put("a seat", "bob", 1s)}).ok());
  ASSERT_TRUE(run({S::put("x seat", "alice", 1300ms)}).ok());
  cluster.wait(1100ms);
  EXPECT_TRUE(run({S::insert("a order", "alice"), S::touch("x seat", {})}).ok());
}

TEST_P(HoldsTogether, ThoughARivalHasTakenTheOneThatEnded) {
  for (const char* deciding_key : {"a", "m"}) {
    hold(1s);
    move_slowly(cluster.owner_of(deciding_key));
    cluster.wait(ends_at - 5ms - cluster.now());
    while (!run({S::insert("a seat", "bob", 1min)}).ok()) ASSERT_LT(cluster.now(), ends_at + 1s);
    const Result result = run({S::get(deciding_key), S::get("a seat"), S::get("x seat")});
    ASSERT_EQ(result.rows.size(), 1) << result.message;
    EXPECT_EQ(result.rows[0].value, "bob");
  }
}

class HoldsTogetherInAnUpgrade : public HoldsTogether {
 protected:
  HoldsTogetherInAnUpgrade() : HoldsTogether(kOldestFeatureLevel) {}
};
INSTANTIATE_TEST_SUITE_P(ApartByMs, HoldsTogetherInAnUpgrade, testing::Values(25));

TEST_P(HoldsTogetherInAnUpgrade, ThoughOneMoves) {
  hold(1s);
  move_slowly(cluster.owner_of("m"));
  expect_both_or_neither("a");
}

TEST_P(HoldsTogetherInAnUpgrade, OrItsGroupIsBehind) {
  ASSERT_NO_FATAL_FAILURE(let_a_group_fall_behind(apart));
  hold(1s);
  expect_both_or_neither("m");
}

// The homes are made to tell each other only what those of release 0.8.0 would. The group of "x"
// is behind that of "a", by less than clocks may differ and still be taken to agree.
class HoldsTogetherBesideAnOlderHome : public HoldsTogetherInAnUpgrade {
 protected:
  enum class Older { kPart, kDecider };

  // Of twenty pairs of holds, each of which is read again and again until it ends.
  int count_half_ended(Older older, const std::string& deciding_key) {
    let_a_group_fall_behind(apart);
    cluster.world().fabric.set_filter([older](Parcel& parcel) {
      pb::Packet packet;
      if (!packet.ParseFromString(parcel.bytes)) return true;
      for (pb::Continuation& call : *packet.mutable_continuations()) make_older(older, call);
      for (pb::Reply& reply : *packet.mutable_replies()) make_older(older, reply);
      parcel.bytes = packet.SerializeAsString();
      return true;
    });
    int half_ended = 0;
    for (int pair = 0; pair < 20; pair++) {
      hold(100ms + pair * 1ms);
      Result result;
      do {
        result = run({S::get(deciding_key), S::get("a seat"), S::get("x seat")});
        EXPECT_TRUE(result.ok()) << result.message;
      } while (result.rows.size() == 2 && cluster.now() < ends_at + 1s);
      if (!result.rows.empty()) half_ended++;
    }
    return half_ended;
  }

 private:
  static void make_older(Older older, pb::Continuation& call) {
    if (older != Older::kDecider || call.write().kind() != pb::Write::PREPARE) return;
    pb::Prepare prepare;
    EXPECT_TRUE(prepare.ParseFromString(call.write().coordination()));
    prepare.clear_compares_ends();
    call.mutable_write()->set_coordination(prepare.SerializeAsString());
  }

  static void make_older(Older older, pb::Reply& reply) {
    pb::PartResult result;
    if (!result.ParseFromString(reply.value()) || !result.has_holds()) return;
    // A decider that is told of no holds compares none.
    result.mutable_holds()->Clear();
    if (older == Older::kPart) {
      result.clear_holds();
      if (reply.expiry_ms() == tree::kNoExpiry) reply.clear_rows_time_ms();
    }
    reply.set_value(result.SerializeAsString());
  }
};
INSTANTIATE_TEST_SUITE_P(ApartByMs, HoldsTogetherBesideAnOlderHome, testing::Values(12));

TEST_P(HoldsTogetherBesideAnOlderHome, APartThatIsAhead) {
  EXPECT_EQ(count_half_ended(Older::kPart, "x"), 0);
}

TEST_P(HoldsTogetherBesideAnOlderHome, APartThatIsBehind) {
  EXPECT_EQ(count_half_ended(Older::kPart, "a"), 0);
}

TEST_P(HoldsTogetherBesideAnOlderHome, ADeciderThatIsBehind) {
  EXPECT_EQ(count_half_ended(Older::kDecider, "x"), 0);
}

TEST_P(HoldsTogetherBesideAnOlderHome, KnownIssueADeciderThatIsAhead) {
  EXPECT_KNOWN_ISSUE("T20", count_half_ended(Older::kDecider, "a") == 0);
}

// The parameter is by how many milliseconds the wall clocks are corrected.
class RelabelledHolds : public HoldsTogether {
 protected:
  void step_the_clocks(Duration by) {
    error += by;
    for (SimulatedServer& server : cluster.servers()) cluster.set_wall_error(server.host(), error);
    cluster.wait(5s);
    if (by < 0s) {
      EXPECT_EQ(cluster.reset_time(), "");
    }
  }
  // Returns at `start`, by when every group has followed the clocks.
  void correct_the_clocks() {
    step_the_clocks(apart);
    ASSERT_LT(cluster.now(), start);
    cluster.wait(start - cluster.now());
  }
  std::chrono::milliseconds until(Duration after_start) {
    return (start + after_start - cluster.now()) / 1ms * 1ms;
  }
  void expect_success(const Result& result) { EXPECT_TRUE(result.ok()) << result.message; }

  const Instant start = cluster.now() + 1min;
  Duration error{};
};
INSTANTIATE_TEST_SUITE_P(ByMs, RelabelledHolds,
                         testing::Values(-5000, -2500, 1500, 2500, 5000, 60000));

TEST_P(RelabelledHolds, ThatEndInTurnDoNotStarveARead) {
  Steps reads;
  for (int seat = 0; seat < 12; seat++) {
    const std::string key = (seat % 2 == 0 ? "a" : "x") + std::to_string(seat);
    ASSERT_TRUE(run({S::put(key, "held", until(seat * 2s))}).ok());
    reads.push_back(S::get(key));
  }
  correct_the_clocks();
  cluster.wait(500ms);
  expect_success(run(reads));
}

// Any shift then takes some hold to the end of another.
TEST_P(RelabelledHolds, NorIfOneEndsEveryMillisecond) {
  Steps reads;
  for (const char* prefix : {"a", "x"}) {
    Steps holds;
    for (int seat = 0; seat < 400; seat++) {
      const auto after_start = prefix[0] == 'a' ? seat * 1ms : std::chrono::abs(apart) + seat * 1ms;
      holds.push_back(S::put(prefix + std::to_string(seat), "held", until(after_start)));
      reads.push_back(S::get(holds.back().key));
    }
    ASSERT_TRUE(run(holds).ok());
  }
  correct_the_clocks();
  cluster.wait(600ms);
  EXPECT_EQ(run(reads).rows.size(), 400);
}

TEST_P(RelabelledHolds, CanBeBoughtAfterTwoCorrections) {
  ASSERT_TRUE(run({S::put("x seat", "alice", until(3s))}).ok());
  ASSERT_TRUE(run({S::put("a older", "bob", until(1s))}).ok());
  step_the_clocks(4s);
  cluster.wait(20s);
  ASSERT_TRUE(run({S::put("m between", "bob", until(1200ms))}).ok());
  correct_the_clocks();
  cluster.wait(1500ms);
  expect_success(run(
      {S::touch("x seat", {}), S::insert("a older", "alice"), S::insert("m between", "alice")}));
}

TEST_P(RelabelledHolds, CanBeBoughtJustAfterOlderAndNewerOnesHaveEnded) {
  ASSERT_TRUE(run({S::put("x seat", "alice", until(3s))}).ok());
  ASSERT_TRUE(run({S::put("a older", "bob", until(1s))}).ok());
  correct_the_clocks();
  ASSERT_TRUE(run({S::put("m newer", "bob", until(1s))}).ok());
  cluster.wait(1500ms);
  expect_success(
      run({S::touch("x seat", {}), S::insert("a older", "alice"), S::insert("m newer", "alice")}));
}

// The key that is found gone has moved since, so only its slice can tell of its hold.
TEST_P(RelabelledHolds, StillEndTogether) {
  hold(until(3s));
  correct_the_clocks();
  move_slowly(cluster.owner_of("m"), 900ms);
  cluster.wait(ends_at + 100ms - cluster.now());
  const GroupId target = cluster.owner_of("t");
  ASSERT_TRUE(cluster.begin_move({"a", "b"}, target));
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.owner_of("a") == target; }));
  ASSERT_FALSE(get("a seat"));
  ASSERT_TRUE(get("x seat"));
  const Result result = run({S::get("a seat"), S::get("x seat")});
  EXPECT_TRUE(result.ok()) << result.message;
  EXPECT_EQ(result.rows.size(), 0);
}

// Alice buys a seat in the last second of her hold. Holds of others have just ended in its group,
// around the expiry time that hers was given before the correction.
class RelabelledHoldsInABusyGroup : public RelabelledHolds {
 protected:
  void hold_the_seat() { ASSERT_TRUE(run({S::put("x seat", "alice", until(3s))}).ok()); }
  void let_other_holds_end() {
    Steps holds;
    for (int seat = 0; seat < 400; seat++) {
      const Duration after_start = 3s - apart + (seat - 200) * 1ms;
      holds.push_back(S::put("x" + std::to_string(seat), "bob", until(after_start)));
    }
    ASSERT_TRUE(run(holds).ok());
    cluster.wait(until(2s));
  }
  void move_the_seat() { ASSERT_EQ(cluster.move({"x", "y"}, cluster.owner_of("m")), ""); }
  Result buy() {
    EXPECT_GT(until(3s), 500ms);
    return run({S::expect("x seat", "alice"), S::put("x seat", "sold")});
  }
};
INSTANTIATE_TEST_SUITE_P(ByMs, RelabelledHoldsInABusyGroup, testing::Values(1500, 2500));

TEST_P(RelabelledHoldsInABusyGroup, CanBeBought) {
  hold_the_seat();
  correct_the_clocks();
  let_other_holds_end();
  expect_success(buy());
}

TEST_P(RelabelledHoldsInABusyGroup, CanBeBoughtAfterAMoveIfNoClockWasCorrected) {
  hold_the_seat();
  cluster.wait(until(0s));
  let_other_holds_end();
  move_the_seat();
  expect_success(buy());
}

TEST_P(RelabelledHoldsInABusyGroup, KnownIssueCanBeBoughtAfterAMove) {
  hold_the_seat();
  correct_the_clocks();
  let_other_holds_end();
  move_the_seat();
  const Result purchase = buy();
  EXPECT_KNOWN_ISSUE("T25", purchase.ok());
  if (purchase.ok()) return;
  // It has waited until the hold ended, and has written nothing.
  EXPECT_EQ(purchase.outcome, Outcome::kNo) << purchase.message;
  EXPECT_GE(cluster.now(), start + 3s - 1ms);
  EXPECT_FALSE(get("x seat"));
}

}  // namespace
}  // namespace roamtree::sim

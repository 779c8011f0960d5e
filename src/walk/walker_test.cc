// A client's walker with the test playing every server.
#include "walk/walker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "walk/testing.h"

namespace roamtree::walk {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;
using ::testing::SizeIs;

class WalkerTest : public ::testing::Test, protected Caller {
 protected:
  // It begins with a route to every key, and a hint and a mirror of the one leaf.
  WalkerTest() {
    directory.update(routing::directory_of({"a:1", "b:1"}));
    walker.routes().learn({}, {kFirstGroup, 1});
    pb::Reply copy;
    copy.set_call(Fetches::kCallBit | 999);
    copy.mutable_node()->assign(leaf->bytes());
    walker.receive(copy);
    start(lookup(100, "a"));
    answer(turn().at(0), leaf);
    outcomes.clear();
  }

  static pb::Continuation lookup(uint64_t call, const std::string& key) {
    pb::Continuation continuation;
    continuation.set_call(call);
    continuation.set_key(key);
    continuation.set_policy(raw(Policy::kFetch));
    continuation.set_timeout_ms(200);
    return continuation;
  }
  void start(pb::Continuation continuation) { walker.walk(continuation); }

  std::vector<routing::ScriptedNetwork::Sent> turn() {
    walker.turn();
    transport.flush();
    return network.take();
  }
  // Without a node, says that the copy is current.
  void answer(const routing::ScriptedNetwork::Sent& fetch, const tree::NodeRef& node = {}) {
    pb::Reply reply;
    reply.set_call(fetch.continuation.call());
    if (fetch.continuation.has_check()) {
      *reply.add_updates() = feed.update_for(fetch.continuation.check(), node);
    } else if (node) {
      reply.mutable_node()->assign(node->bytes());
    }
    walker.receive(reply);
  }

  const tree::NodeRef leaf = routing::leaf_of({}, {"a", "m"});
  ScriptedFeed feed;
  std::map<uint64_t, pb::Reply::Status> outcomes;
  uint64_t retried_call = 0;
  routing::ManualClock clock;
  Random random{1};
  routing::ScriptedNetwork network;
  net::Transport transport{network, clock, PeerId{77}};
  routing::Directory directory{transport};
  Walker walker{
      {.max_waiting = 3, .checks = {.max_waiting_bytes = 3 * footprint(lookup(1, "a")) + 64}},
      clock,
      random,
      transport,
      directory,
      this,
      nullptr};

 private:
  bool may_ship(pb::Continuation& /*continuation*/, PeerId /*server*/) override { return true; }
  void deliver(pb::Reply& reply) override { outcomes[reply.call()] = reply.status(); }
  bool is_retry(uint64_t call) override { return call == retried_call; }
};

TEST_F(WalkerTest, OneVersionCheckCoversTheReadsThatBeganBeforeItWasSent) {
  start(lookup(1, "a"));
  start(lookup(2, "b"));
  const auto checks = turn();
  ASSERT_THAT(checks, SizeIs(1));
  EXPECT_EQ(checks[0].continuation.check().items(0).feed(), feed.id);
  EXPECT_THAT(outcomes, IsEmpty());

  answer(checks[0]);
  turn();
  EXPECT_THAT(outcomes, ElementsAre(Pair(1, pb::Reply::DONE), Pair(2, pb::Reply::NO)));
}

TEST_F(WalkerTest, ACheckThatHasLeftProvesNothingToALaterRead) {
  start(lookup(1, "a"));
  const auto first = turn();
  // Here the home says "unchanged", and then somebody deletes the key and is told so.
  start(lookup(2, "a"));
  answer(first.at(0));
  const auto second = turn();
  EXPECT_THAT(outcomes, ElementsAre(Pair(1, pb::Reply::DONE)));

  feed.erase("a");
  answer(second.at(0));
  turn();
  EXPECT_EQ(outcomes.at(2), pb::Reply::NO);
}

TEST_F(WalkerTest, ARetryIsShippedInCaseItsCheckWasAtFault) {
  retried_call = 1;
  start(lookup(1, "a"));
  EXPECT_TRUE(is_lookup(turn().at(0).continuation));
}

TEST_F(WalkerTest, NoReadWaitsOutAnEarlierCheck) {
  start(lookup(1, "a"));
  const auto first = turn();
  start(lookup(2, "a"));
  EXPECT_THAT(turn(), IsEmpty());
  answer(first.at(0));
  EXPECT_THAT(turn(), SizeIs(1));

  start(lookup(3, "a"));
  EXPECT_THAT(turn(), IsEmpty());
  clock.elapsed += 250us;
  EXPECT_THAT(turn(), SizeIs(1));
}

TEST_F(WalkerTest, AHomeThatFallsSilentGetsEverFewerChecks) {
  Walker roomy({}, clock, random, transport, directory, this, nullptr);
  roomy.routes().learn({}, {kFirstGroup, 1});
  for (uint64_t call = 1; call <= 100; call++, clock.elapsed += 250us) {
    pb::Continuation read = lookup(call, "a");
    read.set_policy(raw(Policy::kStatic));
    roomy.walk(read);
    roomy.turn();
  }
  EXPECT_GT(roomy.counters().version_checks, 1);
  EXPECT_LT(roomy.counters().version_checks, 20);
}

TEST_F(WalkerTest, ABacklogOfReadsWithNoCopyDoesNotFetchTheSameLeavesOverAndOver) {
  Walker cold({}, clock, random, transport, directory, this, nullptr);
  cold.routes().learn({}, {kFirstGroup, 1});
  for (uint64_t call = 1; call <= 1000; call++) {
    pb::Continuation read = lookup(call, "a");
    read.set_policy(raw(Policy::kStatic));
    cold.walk(read);
  }
  cold.turn();
  EXPECT_EQ(cold.counters().version_checks, 1);
  EXPECT_EQ(cold.counters().ships, 1000 - kMaxItemsPerCheck / 2);
}

TEST_F(WalkerTest, AWriteEndsAtTheHomeEvenIfTheCopySaysThatItWouldLose) {
  pb::Continuation insert = lookup(1, "a");
  insert.mutable_write()->set_kind(pb::Write::INSERT);
  start(insert);
  EXPECT_EQ(turn().at(0).continuation.write().leaf().version(), 1);
  EXPECT_THAT(outcomes, IsEmpty());
}

TEST_F(WalkerTest, ALostFetchIsGivenUpSoonHoweverLongItsCallersTimeout) {
  pb::Continuation patient = lookup(1, "a");
  patient.set_timeout_ms(4'000'000'000);
  start(patient);
  EXPECT_EQ(network.address_of(turn().at(0).link), "a:1");
  clock.elapsed += 3s;
  turn();
  EXPECT_EQ(outcomes.at(1), pb::Reply::UNAVAILABLE);
  start(lookup(2, "a"));
  EXPECT_EQ(network.address_of(turn().at(0).link), "b:1");
}

TEST_F(WalkerTest, ANodeThatIsNotTheOneAskedForAnswersNothing) {
  start(lookup(1, "a"));
  feed.id++;
  answer(turn().at(0), routing::leaf_of({"g", ""}));
  EXPECT_TRUE(is_lookup(turn().at(0).continuation));
  EXPECT_THAT(outcomes, IsEmpty());
}

TEST_F(WalkerTest, AWrongFetchedNodeDoesNotSendItsWaitersRoundAgain) {
  pb::Continuation continuation = lookup(1, "a");
  continuation.set_epoch(1);
  walker.back_up(continuation);
  answer(turn().at(0), routing::leaf_of({"g", ""}));
  EXPECT_THAT(turn(), IsEmpty());
  EXPECT_THAT(outcomes, ElementsAre(Pair(1, pb::Reply::UNAVAILABLE)));
}

TEST_F(WalkerTest, ReadsBeyondTheBoundOnWaitingForChecksAreShipped) {
  for (uint64_t call = 1; call <= 4; call++) start(lookup(call, "a"));
  const auto sent = turn();
  ASSERT_THAT(sent, SizeIs(2));
  EXPECT_EQ(sent[0].continuation.call(), 4);
  EXPECT_EQ(sent[1].continuation.check().items(0).reads(), 3);
  EXPECT_THAT(outcomes, IsEmpty());
}

TEST_F(WalkerTest, CallsBeyondTheBoundOnWaitingForFetchesAreShipped) {
  Walker cold({.max_waiting = 3}, clock, random, transport, directory, this, nullptr);
  for (uint64_t call = 1; call <= 10; call++) {
    pb::Continuation read = lookup(call, "a");
    cold.walk(read);
  }
  cold.turn();
  EXPECT_EQ(cold.counters().ships, 7);
  EXPECT_THAT(outcomes, IsEmpty());
}

TEST_F(WalkerTest, ACallIsShippedIfItsFetchIsRefusedForOverload) {
  Walker cold({}, clock, random, transport, directory, this, nullptr);
  cold.routes().learn({}, {kFirstGroup, 1});
  pb::Continuation read = lookup(1, "a");
  cold.walk(read);
  pb::Reply refusal;
  refusal.set_call(turn().at(0).continuation.call());
  refusal.set_status(pb::Reply::OVERLOADED);
  cold.receive(refusal);
  cold.turn();

  EXPECT_THAT(outcomes, IsEmpty());
  const auto sent = turn();
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(sent[0].continuation.call(), 1);
}

TEST_F(WalkerTest, TheBytesThatWaitForFetchesAreBounded) {
  Walker cold({}, clock, random, transport, directory, this, nullptr);
  cold.routes().learn({}, {kFirstGroup, 1});
  const auto walk = [&](pb::Continuation continuation) {
    cold.walk(continuation);
    cold.turn();
  };
  pb::Continuation large = lookup(1, "a");
  large.mutable_write()->mutable_value()->resize(WalkerSettings().max_waiting_bytes);
  walk(large);
  walk(lookup(2, "a"));
  EXPECT_EQ(cold.counters().ships, 1);
  EXPECT_THAT(outcomes, IsEmpty());

  clock.elapsed += 1s;
  cold.turn();
  walk(lookup(3, "a"));
  EXPECT_EQ(cold.counters().ships, 1);
  EXPECT_FALSE(outcomes.contains(3));
}

TEST_F(WalkerTest, BackingUpNeedsARouteOfAHigherEpoch) {
  const auto back_up = [&](uint64_t call, routing::Owner recorded) {
    pb::Continuation continuation = lookup(call, "a");
    continuation.set_epoch(1);
    walker.back_up(continuation);
    answer(turn().at(0), routing::top_leaf_for(recorded));
    return turn();
  };
  EXPECT_THAT(back_up(1, {kFirstGroup, 1}), IsEmpty());
  EXPECT_EQ(outcomes.at(1), pb::Reply::UNAVAILABLE);
  EXPECT_EQ(back_up(2, {GroupId{2}, 2}).at(0).continuation.group(), 2);
}

TEST_F(WalkerTest, AReplyGoesBackTheWayThatItsContinuationCame) {
  pb::Continuation continuation = lookup(1, "a");
  for (const PeerId process : {PeerId{5}, server_id("b:1")}) continuation.add_path(raw(process));
  walker.refuse(continuation, pb::Reply::OVERLOADED);
  turn();
  EXPECT_EQ(network.dialled.back(), "b:1");
  EXPECT_THAT(network.replies.at(0).path(), ElementsAre(5));
}

TEST_F(WalkerTest, PlacesThatMayBeInDifferentTopLeavesAreRefreshedAtOnce) {
  for (const char* key : {"a", "b", "c", "c"}) walker.refresh_top_leaf_at({key});
  walker.refresh_top_leaf_at({"c", true});
  EXPECT_THAT(turn(), SizeIs(4));
}

class TopLeafTest : public WalkerTest {
 protected:
  TopLeafTest() {
    walker.refresh_routes_at({"a"});
    answer(turn().at(0), routing::top_leaf_for(listed));
  }

  const routing::Owner listed{GroupId{2}, 5};
};

TEST_F(TopLeafTest, CallsThatKeepFailingCheckItOnceASecond) {
  size_t checks = 0;
  for (int failure = 0; failure < 250; failure++) {
    clock.elapsed += 10ms;
    walker.doubt_route_at({"a"});
    for (const auto& check : turn()) {
      answer(check);
      checks++;
    }
  }
  EXPECT_EQ(checks, 2);
}

TEST_F(TopLeafTest, ACopyThatOthersKeepFreshStillOverrulesADoubtedRoute) {
  walker.routes().learn({}, {kFirstGroup, 9});
  for (int failure = 0; failure < 8; failure++) {
    clock.elapsed += 500ms;
    walker.refresh_routes_at({"a"});
    answer(turn().at(0));
    walker.doubt_route_at({"a"});
    for (const auto& check : turn()) answer(check);
  }
  EXPECT_EQ(walker.routes().find({"a"}), listed);
}

TEST_F(TopLeafTest, OneThatHasNotChangedIsLearntAgainOnlyWhereItsRouteIsMissing) {
  const auto check = [&] {
    walker.refresh_routes_at({"a"});
    answer(turn().at(0));
  };
  walker.routes().trim(0);
  walker.routes().learn({"a", "b"}, listed);
  check();
  EXPECT_EQ(walker.routes().find({"z"}), std::nullopt);
  walker.routes().trim(0);
  check();
  EXPECT_EQ(walker.routes().find({"z"}), listed);
}

}  // namespace
}  // namespace roamtree::walk

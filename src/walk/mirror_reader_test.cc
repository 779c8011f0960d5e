// A relay's walker, with the test playing the clients and the homes.
#include "walk/mirror_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tree/rows.h"
#include "walk/testing.h"
#include "walk/walker.h"

namespace roamtree::walk {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using Continuations = std::vector<pb::Continuation>;

const PeerId kHome = server_id("home:1");
// Listed as a server, which spares the test its link.
const PeerId kClient = server_id("client:1");
constexpr size_t kMaxHeld = 30;
constexpr size_t kMaxBytesPerTurn = 10'000;

class RelayTest : public ::testing::Test, protected LocalHomes {
 protected:
  RelayTest() {
    directory.update(routing::directory_of({"home:1", "other:1", "client:1"}));
    restart();
  }

  // The relay will mirror whatever it has been offered.
  void restart() {
    const WalkerSettings settings{
        .ranges = {.least_reads = 0, .cost_factor = 0},
        .checks = {.max_waiting_bytes = kMaxHeld * (footprint(lookup("d")) + 8)}};
    relay.emplace(settings, clock, random, transport, directory, nullptr,
                  static_cast<LocalHomes*>(this));
    offer(feed);
  }
  void offer(ScriptedFeed& offered) {
    offered.prices.set_read(1000);
    pb::Reply reply;
    reply.add_path(raw(kClient));
    *reply.mutable_offer() = offered.offer();
    relay->receive(reply);
    turn();
    network.replies.clear();
  }

  static pb::Continuation lookup(const std::string& key) {
    pb::Continuation read;
    read.set_key(key);
    read.set_group(raw(kFirstGroup));
    read.set_epoch(5);
    read.set_policy(raw(Policy::kAdaptive));
    read.set_timeout_ms(200);
    read.set_relay_to(raw(kHome));
    read.add_path(raw(kClient));
    return read;
  }
  static pb::Continuation scan(Position from, const std::string& bound, uint64_t limit = 0) {
    pb::Continuation read = lookup(std::string(from.key));
    read.set_before(from.before);
    read.mutable_scan()->set_bound(bound);
    read.mutable_scan()->set_limit(limit);
    return read;
  }
  static Continuations lookups(const std::string& key, size_t count = 3) {
    return {count, lookup(key)};
  }

  void arrive(Continuations reads) {
    for (pb::Continuation& read : reads) relay->arrive(read);
  }
  // What the relay sends on.
  Continuations turn() {
    clock.elapsed += 1ms;
    relay->turn();
    // Answers bypass the transport here, so it would take the servers for silent and wait.
    transport.hurry_if_holding(0);
    transport.flush();
    Continuations sent;
    for (auto& one : network.take()) sent.push_back(std::move(one.continuation));
    return sent;
  }
  pb::Continuation check_for(Continuations reads) {
    arrive(std::move(reads));
    const Continuations sent = turn();
    EXPECT_THAT(sent, SizeIs(1));
    EXPECT_TRUE(sent.at(0).has_check());
    return sent.at(0);
  }
  static pb::Reply answer_to(const pb::Continuation& check, const ScriptedFeed& from,
                             const tree::NodeRef& node = {}) {
    pb::Reply reply;
    reply.set_call(check.call());
    *reply.add_updates() = from.update_for(check.check(), node);
    return reply;
  }
  void receive(pb::Reply reply) { relay->receive(reply); }
  void answer(const pb::Continuation& check, const tree::NodeRef& node = {}) {
    receive(answer_to(check, feed, node));
  }
  // What each reply to the client holds: its rows' values, or "-" for a key that is absent.
  std::vector<std::string> answers() {
    // Answers bypass the transport here, so it would take the servers for silent and wait.
    transport.hurry_if_holding(0);
    transport.flush();
    std::vector<std::string> all;
    for (const pb::Reply& reply : std::exchange(network.replies, {})) {
      std::string& values = all.emplace_back(reply.status() == pb::Reply::NO ? "-" : reply.value());
      for (tree::RowReader rows(reply.chunk().rows()); const auto row = rows.next();) {
        values += row->value;
      }
      if (reply.chunk().continues()) values += "...";
    }
    return all;
  }
  void give_copy(const tree::NodeRef& node) {
    answer(check_for({lookup(std::string(node->low()))}), node);
    ASSERT_THAT(answers(), SizeIs(1));
  }

  const tree::NodeRef leaf = routing::leaf_of({"c", "m"}, {"d", "e", "f", "j", "k"});
  ScriptedFeed feed{.range = {"c", "t"}};
  routing::ManualClock clock;
  Random random{1};
  routing::ScriptedNetwork network;
  net::Transport transport{
      network, clock, server_id("relay:1"), "relay:1", {.max_pending_bytes = kMaxBytesPerTurn}};
  routing::Directory directory{transport};
  std::optional<Walker> relay;

 private:
  bool take(pb::Continuation& /*continuation*/) override { return false; }
  PeerId leader_of(GroupId /*group*/) override { return kHome; }
};

TEST_F(RelayTest, AMirrorAnswersOnlyTheReadsThatWouldBelieveItsHome) {
  give_copy(leaf);
  pb::Continuation informed = lookup("e");
  informed.set_era(7);
  const pb::Continuation check = check_for({lookup("d"), informed});
  // One client's word must not stop the reads of another.
  EXPECT_EQ(check.era(), 0);
  answer(check);
  const Continuations shipped = turn();
  ASSERT_THAT(shipped, SizeIs(1));
  EXPECT_EQ(shipped[0].era(), 7);
  EXPECT_THAT(answers(), ElementsAre("d"));

  pb::Reply confirmation = answer_to(check_for({informed}), feed);
  confirmation.set_era(7);
  receive(confirmation);
  turn();
  ASSERT_THAT(network.replies, SizeIs(1));
  EXPECT_EQ(network.replies[0].era(), 7);
}

TEST_F(RelayTest, TheReadsOfARangeShareOneItemOfOneCheck) {
  give_copy(leaf);
  give_copy(routing::leaf_of({"m", "t"}, {"p", "q"}));
  const pb::Continuation check = check_for(
      {lookup("d"), lookup("pp"), scan({"k"}, "", 2), scan({"j"}, "t"), scan({"q", true}, "f")});
  ASSERT_THAT(check.check().items(), SizeIs(1));
  EXPECT_EQ(check.check().items(0).reads(), 5);
  EXPECT_THAT(answers(), IsEmpty());

  answer(check);
  answer(check);
  EXPECT_THAT(turn(), IsEmpty());
  EXPECT_THAT(answers(), ElementsAre("d", "-", "kp", "jkpq", "pkjf"));
}

TEST_F(RelayTest, ItsClientsAreNotToldTheHomesPriceForReadsThatItWouldAnswer) {
  feed.prices.set_read(1e9);
  pb::Reply passing;
  passing.add_path(raw(kClient));
  *passing.mutable_offer() = feed.offer();
  receive(passing);
  turn();
  EXPECT_FALSE(std::exchange(network.replies, {}).at(0).has_offer());
}

TEST_F(RelayTest, ItOffersAMirrorAtItsOwnPriceForAReadAndTheHomesForALeaf) {
  feed.prices.set_read(1e9);
  feed.prices.set_leaf(1e8);
  give_copy(leaf);
  std::optional<pb::Prices> offered;
  for (int round = 0; round < 1000 && !offered; round++) {
    answer(check_for({lookup("d")}));
    turn();
    for (const pb::Reply& reply : std::exchange(network.replies, {})) {
      if (reply.has_offer()) offered = reply.offer().prices();
    }
  }
  ASSERT_TRUE(offered);
  EXPECT_LT(offered->read(), 1e6);
  EXPECT_EQ(offered->leaf(), 1e8);
}

TEST_F(RelayTest, UnderThePolicyRouteItOnlyForwards) {
  give_copy(leaf);
  pb::Continuation read = lookup("d");
  read.set_policy(raw(Policy::kRoute));
  arrive({read});
  EXPECT_TRUE(is_lookup(turn().at(0)));
}

TEST_F(RelayTest, ACheckThatHasLeftProvesNothingToALaterRead) {
  give_copy(leaf);
  const pb::Continuation first = check_for(lookups("d"));
  // Here the home says "unchanged", and then somebody deletes the key and is told so.
  arrive(lookups("d"));
  answer(first);
  const Continuations second = turn();
  EXPECT_THAT(answers(), ElementsAre("d", "d", "d"));

  feed.erase("d");
  answer(second.at(0));
  EXPECT_THAT(answers(), ElementsAre("-", "-", "-"));
}

// The late answer is from a home that has since been deposed, and comes while a scan that is newer
// than the deposal still waits for its other home.
TEST_F(RelayTest, ALateAnswerFromAnotherFeedConfirmsNothingForALaterRead) {
  ScriptedFeed next{.range = {"t", ""}, .group = GroupId{2}, .id = 7};
  offer(next);
  const tree::NodeRef last = routing::leaf_of({"m", "t"}, {"p"});
  give_copy(last);
  receive(answer_to(check_for({lookup("u")}), next, routing::leaf_of({"t", ""}, {"u"})));
  pb::Reply late = answer_to(check_for({lookup("p")}), feed, last);
  answers();

  clock.elapsed += CheckSettings().least_wait;
  feed.id++;
  arrive({scan({"m"}, "")});
  const Continuations checks = turn();
  answer(checks.at(0), routing::leaf_of({"m", "t"}));
  receive(late);
  receive(answer_to(checks.at(1), next));
  EXPECT_TRUE(turn().at(0).has_scan());
  EXPECT_THAT(answers(), ElementsAre("p"));
}

TEST_F(RelayTest, AScanOverTwoHomesAsksBothAtOnceAndIsAnsweredHere) {
  ScriptedFeed next{.range = {"t", ""}, .group = GroupId{2}, .id = 7};
  offer(next);
  give_copy(routing::leaf_of({"m", "t"}, {"p"}));
  receive(answer_to(check_for({lookup("u")}), next, routing::leaf_of({"t", ""}, {"u", "v"})));
  answers();

  arrive({scan({"m"}, "")});
  const Continuations checks = turn();
  ASSERT_THAT(checks, SizeIs(2));
  next.erase("u");
  answer(checks[0]);
  EXPECT_THAT(answers(), IsEmpty());
  receive(answer_to(checks[1], next));
  EXPECT_THAT(turn(), IsEmpty());
  EXPECT_THAT(answers(), ElementsAre("pv"));
}

TEST_F(RelayTest, AScanThatWouldLeaveTheMirrorsIsPassedOnAtOnce) {
  give_copy(leaf);
  arrive({scan({"f", true}, "b")});
  EXPECT_TRUE(turn().at(0).has_scan());
  EXPECT_THAT(answers(), IsEmpty());
}

TEST_F(RelayTest, TheRestOfAScanIsShippedAndNotCheckedAgain) {
  give_copy(leaf);
  const pb::Continuation check = check_for({scan({"j"}, "", 2)});
  feed.erase("k");
  answer(check);
  const Continuations sent = turn();
  EXPECT_THAT(answers(), ElementsAre("j..."));
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(sent[0].key(), "m");
  EXPECT_EQ(sent[0].scan().limit(), 1);
  // If the first key's epoch stayed, no route of a lower one would be followed to the next key.
  EXPECT_EQ(sent[0].epoch(), 0);
}

TEST_F(RelayTest, ARefusalOfTheCheckIsPassedToEachRead) {
  give_copy(leaf);
  pb::Reply refusal;
  refusal.set_call(check_for(lookups("d")).call());
  refusal.set_status(pb::Reply::UNAVAILABLE);
  relay->receive(refusal);
  turn();
  ASSERT_THAT(network.replies, SizeIs(3));
  for (const pb::Reply& reply : network.replies) EXPECT_EQ(reply.status(), refusal.status());
}

// The range has moved to a healthy group, and the group that it left cannot say so.
TEST_F(RelayTest, ARangeWhoseChecksKeepFailingIsForgottenHoweverOftenItIsRead) {
  give_copy(leaf);
  pb::Continuation read = lookup("d");
  read.set_group(2);
  pb::Continuation sent;
  for (int reads = 0; reads < 12; reads++, clock.elapsed += 250ms) {
    arrive({read});
    sent = turn().at(0);
    pb::Reply refusal;
    refusal.set_call(sent.call());
    refusal.set_status(pb::Reply::UNAVAILABLE);
    receive(refusal);
  }
  EXPECT_TRUE(is_lookup(sent));
}

TEST_F(RelayTest, AnAnswerFromBeforeARestartIsNotUsed) {
  const pb::Continuation earlier = check_for(lookups("d"));
  restart();
  const pb::Continuation check = check_for(lookups("d"));
  answer(earlier, leaf);
  EXPECT_THAT(answers(), IsEmpty());

  answer(check, routing::leaf_of({"c", "t"}));
  EXPECT_THAT(answers(), ElementsAre("-", "-", "-"));
}

TEST_F(RelayTest, LostChecksHoldOnlySoManyReadsForSoLong) {
  give_copy(leaf);
  check_for(lookups("d", kMaxHeld));
  arrive(lookups("d"));
  EXPECT_THAT(turn(), SizeIs(3));

  clock.elapsed += 1s;
  turn();
  EXPECT_EQ(check_for(lookups("d", kMaxHeld)).check().items(0).reads(), kMaxHeld);
}

TEST_F(RelayTest, AReadThatIsPaddedOutIsNotHeld) {
  pb::Continuation padded = lookup("d");
  pb::Reply unknown_field;
  unknown_field.mutable_offer()->set_low(std::string(100'000, 'x'));
  ASSERT_TRUE(padded.MergeFromString(unknown_field.SerializeAsString()));
  arrive({3, padded});
  EXPECT_THAT(turn(), SizeIs(3));
}

TEST_F(RelayTest, NothingIsRelayedToAHomeThatHasMuchYetToRead) {
  arrive({lookup("z")});
  EXPECT_THAT(turn(), SizeIs(1));
  network.unsent_bytes = net::TransportSettings().max_backlog_bytes + 1;
  arrive({lookup("z")});
  EXPECT_THAT(turn(), IsEmpty());
  EXPECT_EQ(network.replies.at(0).status(), pb::Reply::OVERLOADED);
}

TEST_F(RelayTest, ATurnAnswersOnlySoManyBytesAndLeavesTheRestToTheHome) {
  const std::string value(kMaxBytesPerTurn / 4, 'x');
  const tree::Row row{"d", value};
  const tree::NodeRef large = tree::Node::lone_leaf({"c", "t"}, {&row, 1});
  for (int round = 0; round < 2; round++) {
    answer(check_for(lookups("d", 10)), large);
    EXPECT_THAT(turn(), SizeIs(6));
    EXPECT_THAT(answers(), SizeIs(4));
  }
}

TEST_F(RelayTest, OneCallerCannotSpoilTheCheckForTheOthers) {
  Continuations reads = lookups("d");
  reads[0].set_epoch(UINT64_MAX);
  reads[0].set_timeout_ms(0);
  reads[0].set_group(999);
  reads[0].set_relay_to(raw(server_id("other:1")));
  arrive(reads);
  relay->turn();
  // Answers bypass the transport here, so it would take the servers for silent and wait.
  transport.hurry_if_holding(0);
  transport.flush();
  const auto sent = network.take();
  ASSERT_THAT(sent, SizeIs(1));
  EXPECT_EQ(network.address_of(sent[0].link), "home:1");
  EXPECT_EQ(sent[0].continuation.group(), raw(kFirstGroup));
  EXPECT_EQ(sent[0].continuation.epoch(), 0);
  EXPECT_EQ(sent[0].continuation.timeout_ms(), 150);
}

}  // namespace
}  // namespace roamtree::walk

// A relay's walker, with the test playing the clients and the home.
#include "walk/shared_reads.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "routing/testing.h"
#include "tree/rows.h"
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

class SharedReadsTest : public ::testing::Test, protected LocalHomes {
 protected:
  SharedReadsTest() {
    directory.update(routing::directory_of({"home:1", "other:1", "client:1"}));
    restart();
  }

  void restart() {
    WalkerSettings settings;
    settings.shared_reads.max_held_bytes = kMaxHeld * (footprint(lookup("d")) + 4);
    relay.emplace(settings, clock, random, transport, directory, nullptr,
                  static_cast<LocalHomes*>(this));
    name_hot({"c", "t"});
  }
  void name_hot(const KeyRange& fences) {
    pb::Reply reply;
    reply.add_path(raw(kClient));
    advise(*routing::leaf_of(fences), 0, *reply.mutable_hot_leaf());
    relay->receive(reply);
    turn();
    EXPECT_FALSE(std::exchange(network.replies, {}).at(0).has_hot_leaf());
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
    transport.flush();
    Continuations sent;
    for (routing::ScriptedNetwork::Sent& one : network.take())
      sent.push_back(std::move(one.continuation));
    return sent;
  }
  pb::Continuation check_for(Continuations reads) {
    arrive(std::move(reads));
    const Continuations sent = turn();
    EXPECT_THAT(sent, SizeIs(1));
    EXPECT_TRUE(sent.at(0).has_check());
    return sent.at(0);
  }
  // Without a node, says that the copy is current.
  void answer(const pb::Continuation& check, const tree::NodeRef& node = {}) {
    pb::Reply reply;
    reply.set_call(check.call());
    pb::Finding& finding = *reply.mutable_findings()->add_leaves();
    finding.set_kind(node ? pb::Finding::REPLACED : pb::Finding::UNCHANGED);
    if (node) finding.mutable_node()->assign(node->bytes());
    relay->receive(reply);
  }
  // What each reply to the client holds: its rows' values, or "-" for a key that is absent.
  std::vector<std::string> answers() {
    std::vector<std::string> all;
    for (const pb::Reply& reply : std::exchange(network.replies, {})) {
      std::string& values = all.emplace_back(reply.status() == pb::Reply::NO ? "-" : reply.value());
      for (tree::RowReader rows(reply.chunk().rows()); const auto row = rows.next();) {
        values += row->value;
      }
    }
    return all;
  }
  void give_copy() {
    answer(check_for(lookups("d")), leaf);
    turn();
    ASSERT_THAT(answers(), SizeIs(3));
  }

  const tree::NodeRef leaf = routing::leaf_of({"c", "t"}, {"d", "e", "f", "g", "h", "i", "j", "k"});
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

TEST_F(SharedReadsTest, ReadsOfOneLeafShareACheck) {
  give_copy();
  const pb::Continuation check = check_for(
      {lookup("d"), lookup("dd"), scan({"e"}, "", 2), scan({"j"}, "t"), scan({"f", true}, "c")});
  EXPECT_EQ(check.check().leaves(0).held_version(), leaf->version());
  EXPECT_EQ(check.check().leaves(0).reads(), 5);
  EXPECT_THAT(answers(), IsEmpty());

  answer(check);
  answer(check);
  EXPECT_THAT(turn(), IsEmpty());
  EXPECT_THAT(answers(), ElementsAre("d", "-", "ef", "jk", "ed"));
}

TEST_F(SharedReadsTest, ACheckThatHasLeftProvesNothingToALaterRead) {
  give_copy();
  const pb::Continuation first = check_for(lookups("d"));
  // Here the home says "unchanged", and then somebody deletes the key and is told so.
  arrive(lookups("d"));
  answer(first);
  const Continuations second = turn();
  EXPECT_THAT(answers(), ElementsAre("d", "d", "d"));

  answer(second.at(0), routing::leaf_of({"c", "t"}, {}, 2));
  turn();
  EXPECT_THAT(answers(), ElementsAre("-", "-", "-"));
}

TEST_F(SharedReadsTest, UnchangedSpeaksOfTheCopyThatWasAskedAbout) {
  const pb::Continuation late = check_for(lookups("d"));
  answer(check_for(lookups("d")), routing::leaf_of({"c", "t"}, {}, 2));
  const pb::Continuation check = check_for(lookups("d"));
  answer(late, leaf);
  turn();
  answers();

  answer(check);
  turn();
  EXPECT_THAT(answers(), ElementsAre("-", "-", "-"));
}

TEST_F(SharedReadsTest, WhatDoesNotEndInTheCheckedLeafIsPassedOnWhole) {
  const Continuations beyond = {scan({"j"}, "", 3), scan({"d"}, "u"), scan({"f", true}, "b"),
                                scan({"f", true}, "", 3), lookup("p")};
  answer(check_for(beyond), routing::leaf_of({"c", "m"}, {"d", "e", "j", "k"}));
  const Continuations sent = turn();
  EXPECT_THAT(answers(), IsEmpty());
  ASSERT_THAT(sent, SizeIs(beyond.size()));
  for (size_t index = 0; index < sent.size(); index++) {
    pb::Continuation relayed = beyond[index];
    relayed.clear_relay_to();
    relayed.set_relayed(true);
    EXPECT_EQ(sent[index].SerializeAsString(), relayed.SerializeAsString()) << index;
  }
}

TEST_F(SharedReadsTest, ARefusalOfTheCheckIsPassedToEachRead) {
  give_copy();
  pb::Reply refusal;
  refusal.set_call(check_for(lookups("d")).call());
  refusal.set_status(pb::Reply::UNAVAILABLE);
  relay->receive(refusal);
  turn();
  ASSERT_THAT(network.replies, SizeIs(3));
  for (const pb::Reply& reply : network.replies) EXPECT_EQ(reply.status(), refusal.status());
}

TEST_F(SharedReadsTest, AnAnswerFromBeforeARestartIsNotUsed) {
  const pb::Continuation earlier = check_for(lookups("d"));
  restart();
  const pb::Continuation check = check_for(lookups("d"));
  answer(earlier, leaf);
  turn();
  EXPECT_THAT(answers(), IsEmpty());

  answer(check, routing::leaf_of({"c", "t"}, {}, 2));
  turn();
  EXPECT_THAT(answers(), ElementsAre("-", "-", "-"));
}

TEST_F(SharedReadsTest, LostChecksHoldOnlySoManyReadsForSoLong) {
  for (size_t held = 0; held < kMaxHeld; held += 3) check_for(lookups("d"));
  arrive(lookups("d"));
  EXPECT_THAT(turn(), SizeIs(3));

  clock.elapsed += 1s;
  turn();
  name_hot({"c", "t"});
  EXPECT_EQ(check_for(lookups("d", kMaxHeld)).check().leaves(0).reads(), kMaxHeld);
}

TEST_F(SharedReadsTest, AReadThatIsPaddedOutIsNotHeld) {
  pb::Continuation padded = lookup("d");
  pb::Reply unknown_field;
  unknown_field.mutable_hot_leaf()->set_low(std::string(100'000, 'x'));
  ASSERT_TRUE(padded.MergeFromString(unknown_field.SerializeAsString()));
  arrive({3, padded});
  EXPECT_THAT(turn(), SizeIs(3));
}

TEST_F(SharedReadsTest, NothingIsRelayedToAHomeThatHasMuchYetToRead) {
  arrive({lookup("z")});
  EXPECT_THAT(turn(), SizeIs(1));
  network.unsent_bytes = net::TransportSettings().max_backlog_bytes + 1;
  arrive({lookup("z")});
  EXPECT_THAT(turn(), IsEmpty());
  EXPECT_EQ(network.replies.at(0).status(), pb::Reply::OVERLOADED);
}

TEST_F(SharedReadsTest, ATurnAnswersOnlySoManyBytesAndLeavesTheRestToTheHome) {
  const std::string value(kMaxBytesPerTurn / 4, 'x');
  const tree::Row row{"d", value};
  const tree::NodeRef large = tree::Node::lone_leaf({"c", "t"}, {&row, 1}, leaf->id(), 1);
  for (int round = 0; round < 2; round++) {
    answer(check_for(lookups("d", 10)), large);
    EXPECT_THAT(turn(), SizeIs(6));
    EXPECT_THAT(answers(), SizeIs(4));
  }
}

TEST_F(SharedReadsTest, OneCallerCannotSpoilTheCheckForTheOthers) {
  Continuations reads = lookups("d");
  reads[0].set_epoch(UINT64_MAX);
  reads[0].set_timeout_ms(0);
  reads[0].set_policy(raw(Policy::kShip));
  const pb::Continuation check = check_for(reads);
  EXPECT_EQ(check.epoch(), 5);
  EXPECT_EQ(check.timeout_ms(), 200);
  EXPECT_EQ(policy_of(check), Policy::kAdaptive);

  reads = lookups("d", 4);
  reads[0].set_group(999);
  arrive(reads);
  const Continuations sent = turn();
  EXPECT_THAT(sent, SizeIs(4));
  EXPECT_EQ(std::ranges::count(sent, raw(kFirstGroup), &pb::Continuation::group), 3);
}

TEST_F(SharedReadsTest, BothHalvesAreSharedAfterASplitThoughReadsNeverPause) {
  const pb::Continuation before = check_for(lookups("d"));
  arrive(lookups("d"));
  answer(before, routing::leaf_of({"c", "m"}, {"d"}));
  turn();
  answers();
  name_hot({"c", "m"});
  name_hot({"m", "t"});
  check_for(lookups("d"));
  check_for(lookups("p"));
}

}  // namespace
}  // namespace roamtree::walk

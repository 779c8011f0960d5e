#include "routing/relays.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/serialize.h"
#include "routing/corrections.h"
#include "routing/testing.h"

namespace roamtree::routing {
namespace {

class RelaysTest : public ::testing::Test {
 protected:
  // A server's zone is the first letter of its address.
  void list(const std::vector<std::string>& addresses) {
    pb::Directory next =
        directory_of({"a:1", "a:2", "a:3", "b:1", "c:1"}, directory.get().version() + 1);
    for (auto& server : *next.mutable_servers()) server.set_zone(server.address().substr(0, 1));
    for (const std::string& relay : addresses)
      next.mutable_topology()->add_relays(raw(server_id(relay)));
    next.mutable_topology()->set_gap_us(5000);
    directory.update(next);
    relays.follow_directory();
  }

  void send() {
    pb::Continuation read;
    read.set_group(1);
    transport.post(relays.relay_for(Way::kUsualRelay), flow::Urgency::kAtOnce, read);
    transport.flush();
    relays.watch();
  }

  void hear_first() {
    pb::Packet packet;
    packet.set_sender(raw(relays.first()));
    ASSERT_NE(transport.open(transport.connect(relays.first()), serialize(packet)), nullptr);
    relays.review(clock.now());
  }

  void hear(PeerId relay, float busy) {
    pb::Packet packet;
    packet.set_sender(raw(relay));
    flow::Signal{.busy = busy}.state(*packet.mutable_signal());
    ASSERT_NE(transport.open(transport.connect(relay), serialize(packet)), nullptr);
  }

  // For a second, the usual relay and whichever is asked say how busy they are. Returns how many
  // questions there were.
  int run_with(const std::map<std::string, float>& busy) {
    int questions = 0;
    for (int turn = 0; turn < 100; turn++) {
      clock.elapsed += 10ms;
      for (const auto& [address, share] : busy) {
        const bool is_asked = transport.has_packet_for(server_id(address));
        questions += is_asked ? 1 : 0;
        if (is_asked || server_id(address) == relays.usual()) hear(server_id(address), share);
      }
      transport.flush();
      relays.review(clock.now());
    }
    return questions;
  }

  bool stalls_after(Duration silence) {
    clock.elapsed += silence;
    return relays.review(clock.now());
  }

  // Returns how often the relay was taken to have stalled.
  int exchange(int packets, Duration wait) {
    int stalls = 0;
    for (int packet = 0; packet < packets; packet++) {
      send();
      stalls += stalls_after(wait) ? 1 : 0;
      hear_first();
    }
    return stalls;
  }

  ManualClock clock;
  ScriptedNetwork network;
  Random random{1};
  net::Transport transport{network, clock, PeerId{1}};
  Directory directory{transport};
  Relays relays{random, directory, transport};
};

TEST_F(RelaysTest, AClientGoesDirectWhileItWouldFillAPacketToEveryHome) {
  list({"a:1", "b:1"});
  const auto is_relayed_with = [&](uint32_t calls_for_each_home) {
    for (int gap = 0; gap < 100; gap++) {
      relays.note_shipped(3 * calls_for_each_home);
      stalls_after(5ms);
    }
    return relays.relay_for(Way::kUsualRelay) != kNobody;
  };
  EXPECT_TRUE(is_relayed_with(50));
  EXPECT_FALSE(is_relayed_with(70));
  EXPECT_NE(relays.relay_for(Way::kOtherRelay), kNobody) << "for a home that it cannot reach";
  EXPECT_FALSE(is_relayed_with(50));
  EXPECT_TRUE(is_relayed_with(20));
}

TEST_F(RelaysTest, AClientKeepsItsRelayWhileItIsListedAndThenTakesItsReplacement) {
  list({"a:1"});
  list({"b:1", "a:2", "a:3", "a:1"});
  EXPECT_EQ(relays.first(), server_id("a:1"));
  EXPECT_EQ(relays.second(), server_id("b:1")) << "the only one in another zone";
  list({"b:1", "a:2", "a:3", "c:1"});
  EXPECT_EQ(relays.first(), server_id("c:1"));
  list({});
  EXPECT_EQ(relays.relay_for(Way::kUsualRelay), kNobody);
}

TEST_F(RelaysTest, OnlyItsOwnRelayCanSendItOnAndOnlyToAListedOne) {
  list({"a:1"});
  list({"a:1", "b:1"});
  relays.transfer(server_id("b:1"), server_id("b:1"));
  relays.transfer(server_id("a:1"), server_id("c:1"));
  EXPECT_EQ(relays.first(), server_id("a:1"));
  relays.transfer(server_id("a:1"), server_id("b:1"));
  relays.review(clock.now());
  EXPECT_EQ(relays.relay_for(Way::kUsualRelay), server_id("a:1")) << "until the link is open";
  hear_first();
  EXPECT_EQ(relays.relay_for(Way::kUsualRelay), server_id("b:1"));
  EXPECT_EQ(relays.relay_for(Way::kOtherRelay), server_id("a:1"));
}

TEST_F(RelaysTest, ItStaysWithAWorkingRelayIfItIsSentToADeadOne) {
  list({"a:1"});
  list({"a:1", "b:1"});
  relays.transfer(server_id("a:1"), server_id("b:1"));
  run_with({{"a:1", 0.5F}});
  EXPECT_EQ(relays.usual(), server_id("a:1"));
  send();
  stalls_after(100ms);
  EXPECT_EQ(relays.usual(), server_id("b:1")) << "the former one has stalled";
}

TEST_F(RelaysTest, ItKeepsToItsSecondUntilTheReplacementOfItsFirstHasAnswered) {
  list({"a:1"});
  list({"a:1", "b:1"});
  directory.suspect(server_id("a:1"));
  run_with({{"b:1", 0.5F}});
  list({"c:1", "b:1"});
  run_with({{"b:1", 0.5F}});
  EXPECT_EQ(relays.usual(), server_id("b:1"));
  hear_first();
  EXPECT_EQ(relays.usual(), server_id("c:1"));
}

TEST_F(RelaysTest, ItLeavesAFullRelayOnlyForOneThatHasRoom) {
  list({"a:1"});
  list({"a:1", "b:1"});
  EXPECT_EQ(run_with({{"a:1", 0.9F}, {"b:1", 0.1F}}), 0);
  EXPECT_GT(run_with({{"a:1", 1}, {"b:1", 0.9F}}), 0);
  EXPECT_EQ(relays.usual(), server_id("a:1"));
  run_with({{"a:1", 1}, {"b:1", 0.5F}});
  EXPECT_EQ(relays.first(), server_id("b:1"));
  EXPECT_EQ(relays.second(), server_id("a:1"));
  EXPECT_EQ(relays.usual(), server_id("b:1"));
}

TEST_F(RelaysTest, WithItsFirstGoneItLeavesAFullSecondForAThird) {
  list({"a:1"});
  list({"a:1", "b:1"});
  list({"a:1", "b:1", "c:1"});
  directory.suspect(server_id("a:1"));
  for (int second = 0; second < 10; second++) run_with({{"b:1", 1}, {"c:1", 0.5F}});
  EXPECT_EQ(relays.usual(), server_id("c:1"));
  EXPECT_EQ(relays.first(), server_id("a:1")) << "whose replacement it will take";
}

TEST_F(RelaysTest, ItUsesTheSecondDuringAStallAndThenReturns) {
  list({"a:1", "b:1"});
  ASSERT_EQ(exchange(500, 3ms), 0);
  send();
  EXPECT_FALSE(stalls_after(9ms));
  EXPECT_TRUE(stalls_after(3ms));
  EXPECT_FALSE(stalls_after(50ms)) << "its calls are repeated only once";
  EXPECT_EQ(relays.relay_for(Way::kUsualRelay), relays.second());
  hear_first();
  EXPECT_EQ(relays.relay_for(Way::kUsualRelay), relays.first());
}

TEST_F(RelaysTest, ARelayThatIsAlwaysSlowSoonCountsAsSound) {
  list({"a:1", "b:1"});
  exchange(500, 1ms);
  EXPECT_LT(exchange(100, 150ms), 6);
}

TEST_F(RelaysTest, RepeatsAddAtMostATenth) {
  list({"a:1", "b:1"});
  exchange(200, 1ms);
  int repeats = 0;
  while (relays.may_repeat()) repeats++;
  EXPECT_EQ(repeats, 20);
}

TEST_F(RelaysTest, WithBothRelaysSuspectedItGoesDirect) {
  list({"a:1", "b:1", "c:1"});
  directory.suspect(relays.first());
  relays.review(clock.now());
  EXPECT_EQ(relays.relay_for(Way::kUsualRelay), relays.second());
  directory.suspect(relays.second());
  relays.review(clock.now());
  EXPECT_EQ(relays.relay_for(Way::kUsualRelay), kNobody);
}

TEST(WayAfter, ARequestThatKeepsFailingTriesEveryWay) {
  std::set<Way> after_timeouts;
  std::set<Way> after_refusals;
  for (int failures = 0; failures <= 2; failures++)
    after_timeouts.insert(way_after(failures, 0, false));
  for (int failures = 0; failures <= 6; failures++)
    after_refusals.insert(way_after(0, failures, false));
  EXPECT_EQ(after_timeouts.size(), 3);
  EXPECT_EQ(after_refusals.size(), 3);
}

TEST(WayAfter, OverloadSeldomChangesIt) {
  std::multiset<Way> ways;
  for (int refusals = 1; refusals <= 18; refusals++) ways.insert(way_after(0, refusals, true));
  EXPECT_EQ(ways.count(Way::kOtherRelay), 3);
  EXPECT_EQ(ways.count(Way::kDirect), 1);
}

TEST(Corrections, ARelaySendsOtherClientsAfterAMovedRangeForAMoment) {
  Corrections corrections;
  const auto relayed = [&](const char* key, uint64_t epoch) {
    pb::Continuation read;
    read.set_key(key);
    read.set_group(1);
    read.set_epoch(epoch);
    read.set_relay_to(11);
    corrections.apply(read);
    return std::tuple(read.group(), read.relay_to(), read.detoured());
  };
  pb::Reply reply;
  *reply.mutable_route() = make_route({"m", "p"}, {GroupId{2}, 5});
  reply.mutable_leader()->set_group(2);
  reply.mutable_leader()->set_server(22);
  corrections.note(reply, Instant(1s));
  EXPECT_EQ(relayed("n", 4), std::tuple(2U, 22U, true));
  EXPECT_EQ(relayed("a", 4), std::tuple(1U, 11U, false));
  EXPECT_EQ(relayed("n", 6), std::tuple(1U, 11U, false)) << "the client knows better";
  corrections.forget_if_old(Instant(2s));
  EXPECT_EQ(relayed("n", 4), std::tuple(1U, 11U, false));
}

}  // namespace
}  // namespace roamtree::routing

#include "routing/relays.h"

#include <gtest/gtest.h>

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

  bool stalls_after(Duration silence) {
    clock.elapsed += silence;
    return relays.review(clock.now()) != kNobody;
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

class InvitedClient : public RelaysTest {
 protected:
  static constexpr Duration kConvoy = 10ms;

  InvitedClient() {
    list({"a:1", "b:1"});
    invite(relays.second(), 1000);
    for (int convoy = 0; convoy < 3; convoy++) {
      EXPECT_EQ(board(), relays.first());
      clock.elapsed += kConvoy;
      invite(relays.first(), 70);
    }
  }

  // Returns the relay that the calls went to.
  PeerId board() {
    const PeerId relay = relays.usual();
    transport.post(relay, flow::Urgency::kBatched, {});
    relays.board();
    transport.flush();
    return relay;
  }
  void invite(PeerId relay, uint32_t calls) {
    pb::Packet packet;
    packet.set_sender(raw(relay));
    packet.set_invitation(calls);
    ASSERT_NE(transport.open(transport.connect(relay), serialize(packet)), nullptr);
    relays.review(clock.now());
  }
  uint32_t room_after(Duration wait) {
    stalls_after(wait);
    return relays.room();
  }
};

TEST_F(InvitedClient, KeepsAnInvitationUntilItHasCallsAndThenWaitsForTheNext) {
  relays.board();
  EXPECT_EQ(room_after(1s), 70);
  EXPECT_EQ(board(), relays.first());
  EXPECT_EQ(room_after(kConvoy), 0);
  invite(relays.first(), 30);
  EXPECT_EQ(relays.room(), 30);
}

TEST_F(InvitedClient, GivesItsCallsToTheSecondRelayWhileTheFirstIsOverdue) {
  board();
  EXPECT_EQ(relays.opens_at(), clock.now() + kConvoy * 3 / 2);
  clock.elapsed += kConvoy / 2;
  for (int convoy = 0; convoy < 20; convoy++) {
    clock.elapsed += kConvoy;
    invite(relays.second(), 50);
    EXPECT_EQ(relays.room(), 50);
    EXPECT_EQ(board(), relays.second());
    EXPECT_EQ(relays.room(), 0);
  }
  invite(relays.first(), 30);
  EXPECT_EQ(board(), relays.first());
}

TEST_F(InvitedClient, FindsThatARelayHasStalledAfterAPacketWithNoInvitation) {
  board();
  relays.watch();
  clock.elapsed += 1ms;
  invite(relays.first(), 0);
  EXPECT_NE(relays.watch(), kNever);
  EXPECT_TRUE(stalls_after(200ms));
}

TEST_F(InvitedClient, SendsUnaskedIfNeitherRelayAsks) {
  board();
  EXPECT_GT(room_after(2 * kConvoy), 0);
  board();
  EXPECT_EQ(room_after(39ms), 0);
  EXPECT_GT(room_after(1ms), 0);
}

TEST_F(InvitedClient, ReturnsToARelayThatHasLostAnInvitationButIsHeard) {
  board();
  clock.elapsed += 1s;
  invite(relays.first(), 0);
  EXPECT_GT(relays.room(), 0);
  EXPECT_EQ(board(), relays.first());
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

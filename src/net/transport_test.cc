#include "net/transport.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "flow/batching.h"
#include "net/parse_packet.h"

namespace roamtree::net {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using enum flow::Urgency;

struct FakeClock : Clock {
  Instant now() const override { return Instant(1h + elapsed); }
  WallTime wall() const override { return from_unix_ms(1'000'000 + elapsed / 1ms); }
  Duration elapsed{};
};

// Links that are dialled count from one.
struct FakeNetwork : Network {
  LinkId dial(const std::string& address) override {
    dialled.push_back(address);
    return LinkId{dialled.size()};
  }
  void send(LinkId link, std::string_view packet) override {
    sent_on.push_back(link);
    sent.emplace_back(packet);
    EXPECT_LE(packet.size(), kMaxPacketBytes);
    last_sent.ParseFromString(std::string(packet));
    for (const pb::Reply& reply : last_sent.replies()) calls.push_back(reply.call());
  }
  size_t backlog(LinkId /*link*/) const override { return unread_bytes; }
  void close(LinkId link) override { closed.push_back(link); }
  LoopTimes loop_times() const override { return times; }
  void set_pace(Duration wanted) override { pace = wanted; }

  size_t unread_bytes = 0;
  LoopTimes times;
  Duration pace{};
  std::vector<std::string> dialled;
  std::vector<LinkId> sent_on;
  std::vector<std::string> sent;
  std::vector<LinkId> closed;
  pb::Packet last_sent;
  std::vector<uint64_t> calls;
};

constexpr LinkId kDialled{1};
constexpr LinkId kAccepted{100};
constexpr PeerId kClient{77};
constexpr uint64_t kCluster = 5;

class TransportTest : public ::testing::Test {
 protected:
  static std::string packet_from(PeerId sender, uint64_t cluster = kCluster, uint64_t wall_ms = 0) {
    pb::Packet packet;
    packet.set_sender(raw(sender));
    packet.set_cluster(cluster);
    packet.set_steady_ms(wall_ms);
    packet.set_feature_level(raw(kOldestFeatureLevel));
    return packet.SerializeAsString();
  }
  void send_to(PeerId peer) {
    transport.to(peer).add_replies();
    transport.flush();
  }

  FakeClock clock;
  FakeNetwork network;
  Transport transport{network, clock, server_id("a:1"), "a:1"};
  const PeerId server = transport.introduce("b:1");
};

TEST_F(TransportTest, ManyCallsAreDividedAmongSectionsThatArriveOnlyOnce) {
  std::string calls;
  for (uint64_t call = 0; call <= kMostCallsInSection; call++) {
    append_call(calls, {.call = call, .key = "k"});
  }
  transport.post_section(server, kAtOnce, {.demand = 7}, calls, kMostCallsInSection + 1);
  transport.flush();
  ASSERT_THAT(network.sent, SizeIs(1));

  Transport receiver{network, clock, server, "b:1"};
  std::string arrived;
  std::vector<int> demands;
  for (int copy = 0; copy < 2; copy++) {
    ASSERT_NE(receiver.open(kAccepted, network.sent[0]), nullptr);
    receiver.for_each_call_section([&](const CallSection& section) {
      arrived += section.calls;
      demands.push_back(section.header.demand);
    });
  }
  EXPECT_EQ(arrived, calls);
  EXPECT_THAT(demands, ElementsAre(7, 0));
}

TEST_F(TransportTest, OnlyALargeClusterClosesIdleLinksBetweenServers) {
  const PeerId busy = transport.introduce("c:1");
  send_to(server);
  const auto run_for_minutes = [&] {
    for (int step = 0; step < 20; step++, clock.elapsed += 10s) send_to(busy);
  };
  transport.set_cluster_size(120);
  run_for_minutes();
  EXPECT_TRUE(network.closed.empty());
  transport.set_cluster_size(1000);
  run_for_minutes();
  EXPECT_THAT(network.closed, ElementsAre(kDialled));
  send_to(server);
  EXPECT_THAT(network.dialled, ElementsAre("b:1", "c:1", "b:1"));
}

TEST_F(TransportTest, AServerThatClosesAnIdleLinkIsNotTakenForLost) {
  transport.set_cluster_size(1000);
  ASSERT_NE(transport.open(kAccepted, packet_from(server)), nullptr);
  clock.elapsed += 60s;
  EXPECT_EQ(transport.link_closed(kAccepted), kNobody);
  EXPECT_FALSE(transport.is_down(server));
  ASSERT_NE(transport.open(LinkId{101}, packet_from(server)), nullptr);
  clock.elapsed += 1s;
  EXPECT_EQ(transport.link_closed(LinkId{101}), server);
}

TEST_F(TransportTest, OnlyAModestCallerMayAddToAQueueBetweenServers) {
  pb::Continuation greedy;
  greedy.set_priority(0);
  pb::Continuation modest;
  modest.set_priority(kTopPriority);
  send_to(server);
  EXPECT_FALSE(transport.would_clog(server, greedy));
  network.unread_bytes = 3 << 20;
  EXPECT_TRUE(transport.would_clog(server, greedy));
  network.unread_bytes = 1 << 30;
  EXPECT_FALSE(transport.would_clog(server, modest));

  // Now the queue is in the kernel, and shows in echoes that stay late.
  network.unread_bytes = 0;
  for (const bool has_stood : {false, true}) {
    clock.elapsed += 200ms;
    pb::Packet late;
    late.ParseFromString(packet_from(server, kCluster, to_unix_ms(clock.wall())));
    late.set_echoed_steady_ms(to_unix_ms(clock.wall() - 500ms));
    ASSERT_NE(transport.open(kDialled, late.SerializeAsString(), clock.now()), nullptr);
    EXPECT_EQ(transport.would_clog(server, greedy), has_stood);
  }
  clock.elapsed += 2s;
  transport.flush();
  EXPECT_FALSE(transport.would_clog(server, greedy));
}

TEST_F(TransportTest, TheLateEchoOfAServerThatWasPausedIsSoonForgotten) {
  pb::Continuation greedy;
  greedy.set_priority(0);
  send_to(server);
  pb::Packet late;
  late.ParseFromString(packet_from(server, kCluster, to_unix_ms(clock.wall())));
  late.set_echoed_steady_ms(to_unix_ms(clock.wall() - 3s));
  ASSERT_NE(transport.open(kDialled, late.SerializeAsString(), clock.now()), nullptr);
  clock.elapsed += 2s;
  const std::string unasked = packet_from(server, kCluster, to_unix_ms(clock.wall()));
  ASSERT_NE(transport.open(kDialled, unasked, clock.now()), nullptr);
  EXPECT_FALSE(transport.would_clog(server, greedy));
}

TEST_F(TransportTest, EachPriorityBelowTheTopAllowsALongerQueue) {
  pb::Continuation continuation;
  send_to(server);
  network.unread_bytes = 3 << 20;
  transport.post_replies(server, flow::Urgency::kAtOnce, std::string(2 << 20, 'x'));
  continuation.set_priority(1);
  EXPECT_TRUE(transport.would_clog(server, continuation));
  continuation.set_priority(2);
  EXPECT_FALSE(transport.would_clog(server, continuation));
}

TEST_F(TransportTest, SendsOnePacketForEachPeerAndTurn) {
  transport.to(server).add_replies();
  transport.to(server).add_replies();
  EXPECT_THAT(network.dialled, IsEmpty());
  transport.flush();
  transport.flush();
  EXPECT_THAT(network.dialled, ElementsAre("b:1"));
  EXPECT_THAT(network.sent_on, ElementsAre(kDialled));
  EXPECT_EQ(network.last_sent.replies_size(), 2);
  EXPECT_EQ(network.last_sent.sender(), raw(transport.self()));
}

class Batching : public TransportTest {
 protected:
  void hear(const flow::Signal& signal) {
    pb::Packet packet;
    packet.set_sender(raw(server));
    signal.state(*packet.mutable_signal());
    transport.open(kDialled, packet.SerializeAsString());
  }
  // Returns how long it must wait.
  Duration post(flow::Urgency urgency) {
    pb::Continuation passed_on;
    passed_on.set_relayed(true);
    transport.post(server, urgency, passed_on);
    const Instant due = transport.flush();
    return due == kNever ? 0ns : due - clock.now();
  }

  static constexpr Duration kGap = 4ms;
};

TEST_F(Batching, WaitsOnlyForTheClustersGapHoweverBusyThePeerIs) {
  EXPECT_EQ(post(kBatched), 0ns);
  hear({.busy = 0.9F, .overhead = 0.5F, .network = 2ms});
  EXPECT_EQ(post(kBatched), 0ns);
  transport.set_cluster_gap(kGap);
  EXPECT_EQ(post(kBatched), kGap);
  EXPECT_EQ(transport.next_departure(server), clock.now() + kGap);
}

TEST_F(Batching, WhatCanWaitLeavesWithWhatCannotOrAfterAQuietGap) {
  transport.set_cluster_gap(kGap);
  post(kAtOnce);
  EXPECT_GT(post(kPiggybacked), kGap);
  EXPECT_EQ(post(kAtOnce), 0ns);
  EXPECT_EQ(network.last_sent.continuations_size(), 2);
  clock.elapsed += kGap;
  hear({});
  EXPECT_EQ(post(kBatched), 0ns);
}

TEST_F(Batching, APacketWaitsHalfAGapLongerUnlessThePeerHasSpokenSinceTheLast) {
  transport.set_cluster_gap(kGap);
  post(kAtOnce);
  clock.elapsed += kGap;
  EXPECT_EQ(post(kBatched), kGap / 2);
  hear({});
  EXPECT_EQ(transport.flush(), kNever);
}

TEST_F(Batching, OnlyAClientStretchesItsGapWhenItIsWokenLate) {
  Transport client(network, clock, PeerId{1});
  client.introduce("b:1");
  client.set_cluster_gap(kGap);
  transport.set_cluster_gap(kGap);
  for (int turn = 0; turn < 100; turn++) {
    clock.elapsed += 10ms;
    network.times.note_wake_up(kGap);
    client.flush();
    transport.flush();
  }
  EXPECT_GT(client.gap_to(server), kGap * 3 / 2);
  EXPECT_EQ(transport.gap_to(server), kGap);
  EXPECT_EQ(network.pace, flow::turn_for(kGap));
}

// Otherwise the wait itself would have requests refused, and their refusals would wait in turn.
TEST_F(TransportTest, APacketIsNotLeftToFillOnceItHasReachedABound) {
  for (const TransportSettings& settings :
       {TransportSettings{.max_pending_bytes = 1}, TransportSettings{.max_backlog_bytes = 1}}) {
    Transport bounded(network, clock, server_id("a:1"), "a:1", settings);
    bounded.introduce("b:1");
    bounded.set_cluster_gap(4ms);
    for (int turn = 0; turn < 2; turn++) {
      bounded.reply_to(server, flow::Urgency::kBatched).set_call(1);
      EXPECT_EQ(bounded.flush(), kNever);
      EXPECT_FALSE(bounded.is_full() || bounded.is_backlogged(server));
    }
  }
}

TEST_F(Batching, NothingWaitsOnceAllOfAClientsCallsAreHeld) {
  post(kAtOnce);
  transport.set_cluster_gap(kGap);
  post(kBatched);
  transport.hurry_if_holding(2);
  EXPECT_NE(transport.flush(), kNever);
  transport.hurry_if_holding(1);
  EXPECT_EQ(transport.flush(), kNever);
}

TEST_F(TransportTest, IgnoresServersThatAreOlderThanItsRequiredLevel) {
  const auto is_heard_at = [&](FeatureLevel level) {
    pb::Packet packet;
    packet.set_sender(raw(server));
    packet.set_steady_ms(1);
    packet.set_feature_level(raw(level));
    return transport.open(kDialled, packet.SerializeAsString()) != nullptr;
  };
  EXPECT_FALSE(is_heard_at(FeatureLevel{raw(kOldestFeatureLevel) - 1}));
  EXPECT_TRUE(is_heard_at(kOldestFeatureLevel));
  transport.require_feature_level(kNewestFeatureLevel);
  EXPECT_FALSE(is_heard_at(kOldestFeatureLevel));
  EXPECT_TRUE(is_heard_at(kNewestFeatureLevel));
}

TEST_F(TransportTest, DividesMessagesThatAreTooMuchForOnePacket) {
  for (const uint64_t call : {1, 2, 3, 4, 5, 6}) {
    pb::Reply& reply = transport.reply_to(server, kAtOnce);
    reply.set_call(call);
    reply.mutable_value()->resize(kMaxPacketBytes / 5);
  }
  transport.flush();
  EXPECT_THAT(network.calls, ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_EQ(network.last_sent.sender(), raw(transport.self()));
}

TEST_F(TransportTest, DividesMoreContinuationsThanAPeerWouldParseAtOnce) {
  Transport receiver(network, clock, server, "b:1");
  constexpr int kMany = 10 * kMaxContinuationsPerPacket;
  pb::Continuation lookup;
  lookup.set_key("seat");
  for (int count = 0; count < kMany; count++) transport.post(server, kAtOnce, lookup);
  transport.flush();
  int received = 0;
  for (const std::string& bytes : network.sent) {
    const pb::Packet* packet = receiver.open(kAccepted, bytes);
    ASSERT_NE(packet, nullptr);
    receiver.for_each_continuation([&](pb::Continuation& /*continuation*/) { received++; });
  }
  EXPECT_EQ(received, kMany);
}

TEST_F(TransportTest, AMalformedContinuationClosesItsLinkAndLosesThoseAfterIt) {
  pb::Packet sound;
  sound.add_continuations()->set_key("seat");
  const std::string bytes =
      packet_from(kClient) + sound.SerializeAsString() + "\x22\x01\xff" + sound.SerializeAsString();
  ASSERT_NE(transport.open(kAccepted, bytes), nullptr);
  int taken = 0;
  EXPECT_FALSE(
      transport.for_each_continuation([&](pb::Continuation& /*continuation*/) { taken++; }));
  EXPECT_EQ(taken, 1);
  EXPECT_THAT(network.closed, ElementsAre(kAccepted));
  EXPECT_FALSE(transport.has_link(kClient));
}

TEST_F(TransportTest, AnswersOfAllKindsFillItAndThenLongOnesAreDropped) {
  Transport small(network, clock, server_id("a:1"), "a:1",
                  {.max_pending_bytes = 2000, .max_backlog_bytes = 3000});
  small.introduce("b:1");
  const std::string kilobyte(1000, 'x');
  small.to(server).add_control()->mutable_verdict()->set_reason(kilobyte);
  small.encode_control(server);
  EXPECT_FALSE(small.is_full());
  small.reply_to(server, kAtOnce).set_value(kilobyte);
  EXPECT_TRUE(small.is_full());
  EXPECT_FALSE(small.is_backlogged(server));

  for (int reply = 0; reply < 100; reply++) small.reply_to(server, kAtOnce).set_value(kilobyte);
  EXPECT_TRUE(small.is_backlogged(server));
  small.reply_to(server, kAtOnce).set_status(pb::Reply::OVERLOADED);
  small.flush();
  EXPECT_EQ(network.last_sent.control_size(), 1);
  ASSERT_EQ(network.last_sent.replies_size(), 8);
  EXPECT_EQ(network.last_sent.replies(7).status(), pb::Reply::OVERLOADED);
  EXPECT_FALSE(small.is_full());
}

// Reads wait to be confirmed, so they may all have been admitted before the backlog began.
TEST_F(TransportTest, LongAnswersDoNotPileUpOnALinkBetweenServers) {
  send_to(server);
  network.calls.clear();
  network.unread_bytes = kMaxPacketBytes + 1;
  for (const uint64_t value_bytes : {10'000, 10}) {
    pb::Reply& reply = transport.reply_to(server, kAtOnce);
    reply.set_call(value_bytes);
    reply.set_value(std::string(value_bytes, 'v'));
  }
  transport.flush();
  EXPECT_THAT(network.calls, ElementsAre(10));
}

TEST_F(TransportTest, AnAnswerIsNotDroppedForWhatWasPostedAfterIt) {
  Transport small(network, clock, server_id("a:1"), "a:1", {.max_pending_bytes = 100});
  small.introduce("b:1");
  small.reply_to(server, kAtOnce).set_value(std::string(1000, 'v'));
  pb::Continuation rest_of_scan;
  rest_of_scan.set_key(std::string(1000, 'k'));
  small.post(server, kAtOnce, rest_of_scan);
  small.flush();
  EXPECT_EQ(network.last_sent.replies_size(), 1);
}

TEST_F(TransportTest, EncodedMessagesJoinTheRestAndLeaveNothingInTheNextReply) {
  pb::Continuation continuation;
  continuation.set_key("seat");
  transport.reply_to(server, kAtOnce).mutable_chunk()->set_rows(std::string(300, 'r'));
  transport.post(server, kAtOnce, continuation);
  transport.to(server).add_moves();
  transport.reply_to(server, kAtOnce).set_call(2);
  transport.flush();
  ASSERT_THAT(network.calls, ElementsAre(0, 2));
  EXPECT_THAT(network.last_sent.replies(0).chunk().rows(), SizeIs(300));
  EXPECT_FALSE(network.last_sent.replies(1).has_chunk());
  ASSERT_THAT(network.last_sent.continuations(), SizeIs(1));
  EXPECT_EQ(network.last_sent.continuations(0).key(), "seat");
  EXPECT_THAT(network.last_sent.moves(), SizeIs(1));
}

TEST_F(TransportTest, EncodedMessagesAreLostWithTheirLink) {
  ASSERT_NE(transport.open(kAccepted, packet_from(kClient)), nullptr);
  transport.post(kClient, kAtOnce, pb::Continuation());
  transport.reply_to(kClient, kAtOnce).set_call(1);
  transport.link_closed(kAccepted);
  ASSERT_NE(transport.open(LinkId{101}, packet_from(kClient)), nullptr);
  transport.reply_to(kClient, kAtOnce).set_call(2);
  transport.flush();
  EXPECT_THAT(network.calls, ElementsAre(2));
  EXPECT_THAT(network.last_sent.continuations(), IsEmpty());
}

TEST_F(TransportTest, AClientsMessagesTakeTheLinkThatConnectNamedOrNone) {
  Transport client(network, clock, PeerId{~uint64_t{0}});
  client.introduce("b:1");
  const LinkId named = client.connect(server);
  client.to(server).add_replies();
  // The server turns out to be at the far end of a link that was dialled by another name.
  client.open(kAccepted, packet_from(server));
  client.flush();
  EXPECT_THAT(network.sent_on, ElementsAre(named));

  client.to(server).add_replies();
  client.link_closed(named);
  client.flush();
  EXPECT_THAT(network.calls, SizeIs(1));
}

TEST_F(TransportTest, OnlyServersClocksCount) {
  transport.open(kAccepted, packet_from(kClient, kCluster, 1));
  EXPECT_EQ(transport.median_wall_clock(), clock.wall());
}

TEST_F(TransportTest, ReachesAClientOnlyOverItsOwnLink) {
  send_to(kClient);
  ASSERT_NE(transport.open(kAccepted, packet_from(kClient)), nullptr);
  send_to(kClient);
  EXPECT_EQ(network.last_sent.replies_size(), 1);
  transport.link_closed(kAccepted);
  send_to(kClient);
  EXPECT_THAT(network.sent_on, ElementsAre(kAccepted));
  EXPECT_THAT(network.dialled, IsEmpty());
}

TEST_F(TransportTest, PausesBeforeDiallingAgain) {
  send_to(server);
  transport.link_closed(kDialled);
  EXPECT_TRUE(transport.is_down(server));
  send_to(server);
  EXPECT_THAT(network.dialled, SizeIs(1));

  clock.elapsed += 1s;
  send_to(server);
  EXPECT_THAT(network.dialled, SizeIs(2));
  EXPECT_EQ(network.last_sent.replies_size(), 1);
}

TEST_F(TransportTest, TwoServersSettleOnTheLinkThatTheLowerDialled) {
  send_to(server);
  transport.open(kAccepted, packet_from(server));
  send_to(server);
  EXPECT_EQ(network.sent_on.back(), transport.self() < server ? kDialled : kAccepted);
}

TEST_F(TransportTest, ClosesALinkThatSendsNonsenseOrAnotherClustersTraffic) {
  transport.set_cluster(kCluster);
  EXPECT_EQ(transport.open(LinkId{7}, "\xff\xff\xff"), nullptr);
  EXPECT_EQ(transport.open(LinkId{8}, packet_from(kNobody)), nullptr);
  EXPECT_EQ(transport.open(LinkId{9}, packet_from(kClient, kCluster + 1)), nullptr);
  EXPECT_NE(transport.open(LinkId{10}, packet_from(kClient, 0)), nullptr);
  EXPECT_THAT(network.closed, ElementsAre(LinkId{7}, LinkId{8}, LinkId{9}));
}

TEST_F(TransportTest, KeepsOnlyTheDirectoryQueryOfAnotherClustersPacket) {
  transport.set_cluster(kCluster);
  pb::Packet foreign;
  foreign.set_sender(raw(kClient));
  foreign.set_cluster(kCluster + 1);
  foreign.add_control()->mutable_directory_query();
  foreign.add_control()->mutable_leaving();
  foreign.add_continuations()->mutable_write()->set_value("v");
  foreign.add_replies()->set_call(1);
  foreign.add_replication();
  const std::string bytes = foreign.SerializeAsString();
  const pb::Packet* kept = transport.open(LinkId{7}, bytes);
  ASSERT_NE(kept, nullptr);
  ASSERT_THAT(kept->control(), SizeIs(1));
  EXPECT_TRUE(kept->control(0).has_directory_query());
  EXPECT_THAT(kept->replication(), IsEmpty());
  EXPECT_FALSE(transport.has_continuations());
  transport.for_each_reply([](pb::Reply&) { ADD_FAILURE() << "A reply was kept."; });
}

TEST_F(TransportTest, OneWildClockDoesNotMoveTheMedian) {
  const uint64_t now_ms = to_unix_ms(clock.wall());
  transport.open(LinkId{7}, packet_from(server, kCluster, now_ms + 999'999));
  transport.open(LinkId{8}, packet_from(transport.introduce("c:1"), kCluster, now_ms + 5));
  clock.elapsed += 1s;
  EXPECT_EQ(transport.median_wall_clock(), clock.wall() + 5ms);

  clock.elapsed += 1min;
  EXPECT_EQ(transport.median_wall_clock(), clock.wall());
}

// The name of b:1 is stale, and leads to c:1.
class StaleName : public TransportTest {
 protected:
  FakeNetwork wrong_network;
  Transport wrong{wrong_network, clock, server_id("c:1"), "c:1"};
};

TEST_F(StaleName, TheServerThatItLeadsToClosesTheLink) {
  transport.introduce_advertised("b:1");
  send_to(server);
  EXPECT_EQ(wrong.open(kAccepted, network.sent.back()), nullptr);
  EXPECT_THAT(wrong_network.closed, ElementsAre(kAccepted));

  Transport right{wrong_network, clock, server, "b:1"};
  EXPECT_NE(right.open(kAccepted, network.sent.back()), nullptr);
  transport.open(kDialled, packet_from(server));
  send_to(server);
  EXPECT_EQ(network.last_sent.recipient(), 0);
}

TEST_F(StaleName, ADiallerThatKeepsHearingTheWrongServerDialsAgain) {
  Transport client{network, clock, kClient};
  client.connect(client.introduce_advertised("b:1"));
  EXPECT_NE(client.open(kDialled, packet_from(wrong.self())), nullptr);
  clock.elapsed += 2s;
  EXPECT_EQ(client.open(kDialled, packet_from(wrong.self())), nullptr);
  EXPECT_THAT(network.closed, ElementsAre(kDialled));
  clock.elapsed += 10s;
  client.connect(server);
  EXPECT_THAT(network.dialled, ElementsAre("b:1", "b:1"));
}

TEST_F(StaleName, AnAddressThatIsNotInTheDirectoryMayBeAnAlias) {
  send_to(server);
  EXPECT_NE(wrong.open(kAccepted, network.sent.back()), nullptr);
  for (int packet = 0; packet < 3; packet++, clock.elapsed += 2s) {
    EXPECT_NE(transport.open(kDialled, packet_from(wrong.self())), nullptr);
  }
}

}  // namespace
}  // namespace roamtree::net

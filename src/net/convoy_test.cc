// Convoys, as the packets of a relay and of a home show them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/serialize.h"
#include "net/transport.h"

namespace roamtree::net::convoy_test {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;
using enum flow::Urgency;

constexpr Duration kGap = 5ms;
constexpr LinkId kToServer{1};

struct SetClock : Clock {
  Instant now() const override { return Instant(1h + elapsed); }
  WallTime wall() const override { return from_unix_ms(1'000'000 + elapsed / 1ms); }
  Duration elapsed{};
};

struct RecordingNetwork : Network {
  LinkId dial(const std::string& /*address*/) override { return kToServer; }
  void send(LinkId link, std::string_view packet) override {
    EXPECT_FALSE(sent.contains(link));
    sent[link].ParseFromString(std::string(packet));
  }
  size_t backlog(LinkId /*link*/) const override { return 0; }
  void close(LinkId /*link*/) override {}

  std::map<LinkId, pb::Packet> sent;
};

// A client's number is its ID and its link.
class ConvoyTest : public ::testing::Test {
 protected:
  ConvoyTest() { transport.set_cluster_gap(kGap); }

  void hear(LinkId link, PeerId sender, bool in_convoy) {
    pb::Packet packet;
    packet.set_sender(raw(sender));
    packet.set_in_convoy(in_convoy);
    ASSERT_NE(transport.open(link, serialize(packet)), nullptr);
  }
  void board(uint64_t client, size_t calls = 1) {
    hear(LinkId{client}, PeerId{client}, /*in_convoy=*/true);
    transport.take_aboard(PeerId{client}, /*is_regular=*/true);
    for (size_t call = 0; call < calls; call++) transport.post(server, kBatched, {});
    transport.note_calls_aboard(PeerId{client}, calls);
  }
  void answer(uint64_t client, size_t calls = 1) {
    for (size_t call = 0; call < calls; call++) transport.reply_to(PeerId{client}, kBatched);
    transport.note_answers(calls);
  }
  std::map<LinkId, pb::Packet> flush_after(Duration wait) {
    clock.elapsed += wait;
    due = transport.flush();
    return std::exchange(network.sent, {});
  }
  void make_regulars_of_two() {
    board(10);
    board(11);
    ASSERT_EQ(flush_after(1ms)[kToServer].continuations_size(), 2);
    answer(10);
    answer(11);
    ASSERT_THAT(flush_after(kGap), SizeIs(2));
  }

  SetClock clock;
  RecordingNetwork network;
  Transport transport{network, clock, server_id("a:1"), "a:1"};
  const PeerId server = transport.introduce("b:1");
  Instant due = kNever;
};

TEST_F(ConvoyTest, ALoneCallWaitsForNothingAndAnIdleRelaySendsNothing) {
  board(10);
  EXPECT_TRUE(flush_after(0ms)[kToServer].in_convoy());
  answer(10);
  const pb::Packet back = flush_after(100us)[LinkId{10}];
  EXPECT_EQ(back.replies_size(), 1);
  EXPECT_GT(back.invitation(), 0);
  EXPECT_EQ(due, kNever);
  EXPECT_THAT(flush_after(1s), IsEmpty());
}

TEST_F(ConvoyTest, ItWaitsForItsRegularClientsAndThenForTheirAnswers) {
  make_regulars_of_two();
  board(10);
  EXPECT_THAT(flush_after(1ms), IsEmpty());
  board(11);
  EXPECT_EQ(flush_after(1ms)[kToServer].continuations_size(), 2);
  answer(10);
  EXPECT_THAT(flush_after(kGap), IsEmpty());
  answer(11);
  EXPECT_THAT(flush_after(1ms), SizeIs(2));
}

TEST_F(ConvoyTest, ASilentClientOrHomeOnlyLengthensIt) {
  make_regulars_of_two();
  board(10);
  EXPECT_THAT(flush_after(2ms), IsEmpty());
  ASSERT_EQ(due, clock.now() + 800us) << "a part of the time that half of the clients took";
  EXPECT_THAT(flush_after(2ms), SizeIs(1));
  ASSERT_EQ(due, clock.now() + 4 * kGap);
  EXPECT_GT(flush_after(4 * kGap)[LinkId{10}].invitation(), 0);

  answer(10);
  EXPECT_THAT(flush_after(0ms), IsEmpty()) << "its client will soon board the next";
  EXPECT_EQ(flush_after(2 * kGap)[LinkId{10}].replies_size(), 1);
}

TEST_F(ConvoyTest, SlowAnswersHoldUpTheOthersOnlyBriefly) {
  board(10, 10);
  flush_after(0ms);
  answer(10, 8);
  EXPECT_THAT(flush_after(3ms), IsEmpty());
  EXPECT_EQ(flush_after(3ms)[LinkId{10}].replies_size(), 8);
}

TEST_F(ConvoyTest, AFewSlowCallsDoNotHoldUpMoreThatWait) {
  board(10);
  flush_after(0ms);
  board(11, 5);
  EXPECT_GT(flush_after(kGap)[LinkId{11}].invitation(), 0);
}

TEST_F(ConvoyTest, UrgentMessagesLeaveWithoutTheCallsOrTheirWitnesses) {
  make_regulars_of_two();
  board(10);
  transport.witnessed_for(server).add_groups(3);
  transport.to(server).add_replication();
  const pb::Packet urgent = flush_after(1ms)[kToServer];
  EXPECT_EQ(urgent.replication_size(), 1);
  EXPECT_EQ(urgent.continuations_size(), 0);
  EXPECT_FALSE(urgent.has_witnessed());

  board(11);
  const uint64_t flush = transport.next_flush();
  const pb::Packet calls = flush_after(1ms)[kToServer];
  EXPECT_EQ(calls.continuations_size(), 2);
  EXPECT_THAT(calls.witnessed().groups(), SizeIs(1));
  EXPECT_EQ(calls.witnessed().flush(), flush);
}

TEST_F(ConvoyTest, WaitingCallsAreLostWithTheirLink) {
  make_regulars_of_two();
  board(10);
  transport.link_closed(kToServer);
  EXPECT_EQ(flush_after(1s)[kToServer].continuations_size(), 0);
}

TEST_F(ConvoyTest, AClientIsInvitedToSendAnEqualShareOrTheShareThatItUsed) {
  board(10, 900);
  board(11, 100);
  flush_after(0ms);
  auto back = flush_after(4 * kGap);
  EXPECT_NEAR(back[LinkId{10}].invitation(), 0.9 * 16'384, 20);
  EXPECT_NEAR(back[LinkId{11}].invitation(), 0.5 * 16'384, 20);
}

TEST_F(ConvoyTest, AClientThatDoesNotAskForConvoysIsAnsweredByTheGap) {
  board(10);
  flush_after(0ms);
  hear(LinkId{12}, PeerId{12}, /*in_convoy=*/false);
  transport.reply_to(PeerId{12}, kBatched);
  const pb::Packet back = flush_after(0ms)[LinkId{12}];
  EXPECT_EQ(back.replies_size(), 1);
  EXPECT_EQ(back.invitation(), 0);
}

TEST_F(ConvoyTest, AHomeAnswersItsWritesAtOnce) {
  hear(kToServer, server, /*in_convoy=*/true);
  for (int write = 0; write < 2; write++) {
    transport.reply_to(server, kPiggybacked);
    EXPECT_THAT(flush_after(100us), SizeIs(1));
  }
}

}  // namespace
}  // namespace roamtree::net::convoy_test

#include "gateway/sequencer.h"

#include <gmock/gmock.h>

#include <map>

namespace roamtree::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum Call::Kind;

// With a round trip of a millisecond.
constexpr Duration kOneHold = 9ms;

// Each call has a name, which it carries as its value.
class SequencerTest : public testing::Test, private Clock {
 protected:
  // A connection is made when it is first named.
  Caller& caller(uint64_t connection) {
    Caller fresh{connection,
                 Presence(time, 1ms,
                          [this] {
                            return Delivery{!replies_arrive, silent_while_full};
                          }),
                 [this] { return kernel_has_seen_close; }, [] {}, [this] { return keys_to_write; }};
    return callers.try_emplace(connection, std::move(fresh)).first->second;
  }
  void pass(Duration length) {
    for (const Instant until = time + length; time < until;) {
      time += 1ms;
      sequencer.release_held();
      sequencer.start_added();
    }
  }
  void wait_out_holds() {
    while (sequencer.next_due() != kNever) pass(1ms);
  }
  void read_elsewhere(const std::string& key) {
    send(9, {kGet, key, "read"});
    end("read");
  }
  // Its first write is to a key that was used during the silence before it.
  Presence& begin_burst(const std::string& name) {
    Presence& presence = caller(1).presence;
    time += 2s;
    read_elsewhere("seat");
    presence.note_input(time, 1448, false);
    send(1, {kPut, "seat", name});
    return presence;
  }
  void send(uint64_t connection, Call call) {
    sequencer.add(caller(connection), {}, std::move(call));
    sequencer.start_added();
  }
  void end(const std::string& name) { sequencer.note_end(running.extract(name).mapped().origin); }
  std::vector<std::string> names() const {
    std::vector<std::string> names;
    names.reserve(running.size());
    for (const auto& entry : running) names.push_back(entry.first);
    return names;
  }
  Instant now() const override { return time; }
  WallTime wall() const override { return {}; }

  struct Running {
    Origin origin;
    Call call;
    Timeout timeout;
  };
  std::map<std::string, Running> running;
  std::map<uint64_t, Caller> callers;
  bool kernel_has_seen_close = false;
  bool replies_arrive = true;
  std::optional<Duration> silent_while_full;
  std::vector<std::string> keys_to_write;
  size_t refused = 0;
  Instant time{};
  Sequencer sequencer{10s, *this,
                      [this](Origin origin, const Call& call, Timeout timeout) {
                        running[call.value] = {origin, call, timeout};
                      },
                      [this](Origin, const Result&) { refused++; }};
};

TEST_F(SequencerTest, WritesToOneKeyRunTogetherUntilOneIsSlow) {
  send(1, {kPut, "seat", "a"});
  send(2, {kPut, "seat", "b"});
  time += 1s;
  send(3, {kGet, "seat", "c"});
  send(4, {kGet, "aisle", "d"});
  EXPECT_THAT(names(), ElementsAre("a", "b", "d"));
  time += 3s;
  end("b");
  EXPECT_THAT(names(), ElementsAre("a", "d"));
  end("a");
  EXPECT_EQ(running.at("c").timeout, 7s);
}

TEST_F(SequencerTest, CallsWaitForTheWriteOfAClientThatHasLeftWhichIsSoonGivenUp) {
  send(1, {kPut, "seat", "a"});
  // The gateway reads this command before it hears that the other connection had closed.
  sequencer.add(caller(2), {}, {kPut, "seat", "b"});
  sequencer.note_departure(caller(1), Departure::kHungUp);
  send(3, {.kind = kScan, .value = "c", .scan = {.from = "row"}});
  EXPECT_THAT(names(), ElementsAre("a"));
  EXPECT_FALSE(running.at("a").call.write.should_give_up());
  time += 500ms;
  EXPECT_TRUE(running.at("a").call.write.should_give_up());
  end("a");
  EXPECT_THAT(names(), ElementsAre("b", "c"));
  time += 5s;
  EXPECT_FALSE(running.at("b").call.write.should_give_up());
}

TEST_F(SequencerTest, AClientThatHasHungUpWritesOnlyKeysThatNobodyElseHasUsedSince) {
  sequencer.note_departure(caller(3), Departure::kHungUp);
  send(2, {kGet, "aisle", "before"});
  time += 1ms;
  sequencer.note_departure(caller(1), Departure::kHungUp);
  send(2, {kGet, "seat", "after"});
  send(2, {.kind = kScan, .value = "scan", .scan = {.from = "t"}});
  send(1, {kGet, "seat", "own"});
  send(1, {kGet, "aisle", "own"});
  running.clear();
  for (const char* key : {"aisle", "seat", "window"}) send(1, {kPut, key, key});
  EXPECT_THAT(names(), ElementsAre("aisle"));
  EXPECT_EQ(refused, 2);
}

TEST_F(SequencerTest, AUseThatIsForgottenStillCounts) {
  sequencer.note_departure(caller(1), Departure::kHungUp);
  for (int key = 0; key < 600'000; key++) send(2, {kGet, std::to_string(key), "read"});
  send(1, {kPut, "0", "write"});
  EXPECT_EQ(refused, 1);
}

TEST_F(SequencerTest, AClientThatIsGoneStartsNoWrite) {
  sequencer.add(caller(1), {}, {kErase, "seat", "a"});
  sequencer.note_departure(caller(1), Departure::kGone);
  sequencer.start_added();
  EXPECT_THAT(names(), IsEmpty());
  EXPECT_EQ(refused, 1);
}

TEST_F(SequencerTest, AHangUpIsDatedFromTheLastSignOfLife) {
  caller(1);
  time += 100ms;
  send(2, {kPut, "seat", "sold"});
  end("sold");
  time += 100ms;
  sequencer.note_departure(caller(1), Departure::kHungUp);
  send(1, {kPut, "seat", "held"});
  send(1, {kPut, "aisle", "unused"});
  EXPECT_THAT(names(), ElementsAre("unused"));
}

// Its client may have used the key through another gateway.
TEST_F(SequencerTest, AWriteThatMayBeOldIsNotBegunAfterAHangUpEvenBehindAFreshReply) {
  caller(1);
  caller(2);
  time += kTimeForDeparted;
  caller(2).presence.note_reply(time);
  for (const uint64_t connection : {1, 2}) {
    sequencer.note_departure(caller(connection), Departure::kHungUp);
    send(connection, {kPut, "seat", "held"});
  }
  EXPECT_EQ(refused, 2);
}

TEST_F(SequencerTest, AStalledConnectionWritesOnlyKeysThatNobodyElseHasUsedSince) {
  caller(1).presence.note_input(time, 100, false);
  time += 2s;
  send(2, {kGet, "seat", "read"});
  end("read");
  caller(1).presence.note_reply(time);
  send(1, {kPut, "seat", "held"});
  send(1, {kPut, "aisle", "unused"});
  pass(kOneHold);
  EXPECT_THAT(names(), ElementsAre("unused"));
  EXPECT_EQ(refused, 1);
}

TEST_F(SequencerTest, SoDoesOneWhoseRepliesAreBeingLost) {
  Presence& presence = caller(1).presence;
  replies_arrive = false;
  presence.note_input(time, 100, false);
  for (; time < Instant(20ms); time += 1ms) presence.note_reply(time);
  read_elsewhere("seat");
  for (; time < Instant(60ms); time += 1ms) presence.note_reply(time);
  send(1, {kPut, "seat", "held"});
  send(1, {kPut, "aisle", "unused"});
  wait_out_holds();
  EXPECT_THAT(names(), ElementsAre("unused"));
  EXPECT_EQ(refused, 1);
}

TEST_F(SequencerTest, AWriteToAUsedKeyBeginsOnceTheReplyBeforeItIsAcknowledged) {
  caller(1).presence.note_input(time, 100, false);
  replies_arrive = false;
  time += 1ms;
  caller(1).presence.note_reply(time);
  read_elsewhere("seat");
  send(1, {kPut, "seat", "held"});
  pass(40ms);
  EXPECT_THAT(names(), IsEmpty());
  replies_arrive = true;
  pass(1ms);
  EXPECT_THAT(names(), ElementsAre("held"));
}

TEST_F(SequencerTest, AClientWhoseSocketIsFullMustHaveBeenHeardSinceTheKeyWasUsed) {
  caller(1).presence.note_input(time, 100, false);
  read_elsewhere("aisle");
  time += 100ms;
  read_elsewhere("seat");
  caller(1).presence.note_reply(time);
  silent_while_full = 50ms;
  for (const char* key : {"aisle", "seat"}) send(1, {kPut, key, key});
  EXPECT_THAT(names(), ElementsAre("aisle"));
}

TEST_F(SequencerTest, OneAcknowledgementServesManyWritesBesideAReader) {
  caller(1).presence.note_input(time, 100, false);
  keys_to_write.assign(100, "seat");
  read_elsewhere("seat");
  time += 1ms;
  caller(1).presence.note_reply(time);
  replies_arrive = false;
  send(1, {kPut, "seat", "first"});
  send(2, {kGet, "seat", "reader"});
  send(3, {kGet, "aisle", "unrelated"});
  replies_arrive = true;
  pass(1ms);
  replies_arrive = false;
  send(1, {kPut, "seat", "second"});
  EXPECT_THAT(names(), ElementsAre("first", "second", "unrelated"));
  pass(80ms);
  EXPECT_TRUE(running.contains("reader"));
}

TEST_F(SequencerTest, ABurstThatTakesLongToComeIsNoStall) {
  Presence& presence = begin_burst("loaded");
  for (int segment = 0; segment < 2000; segment++, pass(1ms))
    presence.note_input(time, 1448, false);
  for (int look = 0; look < 20; look++, pass(1ms)) presence.note_input(time, 0, false);
  EXPECT_THAT(names(), ElementsAre("loaded"));
}

TEST_F(SequencerTest, ABurstDoesNotEndWhileTheGatewayIsNotLooking) {
  Presence& presence = begin_burst("held");
  for (int pause = 0; pause < 2; pause++) {
    time += 15ms;
    pass(1ms);
    presence.note_input(time, 0, false);
  }
  EXPECT_THAT(names(), IsEmpty());
}

TEST_F(SequencerTest, ABurstIsReadToItsEndBeforeItsFirstWriteToAUsedKey) {
  Presence& presence = caller(1).presence;
  time += 2s;
  read_elsewhere("seat");
  time += 1ms;
  presence.note_input(time, 1448, false);
  send(1, {kPut, "seat", "held"});
  for (int segment = 0; segment < 100; segment++) {
    pass(2ms);
    EXPECT_TRUE(presence.reads_ahead(time));
    presence.note_input(time, 1448, false);
  }
  sequencer.note_departure(caller(1), Departure::kHungUp);
  wait_out_holds();
  EXPECT_THAT(names(), IsEmpty());
  EXPECT_EQ(refused, 1);
}

TEST_F(SequencerTest, AClientThatKeepsSendingIsNotHeldForThat) {
  caller(1);
  caller(2);
  time += 2s;
  read_elsewhere("seat");
  for (const uint64_t connection : {1, 2})
    caller(connection).presence.note_input(time, 4000, false);
  send(1, {kPut, "seat", "trickle"});
  send(2, {kPut, "seat", "flood"});
  for (int turn = 0; turn < 20; turn++) {
    caller(1).presence.note_input(time, turn == 3 ? 100 : 4000, false);
    caller(2).presence.note_input(time, 1 << 20, true);
    pass(1ms);
  }
  end("flood");
  EXPECT_THAT(names(), ElementsAre("trickle"));
}

TEST_F(SequencerTest, AClientThatWaitedBeforeItHungUpBeginsNoWriteUntilItAcknowledgesAReply) {
  for (const uint64_t connection : {1, 2}) caller(connection).presence.note_input(time, 100, false);
  replies_arrive = false;
  time += 50ms;
  for (const uint64_t connection : {1, 2}) {
    sequencer.note_departure(caller(connection), Departure::kHungUpAfterWaiting);
  }
  caller(2).presence.note_reply(time);
  send(1, {kPut, "seat", "first"});
  send(2, {kPut, "aisle", "behind a reply"});
  pass(10ms);
  EXPECT_THAT(names(), IsEmpty());
  replies_arrive = true;
  wait_out_holds();
  EXPECT_THAT(names(), ElementsAre("behind a reply"));
}

TEST_F(SequencerTest, AfterASilenceAWriteToAUsedKeyWaitsForACloseThatMayBeJustBehindIt) {
  caller(1);
  caller(2);
  time += 300ms;
  send(3, {kGet, "seat", "read"});
  end("read");
  send(1, {kPut, "seat", "left"});
  send(2, {kPut, "seat", "stayed"});
  EXPECT_THAT(names(), IsEmpty());
  sequencer.note_departure(caller(1), Departure::kHungUp);
  pass(kOneHold);
  EXPECT_THAT(names(), ElementsAre("stayed"));
}

TEST_F(SequencerTest, TheLibraryLearnsOfACloseThoughItWakesBeforeTheGateway) {
  send(1, {kPut, "seat", "held"});
  time += 5s;
  kernel_has_seen_close = true;
  EXPECT_TRUE(running.at("held").call.write.should_give_up());
}

}  // namespace
}  // namespace roamtree::gateway

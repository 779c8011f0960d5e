#include "gateway/sequencer.h"

#include <gmock/gmock.h>

#include <map>

#include "base/known_issue.h"
#include "gateway/batch.h"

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
                 Presence(
                     time, 1ms,
                     [this] {
                       return Delivery{!replies_arrive, silent_while_full, since_input};
                     },
                     [this] { bytes_sent_ahead++; }),
                 [this] { return kernel_has_seen_close; }, [] {}, [this] { return keys_to_write; }};
    return callers.try_emplace(connection, std::move(fresh)).first->second;
  }
  void pass(Duration length) {
    for (const Instant until = time + length; time < until;) {
      time += 1ms;
      sequencer.release_held();
      sequencer.refuse_overdue();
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
  // Several commands have gathered since the test began, and the last came `age` ago.
  void read_pipeline(uint64_t connection, Duration age) {
    since_input = age;
    caller(connection).presence.note_input(time, 100, false, Instant{});
  }
  void send(uint64_t connection, Call call) {
    sequencer.add(caller(connection), {}, std::move(call));
    sequencer.start_added();
  }
  void end(const std::string& name) { sequencer.note_end(running.extract(name).mapped().origin); }
  bool answer(const std::string& name) {
    return sequencer.note_result(running.extract(name).mapped().origin, {});
  }
  // Shows how long a write to the seat takes, and leaves one running, whose name is "last".
  void make_busy(Duration write_time) {
    send(7, {kPut, "seat", "0"});
    for (const auto& [ending, next] : {std::pair("0", "1"), std::pair("1", "last")}) {
      send(ending[0] == '0' ? 8 : 7, {kPut, "seat", next});
      time += write_time;
      answer(ending);
      wait_out_holds();
    }
  }
  // Four such writes, "1" to "4", have waited for "last" for so long that they may be given up.
  void queue_four(Call call) {
    make_busy(60ms);
    for (const uint64_t connection : {1, 2, 3, 4}) {
      call.value = std::to_string(connection);
      send(connection, call);
    }
    time += 150ms;
  }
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
  Duration since_input{};
  std::vector<std::string> keys_to_write;
  size_t bytes_sent_ahead = 0;
  size_t refused = 0;
  std::vector<Outcome> outcomes;
  Instant time{};
  Sequencer sequencer{10s, *this,
                      [this](Origin origin, const Call& call, Timeout timeout) {
                        running[call.value] = {origin, call, timeout};
                      },
                      [this](Origin, const Result& result) {
                        refused++;
                        outcomes.push_back(result.outcome);
                      }};
};

TEST_F(SequencerTest, CallsWaitForARunningWriteThoughNothingShowsThatItsClientHasLeft) {
  send(1, {kPut, "seat", "a"});
  send(2, {kPut, "seat", "b"});
  send(3, {kGet, "seat", "c"});
  send(4, {.kind = kScan, .value = "d", .scan = {.from = "row"}});
  EXPECT_THAT(names(), ElementsAre("a"));
  end("a");
  send(5, {kPut, "seat", "e"});
  EXPECT_THAT(names(), ElementsAre("b"));
  end("b");
  EXPECT_THAT(names(), ElementsAre("c", "d", "e"));
}

TEST_F(SequencerTest, OldWritesStartTogetherButAreAnsweredOnlyOnceALaterPutHasReplacedThem) {
  queue_four({kPut, "seat"});
  send(5, {kGet, "seat", "read"});
  end("last");
  EXPECT_THAT(names(), ElementsAre("1", "2", "3"));
  EXPECT_FALSE(answer("3"));
  EXPECT_FALSE(answer("2"));
  EXPECT_TRUE(answer("1"));
  EXPECT_THAT(outcomes, IsEmpty());
  ASSERT_THAT(names(), ElementsAre("4"));
  EXPECT_TRUE(answer("4"));
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kDone, Outcome::kDone));
  EXPECT_THAT(names(), ElementsAre("read"));
}

TEST_F(SequencerTest, AndAreUnknownIfNoneDoes) {
  queue_four({kPut, "seat"});
  end("last");
  for (const char* name : {"3", "2", "1"}) answer(name);
  send(5, {kPut, "seat", "5"});
  end("4");
  EXPECT_THAT(outcomes, IsEmpty());
  wait_out_holds();
  end("5");
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kUnknown, Outcome::kUnknown));
}

TEST_F(SequencerTest, OrNoneDoesInTime) {
  queue_four({kPut, "seat"});
  end("last");
  for (const char* name : {"3", "2", "1"}) answer(name);
  pass(10s);
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kUnknown, Outcome::kUnknown));
}

TEST_F(SequencerTest, NoAnswerWaitsForAPutBehindALongDel) {
  make_busy(60ms);
  for (const uint64_t id : {1, 2, 3}) send(id, {kPut, "seat", std::to_string(id)});
  sequencer.take_place(caller(3), {0, kMaxRows}, {kErase, "seat"});
  send(4, {kPut, "seat", "4"});
  time += 150ms;
  end("last");
  EXPECT_THAT(names(), ElementsAre("1"));
}

TEST_F(SequencerTest, OldWritesOfWhichOnlyOneCanSucceedStartTogether) {
  queue_four({kInsert, "seat"});
  send(5, {.kind = kErase, .key = "seat", .value = "release", .write = {.if_value = "1"}});
  end("last");
  EXPECT_THAT(names(), ElementsAre("1", "2", "3", "4"));
  EXPECT_TRUE(answer("4"));
}

TEST_F(SequencerTest, OldAddsStartTogetherButAreAnsweredOnlyOnceTheEarlierOnesHaveEnded) {
  queue_four(Call::atomic({AtomicStep::add("seat", 1)}));
  end("last");
  ASSERT_THAT(names(), ElementsAre("1", "2", "3", "4"));
  EXPECT_FALSE(answer("3"));
  EXPECT_FALSE(answer("2"));
  EXPECT_THAT(outcomes, IsEmpty());
  EXPECT_TRUE(answer("1"));
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kDone, Outcome::kDone));
  EXPECT_TRUE(answer("4"));
}

TEST_F(SequencerTest, SoDoTheTransactionsOfOneLane) {
  Operation operation;
  operation.add_key("seat", /*may_write=*/true);
  queue_four(Call::of(kTransaction, operation));
  end("last");
  EXPECT_THAT(names(), ElementsAre("1", "2", "3", "4"));
}

TEST_F(SequencerTest, ButNotAddsThatAlsoPut) {
  queue_four(Call::atomic({AtomicStep::add("seat", 1), AtomicStep::put("seat", "0")}));
  end("last");
  EXPECT_THAT(names(), ElementsAre("1"));
}

TEST_F(SequencerTest, NorWritesOfSeveralKeysForWhichAPutWaits) {
  queue_four(Call::atomic({AtomicStep::put("seat", "a"), AtomicStep::put("aisle", "a")}));
  send(5, {kPut, "seat", "5"});
  end("last");
  EXPECT_THAT(names(), ElementsAre("1"));
}

TEST_F(SequencerTest, OfABatchThatWritesACrowdedKeyOnlyTheFirstPartRuns) {
  queue_four({kPut, "seat"});
  const Call first{kPut, "aisle", "first"};
  const Call second{kPut, "seat", "second"};
  BatchBuilder builder;
  ASSERT_TRUE(builder.add(first) && builder.add(second));
  send(5, std::move(builder).build());
  EXPECT_THAT(names(), ElementsAre("first", "last"));
}

TEST_F(SequencerTest, ABatchWaitsForARunningWriteButStopsShortOfOneThatWaits) {
  send(1, {kPut, "aisle", "running"});
  send(2, {kPut, "seat", "also running"});
  send(3, {kPut, "seat", "waiting"});
  const std::vector<Call> parts = {{kPut, "box"}, {kPut, "aisle"}, {kPut, "seat"}, {kPut, "stall"}};
  BatchBuilder builder;
  for (const Call& part : parts) ASSERT_TRUE(builder.add(part));
  send(4, std::move(builder).build());
  EXPECT_THAT(names(), ElementsAre("also running", "running"));
  end("running");
  EXPECT_THAT(running.at("").call.operation->written_keys, ElementsAre("box", "aisle"));
}

TEST_F(SequencerTest, OtherOldWritesKeepTheirOrder) {
  queue_four({.kind = kPut, .key = "seat", .write = {.return_previous = true}});
  end("last");
  EXPECT_THAT(names(), ElementsAre("1"));
}

TEST_F(SequencerTest, AFewOldWritesRunInTurn) {
  make_busy(200ms);
  send(2, {kPut, "seat", "given up"});
  time += 150ms;
  send(3, {kPut, "seat", "sale"});
  wait_out_holds();
  end("last");
  EXPECT_THAT(names(), ElementsAre("given up"));
}

TEST_F(SequencerTest, SoDoThoseThatCanAllRunInTurnAtOnce) {
  make_busy(2ms);
  send(2, {kPut, "seat", "given up"});
  time += 50ms;
  for (const uint64_t id : {3, 4, 5}) send(id, {kPut, "seat", "sale"});
  time += 50ms;
  end("last");
  EXPECT_THAT(names(), ElementsAre("given up"));
}

TEST_F(SequencerTest, ARoundThatAFaultHasProlongedLetsNoMoreWritesStartTogether) {
  make_busy(20ms);
  for (const uint64_t connection : {1, 2, 3, 4}) {
    send(connection, {kPut, "seat", std::to_string(connection)});
    time += 100ms;
  }
  time += 500ms;
  answer("last");
  EXPECT_THAT(names(), ElementsAre("1"));
}

TEST_F(SequencerTest, AWriteThatIsGivenUpUnseenJustAfterItCameKeepsItsOrder) {
  send(1, {kPut, "seat", "another's"});
  send(2, {kPut, "seat", "given up"});
  time += 50ms;
  send(3, {kPut, "seat", "sale"});
  end("another's");
  EXPECT_THAT(names(), ElementsAre("given up"));
}

TEST_F(SequencerTest, AReadWaitsForSuchAWriteToo) {
  send(1, {kPut, "seat", "another's"});
  send(2, {kPut, "seat", "given up"});
  time += 50ms;
  send(3, {kGet, "seat", "read"});
  end("another's");
  EXPECT_THAT(names(), ElementsAre("given up"));
}

TEST_F(SequencerTest, KnownIssueItDoesSoAmongManyToo) {
  send(1, {kPut, "seat", "another's"});
  send(2, {kPut, "seat", "given up"});
  time += 50ms;
  for (const char* name : {"sale", "third", "fourth"}) send(name[0], {kPut, "seat", name});
  end("another's");
  EXPECT_KNOWN_ISSUE("D25", !running.contains("sale"));
}

TEST_F(SequencerTest, AWriteThatIsReadAfterALaterOneKeepsItsOrder) {
  caller(1), caller(2);
  time += 2s;
  send(2, {kPut, "seat", "sale"});
  since_input = 1s;
  send(1, {kPut, "seat", "given up"});
  wait_out_holds();
  EXPECT_THAT(names(), ElementsAre("given up"));
}

TEST_F(SequencerTest, AWriteThatCameInAPauseGoesBeforeThoseThatCameFarLater) {
  caller(1), caller(2);
  time += 2s;
  since_input = 1s;
  send(1, {kPut, "seat", "given up"});
  send(2, {kPut, "seat", "another's"});
  since_input = 0s;
  send(3, {kPut, "seat", "sale"});
  EXPECT_THAT(names(), IsEmpty());
  wait_out_holds();
  end("given up");
  end("another's");
  EXPECT_THAT(names(), ElementsAre("sale"));
}

TEST_F(SequencerTest, AWriteThatIsReadOnlyAfterAFarLaterOneHasRunDoesNotUndoIt) {
  caller(1), caller(2);
  time += 2s;
  send(2, {kPut, "seat", "sale"});
  wait_out_holds();
  end("sale");
  since_input = 1s;
  send(1, {kPut, "seat", "given up"});
  wait_out_holds();
  EXPECT_THAT(names(), IsEmpty());
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kRefused));
}

TEST_F(SequencerTest, NorDoesOneThatTakesItsPlaceOnlyThen) {
  caller(1).presence.note_input(time, 100, false);
  time += 300ms;
  read_elsewhere("seat");
  sequencer.take_place(caller(1), {}, {kErase, "seat"});
  send(1, {kErase, "seat", "given up"});
  wait_out_holds();
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kRefused));
}

TEST_F(SequencerTest, AWriteThatCameInAPauseKeepsItsOrderWithALaterCommandBehindIt) {
  caller(1);
  time += 1s;
  read_pipeline(1, 15ms);
  send(1, {kPut, "seat", "given up"});
  send(2, {kPut, "seat", "sale"});
  wait_out_holds();
  EXPECT_THAT(names(), ElementsAre("given up"));
  end("given up");
  EXPECT_THAT(names(), ElementsAre("sale"));
}

TEST_F(SequencerTest, SuchAWriteKeepsItsOrderBehindOneThatIsKnownToBeRecent) {
  caller(1), caller(3);
  time += 1s;
  since_input = 50ms;
  sequencer.take_place(caller(3), {}, {kErase, "seat"});
  read_pipeline(1, 15ms);
  send(1, {kPut, "seat", "given up"});
  send(2, {kPut, "seat", "sale"});
  EXPECT_THAT(names(), IsEmpty());
  EXPECT_EQ(refused, 0);
}

TEST_F(SequencerTest, PipelinesThatGatheredInAPauseAllRunInAFewRounds) {
  for (uint64_t connection = 1; connection <= 100; connection++) caller(connection);
  time += 150ms;
  for (uint64_t connection = 1; connection <= 100; connection++) {
    read_pipeline(connection, 1ms);
    sequencer.add(caller(connection), {}, {kInsert, "seat", std::to_string(connection)});
  }
  sequencer.start_added();
  for (const char* name : {"1", "2"}) {
    time += 2ms;
    answer(name);
  }
  EXPECT_EQ(running.size(), 98);
  EXPECT_EQ(refused, 0);
}

TEST_F(SequencerTest, AWriteKeepsItsPlaceWhileItIsHeld) {
  caller(1);
  time += 300ms;
  send(1, {kPut, "seat", "given up"});
  time += 100ms;
  send(2, {kGet, "seat", "read"});
  wait_out_holds();
  EXPECT_THAT(names(), ElementsAre("given up"));
  end("given up");
  EXPECT_THAT(names(), ElementsAre("read"));
}

TEST_F(SequencerTest, APipelineThatIsReadLateIsNoEvidenceThatItsClientIsStillThere) {
  caller(1);
  time += 1s;
  read_elsewhere("seat");
  time += 5ms;
  read_pipeline(1, 800ms);
  caller(1).presence.note_reply(time);
  replies_arrive = false;
  send(1, {kPut, "seat", "behind a reply"});
  pass(50ms);
  EXPECT_THAT(names(), IsEmpty());
  replies_arrive = true;
  pass(1ms);
  EXPECT_THAT(names(), ElementsAre("behind a reply"));
}

TEST_F(SequencerTest, AWriteNeedsEvidenceBeforeItWaitsForOneThatHasOnlyItsPlace) {
  caller(1), caller(2);
  time += 1s;
  read_pipeline(1, 800ms);
  caller(1).presence.note_reply(time);
  time += kOneHold;
  send(2, {kPut, "seat", "sale"});
  sequencer.take_place(caller(2), {1, 0}, {kErase, "aisle"});
  replies_arrive = false;
  for (const char* key : {"seat", "aisle"}) send(1, {kPut, key, key});
  pass(50ms);
  ASSERT_THAT(names(), ElementsAre("sale"));
  end("sale");
  sequencer.give_up_place(caller(2), {1, 0});
  EXPECT_THAT(names(), IsEmpty());
}

TEST_F(SequencerTest, AReplyDoesNotMakeAWriteThatTakesItsPlaceLookNew) {
  caller(1).presence.note_input(time, 100, false);
  time += 300ms;
  caller(1).presence.note_reply(time);
  for (const size_t call : {0, 1, 2}) sequencer.take_place(caller(1), {0, call}, {kErase, "seat"});
  time += 10ms;
  send(2, {kGet, "seat", "read"});
  EXPECT_THAT(names(), IsEmpty());
  for (const size_t call : {0, 1, 2})
    sequencer.add(caller(1), {0, call}, {kErase, "seat", std::to_string(call)});
  sequencer.start_added();
  end("0");
  EXPECT_THAT(names(), ElementsAre("1", "2"));
}

TEST_F(SequencerTest, ButOnABusyKeyPipelinedDelsThatTakeTheirPlacesTogetherRunTogether) {
  make_busy(60ms);
  for (const uint64_t id : {1, 2, 3, 4}) caller(id).presence.note_input(time, 100, false);
  time += 300ms;
  for (const uint64_t connection : {1, 2, 3, 4}) {
    caller(connection).presence.note_reply(time);
    sequencer.take_place(caller(connection), {}, {kErase, "seat"});
  }
  send(2, {kErase, "seat", "second"});
  send(1, {kErase, "seat", "first"});
  wait_out_holds();
  end("last");
  EXPECT_THAT(names(), ElementsAre("first", "second"));
}

TEST_F(SequencerTest, ACallThatWaitsForPlacesHasThemAllStart) {
  size_t awaited = 0;
  for (const uint64_t connection : {1, 2}) {
    caller(connection).note_place_awaited = [&] { awaited++; };
    sequencer.take_place(caller(connection), {}, {kErase, "seat"});
  }
  time += 100ms;
  send(3, {kGet, "seat", "read"});
  EXPECT_EQ(awaited, 2);
}

TEST_F(SequencerTest, CallsThatAreReadLateInOneTurnAreJudgedInTheOrderInWhichTheyCame) {
  caller(1), caller(2);
  time += 150ms;
  caller(2).presence.date_call(time);
  since_input = 140ms;
  sequencer.add(caller(2), {}, {kPut, "seat", "later"});
  send(1, {kPut, "seat", "earlier"});
  EXPECT_THAT(names(), ElementsAre("earlier"));
  EXPECT_EQ(refused, 0);
}

TEST_F(SequencerTest, ACallThatWaitsForALongDelIsRefusedAtItsTimeout) {
  sequencer.take_place(caller(1), {}, {kErase, "seat"});
  time += 100ms;
  send(2, {kGet, "seat", "read"});
  pass(1s);
  send(3, {kGet, "seat", "second"});
  pass(1s);
  send(4, {kGet, "seat", "third"});
  pass(8s - 1ms);
  EXPECT_EQ(refused, 0);
  pass(1ms);
  EXPECT_EQ(refused, 1);
  pass(1s);
  EXPECT_EQ(refused, 2);
  sequencer.give_up_place(caller(1), {});
  EXPECT_THAT(names(), ElementsAre("third"));
}

TEST_F(SequencerTest, WritesThatTookTheirPlacesTogetherStartTogether) {
  for (const size_t call : {0, 1, 2}) sequencer.take_place(caller(1), {0, call}, {kErase, "seat"});
  for (const size_t call : {0, 1, 2})
    sequencer.add(caller(1), {0, call}, {kErase, "seat", std::to_string(call)});
  sequencer.start_added();
  end("0");
  EXPECT_THAT(names(), ElementsAre("1", "2"));
}

TEST_F(SequencerTest, AWriteThatTookItsPlaceIsNotRefusedForTheCallsThatWaitForIt) {
  caller(1).presence.note_input(time, 100, false);
  sequencer.take_place(caller(1), {}, {kErase, "seat"});
  time += 2s;
  send(2, {kGet, "seat", "read"});
  send(1, {kErase, "seat", "last wave"});
  wait_out_holds();
  EXPECT_THAT(names(), ElementsAre("last wave"));
}

TEST_F(SequencerTest, CallsWaitForAPlaceUntilItsWriteHasEndedOrItIsGivenUp) {
  sequencer.take_place(caller(1), {0, 0}, {kErase, "seat"});
  sequencer.take_place(caller(1), {0, 1}, {kErase, "aisle"});
  time += 100ms;
  send(2, {kPut, "seat", "sale"});
  send(3, {kGet, "aisle", "read"});
  send(1, {kErase, "seat", "wave"});
  EXPECT_THAT(names(), ElementsAre("wave"));
  end("wave");
  EXPECT_THAT(names(), ElementsAre("sale"));
  sequencer.give_up_place(caller(1), {0, 1});
  EXPECT_THAT(names(), ElementsAre("read", "sale"));
}

TEST_F(SequencerTest, AWaitingWriteWhoseClientHasGivenUpDoesNotStart) {
  send(1, {kPut, "seat", "first"});
  send(2, {kPut, "seat", "given up"});
  send(3, {kPut, "seat", "still wanted"});
  sequencer.note_departure(caller(2), Departure::kHungUpAfterWaiting);
  end("first");
  EXPECT_EQ(refused, 1);
  sequencer.note_end({.number = 2});
  EXPECT_THAT(names(), ElementsAre("still wanted"));
}

TEST_F(SequencerTest, AShortScanDoesNotWaitForAWriteFarBeyondItsRows) {
  send(1, {kPut, "seat", "write"});
  send(2, {.kind = kScan, .value = "scan", .scan = {.from = "aisle", .limit = 1}});
  ASSERT_TRUE(running.contains("scan"));
  EXPECT_EQ(running.at("scan").call.scan.to, "seat");
  EXPECT_TRUE(sequencer.note_result(running.at("scan").origin, {.rows = {{"row"}}}));
}

TEST_F(SequencerTest, AScanThatFindsTooFewRowsBeforeAWriteWaitsForItAndRunsAgain) {
  for (const char* key : {"box", "seat"}) send(1, {kPut, key, key});
  send(2, {.kind = kScan, .value = "scan", .scan = {.from = "aisle", .limit = 2, .reverse = true}});
  for (const char* key : {"seat", "box"}) {
    const Running part = running.extract("scan").mapped();
    EXPECT_EQ(part.call.scan.from, successor_of(key));
    EXPECT_FALSE(sequencer.note_result(part.origin, {.rows = {{"window"}}}));
    EXPECT_FALSE(running.contains("scan"));
    time += 1s;
    end(key);
    ASSERT_TRUE(running.contains("scan"));
  }
  EXPECT_EQ(running.at("scan").call.scan.from, "aisle");
  EXPECT_EQ(running.at("scan").timeout, 8s);
  EXPECT_TRUE(sequencer.note_result(running.at("scan").origin, {}));
}

TEST_F(SequencerTest, ABoundThatIsTooLongIsNotCutOff) {
  send(1, {kPut, "seat", "write"});
  const std::string bound(kMaxKeyBytes + 2, 'z');
  send(2, {.kind = kScan, .value = "scan", .scan = {.to = bound, .limit = 1}});
  end("write");
  EXPECT_EQ(running.at("scan").call.scan.to, bound);
}

TEST_F(SequencerTest, AScanThatBeginsAtAWrittenKeyWaitsForIt) {
  for (const char* key : {"", "seat"}) send(1, {kPut, key, std::string("write ") + key});
  send(2, {.kind = kScan, .value = "up", .scan = {.limit = 1}});
  send(2, {.kind = kScan,
           .value = "down",
           .scan = {.to = successor_of("seat"), .limit = 1, .reverse = true}});
  EXPECT_THAT(names(), ElementsAre("write ", "write seat"));
}

Call claim_of(const std::string& name, const KeyRange& seats, const std::string& counter) {
  Call call = Call::of(kOther, {.written_keys = {counter}, .range = seats, .writes_range = true});
  call.value = name;
  return call;
}

TEST_F(SequencerTest, CallsWaitForAWriteToARangeOrToSeveralKeys) {
  send(1, claim_of("claim", {"row", "rox"}, "sold"));
  send(2, {kGet, "row7", "in its range"});
  send(3, {kPut, "sold", "at its step"});
  send(4, claim_of("rival", {"a", "row1"}, "other"));
  send(5, {kGet, "rox", "beyond"});
  EXPECT_THAT(names(), ElementsAre("beyond", "claim"));
  end("claim");
  EXPECT_THAT(names(), ElementsAre("at its step", "beyond", "in its range", "rival"));
}

TEST_F(SequencerTest, SuchAWriteWaitsForThoseToAnyOfItsKeys) {
  send(1, {kPut, "row7", "seat"});
  send(2, {kPut, "sold", "counter"});
  send(3, claim_of("claim", {"row", "rox"}, "sold"));
  end("counter");
  EXPECT_THAT(names(), ElementsAre("seat"));
  end("seat");
  EXPECT_THAT(names(), ElementsAre("claim"));
}

TEST_F(SequencerTest, AScanStopsShortOfTheNearestRangeThatIsBeingWritten) {
  send(1, claim_of("claim", {"m", "p"}, "~"));
  for (const char* key : {"n", "x"})
    sequencer.take_place(caller(2), {0, size_t(*key)}, {kErase, key});
  time += 100ms;
  send(3, {.kind = kScan, .value = "up", .scan = {.limit = 1}});
  send(4, {.kind = kScan, .value = "down", .scan = {.to = "w", .limit = 1, .reverse = true}});
  EXPECT_EQ(running.at("up").call.scan.to, "m");
  EXPECT_EQ(running.at("down").call.scan.from, "p");
}

TEST_F(SequencerTest, AClientThatHasHungUpClaimsNothingOnceAnotherHasUsedAKey) {
  sequencer.note_departure(caller(1), Departure::kHungUp);
  read_elsewhere("row7");
  send(1, claim_of("claim", {"row", "rox"}, "sold"));
  EXPECT_EQ(refused, 1);
}

TEST_F(SequencerTest, WritesThatCameFarApartStartInTurn) {
  send(1, {kPut, "seat", "a"});
  send(2, {kPut, "seat", "b"});
  time += 100ms;
  send(3, {kPut, "seat", "c"});
  end("a");
  EXPECT_THAT(names(), ElementsAre("b"));
}

TEST_F(SequencerTest, ManyWritesThatHaveWaitedBrieflyRunTogether) {
  send(5, {kPut, "seat", "first"});
  send(1, {kPut, "seat", "a"});
  for (const uint64_t connection : {6, 7})
    send(connection, {kPut, "seat", std::to_string(connection)});
  send(2, {kPut, "seat", "b"});
  end("first");
  end("6");
  end("7");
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
  EXPECT_THAT(names(), ElementsAre("b"));
  time += 5s;
  EXPECT_FALSE(running.at("b").call.write.should_give_up());
  end("b");
  EXPECT_THAT(names(), ElementsAre("c"));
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
  EXPECT_THAT(names(), ElementsAre("first", "unrelated"));
  end("first");
  replies_arrive = false;
  send(1, {kPut, "seat", "second"});
  EXPECT_THAT(names(), ElementsAre("second", "unrelated"));
  end("second");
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

TEST_F(SequencerTest, AndSinceThatMayBeLostAgainUntilItsClientHasAcknowledgedSomething) {
  caller(1);
  time += 300ms;
  read_elsewhere("seat");
  time += 1ms;
  caller(1).presence.note_input(time, 100, false, time);
  replies_arrive = false;
  send(1, {kPut, "aisle", "unused"});
  pass(kOneHold);
  EXPECT_EQ(bytes_sent_ahead, 0);
  send(1, {kPut, "seat", "sent again"});
  pass(50ms);
  EXPECT_GT(bytes_sent_ahead, 0);
  EXPECT_THAT(names(), ElementsAre("unused"));
  replies_arrive = true;
  pass(1ms);
  EXPECT_THAT(names(), ElementsAre("sent again", "unused"));
}

TEST_F(SequencerTest, TheLibraryLearnsOfACloseThoughItWakesBeforeTheGateway) {
  send(1, {kPut, "seat", "held"});
  time += 5s;
  kernel_has_seen_close = true;
  EXPECT_TRUE(running.at("held").call.write.should_give_up());
}

}  // namespace
}  // namespace roamtree::gateway

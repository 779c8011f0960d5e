// The engine, with the test playing every server.
#include "client/engine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/testing.h"
#include "tree/rows.h"

namespace roamtree::client {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using Sent = routing::ScriptedNetwork::Sent;
using Keys = std::vector<std::string>;

// What the client's own clock says at first.
constexpr uint64_t kClusterTimeMs = 1'000'000;
constexpr Duration kTimeout = 2s;

Keys keys_in(const std::string& packed) {
  Keys keys;
  for (tree::RowReader rows(packed); const auto row = rows.next();) keys.emplace_back(row->key);
  return keys;
}

// Its links can stand still in the middle of a packet.
struct PausingNetwork : InflatingNetwork {
  explicit PausingNetwork(const Clock& time) : clock(time) {}

  size_t arriving_bytes(LinkId /*link*/) const override { return paused_at ? 1000 : 0; }
  Duration time_since_transfer(LinkId /*link*/) const override {
    return paused_at ? clock.now() - *paused_at : Duration::max();
  }

  const Clock& clock;
  std::optional<Instant> paused_at;
};

class EngineTest : public ::testing::Test {
 protected:
  // Only the first server is dialled until a call needs another.
  EngineTest() {
    engine.turn();
    tell_time(kClusterTimeMs);
  }

  void tell_time(uint64_t time_ms) {
    pb::Packet packet;
    pb::DirectoryAnswer& answer = *packet.add_control()->mutable_directory_answer();
    answer.set_initialised(true);
    answer.set_time_ms(time_ms);
    *answer.mutable_directory() = routing::directory_of({"a:1", "b:1"});
    receive(LinkId{1}, packet);
  }

  void tell_of_new_top_leader(const std::string& address) {
    pb::Packet packet;
    auto& successor = *packet.add_control()->mutable_topology_notice()->add_successors();
    successor.set_server(raw(server_id(address)));
    successor.set_term(9);
    successor.set_replaces_silent_leader(true);
    receive(LinkId{1}, packet);
  }

  Engine::Callback keep() {
    result.reset();
    return [this](Result finished) {
      EXPECT_FALSE(result);
      result = std::move(finished);
    };
  }

  // Lets time pass until an attempt is sent.
  Sent next_attempt() {
    for (engine.turn(); network.sent.empty() && !result; engine.turn()) clock.elapsed += 1ms;
    EXPECT_THAT(network.sent, SizeIs(1));
    return network.take().at(0);
  }

  // Lets time pass until the call ends, with every further attempt rejected.
  Outcome outcome() {
    for (engine.turn(); !result; engine.turn()) {
      for (const Sent& attempt : network.take()) answer(attempt, pb::Reply::UNAVAILABLE);
      clock.elapsed += 1ms;
    }
    return result->outcome;
  }

  void answer(const Sent& attempt, pb::Reply::Status status, pb::Reply reply = {}) {
    reply.set_call(attempt.continuation.call());
    reply.set_status(status);
    pb::Packet packet;
    *packet.add_replies() = std::move(reply);
    receive(attempt.link, packet);
  }

  void tell_home_time(const Sent& undated, uint64_t time_ms) {
    pb::Reply reply;
    reply.set_time_ms(time_ms);
    answer(undated, pb::Reply::ID_TOO_OLD, reply);
  }

  void send_chunk(const Sent& attempt, const KeyRange& range, const Keys& keys, bool continues) {
    pb::Reply reply;
    reply.mutable_chunk()->set_low(range.low);
    reply.mutable_chunk()->set_high(range.high);
    reply.mutable_chunk()->set_continues(continues);
    tree::RowWriter rows(*reply.mutable_chunk()->mutable_rows());
    for (const std::string& key : keys) rows.add({key, ""});
    answer(attempt, pb::Reply::DONE, reply);
  }

  void store_below(const Sent& attempt, const std::string& high) {
    pb::Reply reply;
    reply.set_value(high);
    answer(attempt, pb::Reply::DONE, reply);
  }

  Keys keys_found() const {
    Keys keys;
    for (const RowView row : result.value().rows) keys.emplace_back(row.key);
    return keys;
  }

  std::optional<Result> result;
  routing::ManualClock clock;
  Random random{1};
  PausingNetwork network{clock};
  Engine engine{{.options = {.cluster = {"a:1"}, .timeout = kTimeout, .policy = Policy::kShip},
                 .max_unsent_bytes = 3 * kMaxValueBytes},
                network,
                clock,
                random};

 private:
  void receive(LinkId link, pb::Packet& packet) {
    packet.set_sender(raw(server_id(network.address_of(link))));
    engine.receive(link, packet.SerializeAsString());
  }
};

const pb::SessionId& id_of(const Sent& attempt) {
  return attempt.continuation.write().session_id();
}

TEST_F(EngineTest, AnAnswerThatMayHaveLainInItsSocketSatisfiesNoPing) {
  clock.elapsed += 5s;
  tell_time(kClusterTimeMs);
  engine.ping(kTimeout, keep());
  engine.turn();
  EXPECT_FALSE(result);
  tell_time(kClusterTimeMs + 5000);
  EXPECT_EQ(outcome(), Outcome::kDone);
}

TEST_F(EngineTest, AWriteIsRefusedIfEveryAttemptWasRejected) {
  engine.put("k", "v", {}, keep());
  answer(next_attempt(), pb::Reply::OVERLOADED);
  answer(next_attempt(), pb::Reply::LEAF_CHANGED);
  EXPECT_EQ(outcome(), Outcome::kRefused);
  EXPECT_EQ(clock.elapsed, kTimeout);
}

TEST_F(EngineTest, OneUnansweredAttemptMakesAWriteUnknownButNotARead) {
  engine.put("k", "v", {}, keep());
  next_attempt();
  EXPECT_EQ(outcome(), Outcome::kUnknown);
  engine.get("k", {}, keep());
  next_attempt();
  EXPECT_EQ(outcome(), Outcome::kRefused);
}

TEST_F(EngineTest, GivingUpALabelSparesALaterCallWithIt) {
  const GivingUp::Label label{this, 7};
  std::optional<Outcome> later;
  engine.label_next_call(label);
  engine.put("k", "v", {}, keep());
  next_attempt();
  engine.give_up_labelled(label);
  engine.label_next_call(label);
  engine.get("other", {}, [&](const Result& ended) { later = ended.outcome; });
  engine.turn();
  answer(network.take().at(0), pb::Reply::NO);
  EXPECT_EQ(result.value().outcome, Outcome::kUnknown);
  EXPECT_EQ(later, Outcome::kNo);
}

TEST_F(EngineTest, AWriteThatShouldBeGivenUpEndsBeforeTheNextCallBegins) {
  bool has_left = false;
  engine.put("k", "v", {.should_give_up = [&] { return has_left; }}, keep());
  next_attempt();
  has_left = true;
  engine.get("k", {}, [](const Result& /*ended*/) {});
  engine.turn();
  EXPECT_EQ(result.value().outcome, Outcome::kUnknown);
}

TEST_F(EngineTest, ANewLeaderOfTheTopGetsNoCallThatHasYetToBeLaunched) {
  tell_of_new_top_leader("b:1");
  engine.put("k", "v", {}, keep());
  engine.turn();
  EXPECT_THAT(network.take(), SizeIs(1));
}

TEST_F(EngineTest, AHomeThatWasDeposedWithAWriteInItsLogMakesItUnknown) {
  engine.put("k", "v", {}, keep());
  answer(next_attempt(), pb::Reply::IN_DOUBT);
  EXPECT_EQ(outcome(), Outcome::kUnknown);
}

TEST_F(EngineTest, ALinkThatBreaksMakesAWriteUnknown) {
  engine.put("k", "v", {}, keep());
  engine.link_closed(next_attempt().link, true);
  EXPECT_EQ(outcome(), Outcome::kUnknown);
}

TEST_F(EngineTest, ALateRefusalOrALinkThatNeverConnectedSettlesAnEarlierAttempt) {
  engine.put("k", "v", {}, keep());
  const Sent first = next_attempt();
  const Sent second = next_attempt();
  const Sent third = next_attempt();
  ASSERT_NE(second.link, third.link);
  engine.link_closed(second.link, false);
  answer(first, pb::Reply::UNAVAILABLE);
  answer(third, pb::Reply::UNAVAILABLE);
  EXPECT_EQ(outcome(), Outcome::kRefused);
}

TEST_F(EngineTest, RetriesKeepTheirIdAndTheFirstResultToComeIsTheAnswer) {
  engine.insert("k", "v", {}, keep());
  const Sent first = next_attempt();
  const Sent second = next_attempt();
  EXPECT_EQ(id_of(first).SerializeAsString(), id_of(second).SerializeAsString());
  answer(first, pb::Reply::NO);
  answer(second, pb::Reply::NO);
  EXPECT_EQ(outcome(), Outcome::kNo);
}

TEST_F(EngineTest, AttemptTimeoutGrowsOnlyOnceAnElectionWouldHaveEnded) {
  engine.get("k", {.timeout = 10s}, keep());
  for (const Duration due : {0ms, 200ms, 400ms, 600ms, 800ms, 1000ms, 1200ms, 1600ms, 2400ms}) {
    next_attempt();
    EXPECT_EQ(clock.elapsed, due);
  }
}

TEST_F(EngineTest, AnIdIsAcknowledgedOnlyOnceAllBeforeItHaveEnded) {
  const auto put = [&] {
    engine.put("k", "v", {}, [](const Result&) {});
    return next_attempt();
  };
  const Sent slow = put();
  answer(put(), pb::Reply::DONE);
  const Sent third = put();
  EXPECT_EQ(id_of(third).acknowledged(), id_of(slow).sequence());
  answer(slow, pb::Reply::DONE);
  EXPECT_EQ(id_of(put()).acknowledged(), id_of(third).sequence());
}

TEST_F(EngineTest, AWriteThatIsOnlyEverRejectedHoldsBackNoAcknowledgement) {
  engine.put("k", "v", {}, keep());
  const Sent first = next_attempt();
  answer(first, pb::Reply::OVERLOADED);
  EXPECT_GT(id_of(next_attempt()).acknowledged(), id_of(first).sequence());
}

// A home whose session is full takes only the write with the lowest number. Were that write queued
// behind the ones that are being refused, none would ever end.
TEST_F(EngineTest, TheWriteThatHoldsBackAcknowledgementIsFirstInItsWindow) {
  const auto attempts_after_backoff = [&] {
    clock.elapsed += EngineSettings().min_backoff;
    engine.turn();
    return network.take();
  };
  const auto width = static_cast<size_t>(WindowSettings().first_width);
  for (size_t call = 1; call < width; call++) engine.put("early", "v", {}, [](const Result&) {});
  engine.put("late", "v", {}, keep());
  const std::vector<Sent> first = attempts_after_backoff();
  ASSERT_THAT(first, SizeIs(width));

  // The earlier calls take new numbers, and more than fill the window that their refusals narrowed.
  for (size_t call = 1; call < width; call++) answer(first[call - 1], pb::Reply::OVERLOADED);
  const std::vector<Sent> second = attempts_after_backoff();
  answer(first.back(), pb::Reply::IN_DOUBT);
  engine.turn();
  network.take();
  ASSERT_THAT(attempts_after_backoff(), IsEmpty());

  // A full session refuses them again, which narrows the window further.
  for (const Sent& sent : second) answer(sent, pb::Reply::OVERLOADED);
  const Sent next = attempts_after_backoff().at(0);
  EXPECT_EQ(next.continuation.key(), "late");
  EXPECT_EQ(id_of(next).sequence(), id_of(next).acknowledged());
}

TEST_F(EngineTest, ASessionThatACopyOfThisProcessHasAcknowledgedIsLeftToIt) {
  engine.put("k", "v", {}, keep());
  const Sent first = next_attempt();
  pb::Reply reply;
  reply.set_acknowledged(true);
  answer(first, pb::Reply::ID_TOO_OLD, reply);
  EXPECT_NE(id_of(next_attempt()).session(), id_of(first).session());
}

TEST_F(EngineTest, AnIdFromAWrongClockIsDatedAfreshUnlessItMayHaveRun) {
  engine.put("k", "v", {}, keep());
  answer(next_attempt(), pb::Reply::ID_TOO_OLD);
  tell_time(2 * kClusterTimeMs);
  tell_home_time(next_attempt(), 2 * kClusterTimeMs);
  EXPECT_GE(id_of(next_attempt()).created_ms(), 2 * kClusterTimeMs);

  tell_time(3 * kClusterTimeMs);
  const Sent retry = next_attempt();
  EXPECT_LT(id_of(retry).created_ms(), 3 * kClusterTimeMs);
  answer(retry, pb::Reply::ID_TOO_OLD);
  EXPECT_EQ(outcome(), Outcome::kUnknown);
}

TEST_F(EngineTest, AnIdIsDatedAfreshIfItsEarlierAttemptIsRejectedLast) {
  engine.put("k", "v", {}, keep());
  const Sent first = next_attempt();
  answer(next_attempt(), pb::Reply::ID_TOO_OLD);
  ASSERT_FALSE(result);
  answer(first, pb::Reply::ID_TOO_OLD);
  tell_time(2 * kClusterTimeMs);
  tell_home_time(next_attempt(), 2 * kClusterTimeMs);
  EXPECT_GE(id_of(next_attempt()).created_ms(), 2 * kClusterTimeMs);
}

TEST_F(EngineTest, AnIdThatTheLibraryMakesForItsCallerIsDatedAfreshToo) {
  engine.put("k", "v", {.make_request_id = true}, keep());
  answer(next_attempt(), pb::Reply::ID_TOO_OLD);
  ASSERT_FALSE(result);
  tell_time(2 * kClusterTimeMs);
  const Sent retry = next_attempt();
  answer(retry, pb::Reply::DONE);
  EXPECT_EQ(outcome(), Outcome::kDone);
  const auto& kept = result->request_id.value().bytes;
  EXPECT_EQ(std::string(kept.begin(), kept.end()), retry.continuation.write().caller_id());
}

TEST_F(EngineTest, AWriteWaitsForFreshWordOfATimeThatItsOwnClockDisputes) {
  tell_time(2 * kClusterTimeMs);
  clock.elapsed += 1s;
  engine.put("k", "v", {}, keep());
  engine.turn();
  EXPECT_THAT(network.sent, IsEmpty());
  tell_time(3 * kClusterTimeMs);
  tell_home_time(next_attempt(), 3 * kClusterTimeMs);
  EXPECT_GE(id_of(next_attempt()).created_ms(), 3 * kClusterTimeMs);
}

TEST_F(EngineTest, ADisputedTimeDatesNothingAndALostQuestionLeavesNoDoubt) {
  tell_time(kClusterTimeMs / 2);
  engine.put("k", "v", {}, keep());
  EXPECT_EQ(id_of(next_attempt()).created_ms(), 0);
  tell_home_time(next_attempt(), kClusterTimeMs + 7);
  const Sent dated = next_attempt();
  EXPECT_EQ(id_of(dated).created_ms(), kClusterTimeMs + 7);
  answer(dated, pb::Reply::UNAVAILABLE);
  EXPECT_EQ(outcome(), Outcome::kRefused);
}

TEST_F(EngineTest, AClientWithAWrongClockAsksAHomeForTheTimeOnlyOnce) {
  tell_time(2 * kClusterTimeMs);
  engine.put("k", "v", {}, keep());
  tell_home_time(next_attempt(), 2 * kClusterTimeMs);
  answer(next_attempt(), pb::Reply::DONE);
  engine.put("k", "w", {}, keep());
  EXPECT_GE(id_of(next_attempt()).created_ms(), 2 * kClusterTimeMs);
}

TEST_F(EngineTest, AClusterThatHasFallenSilentIsNotCalledOverloaded) {
  const std::string large(kMaxValueBytes, 'x');
  network.unsent_bytes = 4 * kMaxValueBytes;
  engine.put("k", large, {}, keep());
  EXPECT_EQ(outcome(), Outcome::kRefused);
  EXPECT_THAT(result->message, HasSubstr("unavailable"));
}

TEST_F(EngineTest, ACallersIdThatIsTooOldIsUnknownAndOneReusedOrFromTheFutureIsBadInput) {
  for (const auto& [status, expected] : {std::pair(pb::Reply::ID_TOO_OLD, Outcome::kUnknown),
                                         {pb::Reply::ID_REUSED, Outcome::kBadInput},
                                         {pb::Reply::ID_FROM_FUTURE, Outcome::kBadInput}}) {
    engine.put("k", "v", {.request_id = RequestId{}}, keep());
    answer(next_attempt(), status);
    EXPECT_EQ(outcome(), expected);
  }
}

TEST_F(EngineTest, ACallerWhoseCallbacksEachBeginACallThatEndsAtOnceStillSends) {
  constexpr int kMostCalls = 100'000;
  int calls = 0;
  Engine::Callback again = [&](const Result&) {
    if (++calls < kMostCalls) engine.get("", {}, again);
  };
  engine.get("", {}, again);
  engine.get("k", {}, keep());
  next_attempt();
  EXPECT_GT(calls, 0);
  EXPECT_LT(calls, kMostCalls);
}

TEST_F(EngineTest, BadInputIsNeverSent) {
  engine.load({{"a", ""}, {"b", std::string(kMaxValueBytes + 1, 'x')}}, {}, keep());
  EXPECT_FALSE(result);
  EXPECT_EQ(outcome(), Outcome::kBadInput);
  EXPECT_THAT(network.sent, IsEmpty());
}

TEST_F(EngineTest, LargeWritesWaitForRoomOnTheLink) {
  const std::string value(kMaxValueBytes, 'x');
  for (int write = 0; write < 10; write++) engine.put("k", value, {}, [](const Result&) {});
  engine.turn();
  EXPECT_THAT(network.take(), SizeIs(4));
  engine.abandon_calls();

  network.unsent_bytes = 4 * kMaxValueBytes;
  engine.put("another", value, {.timeout = 500ms}, keep());
  EXPECT_EQ(outcome(), Outcome::kRefused);
  EXPECT_THAT(result->message, HasSubstr("overloaded"));
}

TEST_F(EngineTest, TwoHomesRowsArriveOutOfOrder) {
  engine.scan({}, keep());
  const Sent attempt = next_attempt();
  send_chunk(attempt, {"m", ""}, {"x"}, false);
  send_chunk(attempt, {"", "f"}, {"a", "b"}, true);
  EXPECT_FALSE(result);
  send_chunk(attempt, {"f", "m"}, {}, true);
  EXPECT_THAT(keys_found(), ElementsAre("a", "b", "x"));
}

TEST_F(EngineTest, AScanResumesAtALostChunkAndTakesNoRowTwice) {
  engine.scan({.to = "z", .limit = 4, .reverse = true}, keep());
  const Sent first = next_attempt();
  send_chunk(first, {"t", "z"}, {"x"}, true);
  const Sent second = next_attempt();
  EXPECT_EQ(second.continuation.key(), "t");
  EXPECT_EQ(second.continuation.scan().limit(), 3);
  send_chunk(second, {"m", "t"}, {"p"}, true);
  send_chunk(first, {"f", "t"}, {"p", "g"}, true);
  send_chunk(second, {"a", "m"}, {"g", "a"}, false);
  EXPECT_THAT(keys_found(), ElementsAre("x", "p", "g", "a"));
}

// As when TCP sends a lost segment again.
TEST_F(EngineTest, AScanAsksNothingTwiceWhileItsLinkPausesWithinAnAnswer) {
  engine.scan({.timeout = 10s}, keep());
  const Sent attempt = next_attempt();
  for (const KeyRange& range : {KeyRange{"", "f"}, KeyRange{"f", "m"}, KeyRange{"m", ""}}) {
    network.paused_at = clock.now();
    for (; clock.now() < *network.paused_at + 900ms; clock.elapsed += 1ms) engine.turn();
    EXPECT_THAT(network.take(), IsEmpty());
    send_chunk(attempt, range, {range.low + "a"}, /*continues=*/!range.high.empty());
  }
  EXPECT_THAT(keys_found(), ElementsAre("a", "fa", "ma"));
}

TEST_F(EngineTest, AScanAsksAgainIfTheRestOfAnAnswerNeverComes) {
  engine.scan({.timeout = 10s}, keep());
  next_attempt();
  network.paused_at = clock.now();
  next_attempt();
  EXPECT_LE(clock.now() - *network.paused_at, 1500ms);
}

TEST_F(EngineTest, ChunksThatWereOvertakenDoNotCrowdOutOneThatIsEarly) {
  engine.scan({}, keep());
  const Sent attempt = next_attempt();
  for (int copy = 0; copy < 200; copy++) send_chunk(attempt, {"", "f"}, {"a"}, true);
  send_chunk(attempt, {"m", ""}, {"x"}, false);
  send_chunk(attempt, {"f", "m"}, {}, true);
  EXPECT_THAT(keys_found(), ElementsAre("a", "x"));
}

TEST_F(EngineTest, AScansDeadlineCountsFromItsLastProgress) {
  engine.scan({}, keep());
  for (char key = 'a'; key <= 'z'; key++) {
    const Sent attempt = next_attempt();
    clock.elapsed += kTimeout / 2;
    send_chunk(attempt, {attempt.continuation.key(), key == 'z' ? "" : std::string(1, key)}, {},
               false);
  }
  EXPECT_EQ(outcome(), Outcome::kDone);
}

TEST_F(EngineTest, ALoadGoesOnUnderANewIdFromWhereABranchEnded) {
  engine.load({{"c", ""}, {"a", "first"}, {"b", ""}, {"a", "last"}}, {}, keep());
  const Sent first = next_attempt();
  EXPECT_THAT(keys_in(first.continuation.write().value()), ElementsAre("a", "b", "c"));
  EXPECT_EQ(tree::RowReader(first.continuation.write().value()).next()->value, "last");
  const Sent retry = next_attempt();
  store_below(first, "b");

  const Sent second = next_attempt();
  EXPECT_THAT(keys_in(second.continuation.write().value()), ElementsAre("b", "c"));
  EXPECT_GT(id_of(second).sequence(), id_of(first).sequence());
  store_below(retry, "");
  EXPECT_FALSE(result);
  store_below(second, "");
  EXPECT_EQ(outcome(), Outcome::kDone);
}

TEST_F(EngineTest, ALoadThatStoredSomeRowsIsNeverRefused) {
  engine.load({{"a", ""}, {"b", ""}}, {}, keep());
  store_below(next_attempt(), "b");
  EXPECT_EQ(outcome(), Outcome::kUnknown);
}

}  // namespace
}  // namespace roamtree::client

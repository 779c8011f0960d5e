// Flat calls, with the test playing the one server.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/probes.h"
#include "client/engine.h"
#include "client/testing.h"
#include "tree/rows.h"

namespace roamtree::client {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using Sent = routing::ScriptedNetwork::Sent;

class Flat : public ::testing::Test {
 protected:
  Flat() {
    engine.turn();
    tell_directory(kNewestFeatureLevel, 1);
    tell_route({}, {kFirstGroup, 5});
  }

  void tell_directory(FeatureLevel level, uint64_t version) {
    pb::Packet packet;
    pb::DirectoryAnswer& answer = *packet.add_control()->mutable_directory_answer();
    answer.set_initialised(true);
    answer.set_time_ms(to_unix_ms(clock.wall()));
    *answer.mutable_directory() = routing::directory_of({"a:1"}, version);
    answer.mutable_directory()->set_feature_level(raw(level));
    receive(packet);
  }

  void tell_route(const KeyRange& keys, routing::Owner owner) {
    pb::Packet packet;
    *packet.add_control()->mutable_route_answer()->add_routes() = routing::make_route(keys, owner);
    receive(packet);
  }

  void answer(const Sent& attempt, net::FlatAnswer answer, const net::AnswerHeader& header = {}) {
    std::string fields;
    if (answer.call == 0) answer.call = attempt.continuation.call();
    net::AnswerWriter(fields, header).add(answer);
    receive({}, fields);
  }

  void reply(const Sent& attempt, pb::Reply reply) {
    reply.set_call(attempt.continuation.call());
    pb::Packet packet;
    *packet.add_replies() = std::move(reply);
    receive(packet);
  }

  void receive(pb::Packet packet, const std::string& fields = "") {
    packet.set_sender(raw(server_id("a:1")));
    engine.receive(LinkId{network.dialled.size()}, packet.SerializeAsString() + fields);
  }

  // The attempts of calls that leave within that time. Fetches are left out.
  std::vector<Sent> sent_within(Duration length) {
    for (const Duration end = clock.elapsed + length; engine.turn(), clock.elapsed < end;) {
      clock.elapsed += 1ms;
    }
    std::vector<Sent> sent = network.take();
    std::erase_if(sent, [](const Sent& each) { return each.continuation.has_fetch(); });
    return sent;
  }
  std::vector<Sent> sent() { return sent_within(0ms); }

  Engine::Callback keep() {
    return [this](Result result) { results.push_back(std::move(result)); };
  }

  static std::string packed(const std::vector<std::string>& keys) {
    std::string bytes;
    tree::RowWriter rows(bytes);
    for (const std::string& key : keys) rows.add({key, ""});
    return bytes;
  }

  std::vector<std::string> keys_found() const {
    std::vector<std::string> keys;
    for (const RowView row : results.at(0).rows) keys.emplace_back(row.key);
    return keys;
  }

  static uint64_t objects_made() {
    uint64_t count = 0;
    for (const auto& [name, hits] : Probe::counts()) {
      if (name.starts_with("client: a flat call became an object")) count += hits;
    }
    return count;
  }

  const uint64_t objects_before = objects_made();
  std::vector<Result> results;
  routing::ManualClock clock;
  Random random{1};
  InflatingNetwork network;
  Engine engine{{.options = {.cluster = {"a:1"}, .timeout = 1s}}, network, clock, random};
};

TEST_F(Flat, TheCallsOfATurnShareOneSectionForEachGroup) {
  tell_route({"m", ""}, {GroupId{2}, 7});
  engine.get("a", {}, keep());
  engine.get("x", {}, keep());
  engine.put("b", "v", {.if_value = "old", .ttl = 5s}, keep());
  engine.scan({.from = "c", .to = "d", .reverse = true}, keep());
  engine.erase(std::string(kMaxKeyBytes, 'e'), {.make_request_id = true}, keep());

  EXPECT_THAT(sent(), SizeIs(5));
  ASSERT_THAT(network.headers, SizeIs(2));
  EXPECT_EQ(network.headers[0].epoch, 5);
  EXPECT_EQ(network.headers[0].demand, 4);
  EXPECT_EQ(network.headers[1].group, GroupId{2});
}

TEST_F(Flat, AnImpatientCallDoesNotShortenTheTimeoutsOfOthers) {
  engine.get("a", {.timeout = 10ms}, keep());
  engine.get("b", {}, keep());
  const std::vector<Sent> attempts = sent();
  EXPECT_EQ(attempts.at(0).continuation.timeout_ms(), 10);
  EXPECT_EQ(attempts.at(1).continuation.timeout_ms(), 200);
  sent_within(10ms);
  ASSERT_THAT(results, SizeIs(1));
  EXPECT_EQ(results[0].outcome, Outcome::kRefused);
}

TEST_F(Flat, BelowTheirFeatureLevelCallsAreContinuations) {
  tell_directory(FeatureLevel{raw(kFlatCalls) - 1}, 2);
  engine.get("a", {}, keep());
  EXPECT_THAT(sent(), SizeIs(1));
  EXPECT_THAT(network.headers, IsEmpty());
}

TEST_F(Flat, ALookupGetsTheStampOfItsAnswer) {
  engine.get_stamped("a", {}, keep());
  answer(sent().at(0), {.value = "v", .stamp = 77});
  EXPECT_EQ(results.at(0).value, "v");
  EXPECT_EQ(results.at(0).count, 77);
}

TEST_F(Flat, ALoserLearnsOfTheHoldThatStoodInItsWay) {
  engine.insert("a", "mine", {.make_request_id = true}, keep());
  const Sent attempt = sent().at(0);
  const uint64_t now_ms = to_unix_ms(clock.wall());
  answer(attempt, {.status = pb::Reply::NO, .value = "theirs", .hold = {now_ms + 900, now_ms}});

  const Result& result = results.at(0);
  EXPECT_EQ(result.outcome, Outcome::kNo);
  EXPECT_EQ(result.value, "theirs");
  EXPECT_EQ(result.ttl, 900ms);
  EXPECT_EQ(net::bytes_of(result.request_id.value()), attempt.continuation.write().caller_id());
}

TEST_F(Flat, AnUnansweredWriteIsRepeatedAsItWasAndItsLateAnswerCounts) {
  engine.put("a", "v", {.if_value = "old", .ttl = 5s, .return_previous = true}, keep());
  engine.insert("b", "w", {.make_request_id = true}, keep());
  const std::vector<Sent> first = sent();
  const std::vector<Sent> second = sent_within(200ms);

  ASSERT_THAT(second, SizeIs(2));
  EXPECT_GE(network.headers.size(), 2);
  for (size_t index = 0; index < 2; index++) {
    pb::Write write = first[index].continuation.write();
    const pb::Write& repeat = second[index].continuation.write();
    if (write.has_session_id()) {
      write.mutable_session_id()->set_acknowledged(repeat.session_id().acknowledged());
    }
    EXPECT_EQ(repeat.SerializeAsString(), write.SerializeAsString());
    answer(first[index], {});
  }
  EXPECT_THAT(results, SizeIs(2));
}

TEST_F(Flat, AWriteIsNotAcknowledgedUntilItHasEnded) {
  engine.put("a", "v", {}, keep());
  engine.put("b", "v", {}, keep());
  const std::vector<Sent> first = sent();
  const auto acknowledged_next = [&] {
    engine.put("c", "v", {}, keep());
    const Sent attempt = sent_within(5ms).at(0);
    answer(attempt, {});
    return attempt.continuation.write().session_id().acknowledged();
  };
  answer(first.at(1), {});
  EXPECT_LE(acknowledged_next(), first[0].continuation.write().session_id().sequence());
  answer(first[0], {});
  EXPECT_GT(acknowledged_next(), first[1].continuation.write().session_id().sequence());
}

TEST_F(Flat, AWriteThatIsGivenUpIsUnknownOnlyIfItHasLeft) {
  const GivingUp::Label label{this, 1};
  engine.label_next_call(label);
  engine.put("a", "v", {}, keep());
  const Sent attempt = sent().at(0);
  engine.label_next_call(label);
  engine.put("b", "v", {}, keep());
  engine.give_up_labelled(label);
  engine.get("a", {}, keep());

  const std::vector<Sent> later = sent_within(5ms);
  ASSERT_THAT(results, SizeIs(2));
  EXPECT_EQ(results[0].outcome, Outcome::kUnknown);
  EXPECT_EQ(results[1].outcome, Outcome::kRefused);
  // The lookup waits for it.
  ASSERT_THAT(later, SizeIs(1));
  EXPECT_EQ(later[0].continuation.write().kind(), pb::Write::CANCEL);
  EXPECT_EQ(later[0].continuation.write().nonce(), attempt.continuation.write().nonce());
}

TEST_F(Flat, AWriteWhoseLinkNeverOpenedIsRefusedAndAnyOtherIsUnknown) {
  for (const bool ever_connected : {false, true}) {
    tell_directory(kNewestFeatureLevel, 1);
    engine.put(ever_connected ? "a" : "b", "v", {.timeout = 2ms}, keep());
    engine.link_closed(sent().at(0).link, ever_connected);
    sent_within(2s);
    EXPECT_EQ(results.back().outcome, ever_connected ? Outcome::kUnknown : Outcome::kRefused);
  }
}

TEST_F(Flat, AnAttemptThatIsRuledOutWithItsLinkNeverLeavesOnAnother) {
  engine.put("seat", "alice", {}, keep());
  const Sent first = sent().at(0);
  // This makes the next attempt at once, between two turns.
  pb::Reply wrong_date;
  wrong_date.set_status(pb::Reply::ID_TOO_OLD);
  wrong_date.set_time_ms(to_unix_ms(clock.wall()));
  reply(first, wrong_date);
  engine.link_closed(first.link, /*ever_connected=*/false);
  clock.elapsed += 1s;
  EXPECT_EQ(sent().size(), 0);
  EXPECT_EQ(results.at(0).outcome, Outcome::kRefused);
}

TEST_F(Flat, CallsBeyondTheWindowWaitAndThenLeaveTogether) {
  for (int index = 0; index < 24; index++) engine.get("a", {}, keep());
  const std::vector<Sent> first = sent();
  EXPECT_THAT(first, SizeIs(16));
  for (const Sent& attempt : first) answer(attempt, {.status = pb::Reply::NO});
  EXPECT_THAT(sent_within(5ms), SizeIs(8));
  EXPECT_THAT(network.headers, SizeIs(2));
}

// Its first window is full of lookups that are never answered.
class FullWindow : public Flat {
 protected:
  FullWindow() {
    for (int index = 0; index < 16; index++) engine.get("a", {}, [](const Result&) {});
    first = sent();
  }

  std::vector<Sent> first;
};

TEST_F(FullWindow, ACallWaitsFlatAndStatesItsAge) {
  engine.get("b", {}, keep());
  EXPECT_THAT(sent_within(80ms), IsEmpty());
  answer(first[0], {});
  const Sent attempt = sent().at(0);
  EXPECT_EQ(attempt.continuation.age_ms(), 70);
  answer(attempt, {.value = "found"});
  EXPECT_EQ(results.at(0).value, "found");
  EXPECT_EQ(objects_made(), objects_before);
}

TEST_F(FullWindow, EachCallThatWaitsIsRefusedFlatAtItsOwnDeadline) {
  engine.get("b", {.timeout = 50ms}, keep());
  engine.scan({.from = "c", .timeout = 20ms}, keep());
  sent_within(19ms);
  EXPECT_THAT(results, IsEmpty());
  sent_within(1ms);
  EXPECT_THAT(results, SizeIs(1));
  sent_within(30ms);
  EXPECT_EQ(results.at(1).outcome, Outcome::kRefused);
  EXPECT_THAT(results[1].message, ::testing::HasSubstr("try again"));
  answer(first[0], {});
  EXPECT_THAT(sent(), IsEmpty());
  EXPECT_EQ(objects_made(), objects_before);
}

TEST_F(FullWindow, TheWaitCountsAgainstTheTimeoutOfAnAttempt) {
  engine.get("b", {.timeout = 100ms}, keep());
  sent_within(60ms);
  answer(first[0], {});
  EXPECT_EQ(sent().at(0).continuation.timeout_ms(), 40);
  sent_within(40ms);
  EXPECT_THAT(results, SizeIs(1));
}

TEST_F(FullWindow, ACallThatWaitsFollowsItsKey) {
  engine.get("x", {}, keep());
  sent_within(5ms);
  tell_route({"m", ""}, {GroupId{2}, 7});
  EXPECT_EQ(sent_within(5ms).at(0).continuation.group(), 2);
  EXPECT_EQ(objects_made(), objects_before);
}

TEST_F(FullWindow, ACallThatWaitsFollowsItsKeyWhenAReplyTellsOfTheMove) {
  engine.get("b", {}, keep());
  engine.get("c", {}, keep());
  engine.get("x", {}, keep());
  sent_within(5ms);
  pb::Reply correction;
  *correction.mutable_route() = routing::make_route({"m", ""}, {GroupId{2}, 7});
  reply(first[0], correction);
  EXPECT_EQ(std::ranges::count(sent_within(5ms), 2,
                               [](const Sent& each) { return each.continuation.group(); }),
            1);
}

TEST_F(FullWindow, ACallThatWaitsAndIsGivenUpNeverLeaves) {
  const GivingUp::Label label{this, 1};
  engine.label_next_call(label);
  engine.get("b", {}, keep());
  sent();
  engine.give_up_labelled(label);
  sent();
  EXPECT_EQ(results.at(0).outcome, Outcome::kRefused);
  answer(first[0], {});
  EXPECT_THAT(sent_within(5ms), IsEmpty());
}

TEST_F(FullWindow, AWriteWhoseCallerMayGiveUpStaysFlatAndLetsGoOfItsFunction) {
  const auto has_left = std::make_shared<bool>(false);
  engine.put("b", "v", {.should_give_up = [has_left] { return *has_left; }}, keep());
  answer(sent_within(5ms).at(0), {});
  EXPECT_TRUE(results.at(0).ok());
  EXPECT_EQ(objects_made(), objects_before);
  EXPECT_EQ(has_left.use_count(), 1);
}

TEST_F(FullWindow, AWriteIsNotRepeatedOnceItsCallerHasSaidToGiveUp) {
  bool has_left = false;
  engine.put("b", "v", {.should_give_up = [&] { return std::exchange(has_left, false); }}, keep());
  const Sent refused = sent_within(5ms).at(0);
  has_left = true;
  answer(refused, {.status = pb::Reply::OVERLOADED});
  EXPECT_THAT(sent_within(5ms), IsEmpty());
  EXPECT_EQ(results.at(0).outcome, Outcome::kRefused);
}

TEST_F(Flat, AWriteWhoseCallerGivesUpEndsBeforeALaterCallLeaves) {
  bool has_left = false;
  engine.put("a", "v", {.should_give_up = [&] { return has_left; }}, keep());
  engine.put("b", "v", {.should_give_up = [] { return true; }}, keep());
  EXPECT_THAT(sent(), SizeIs(1));
  EXPECT_EQ(results.at(0).outcome, Outcome::kRefused);
  has_left = true;
  engine.get("a", {}, keep());
  const std::vector<Sent> later = sent_within(2ms);
  EXPECT_EQ(results.at(1).outcome, Outcome::kUnknown);
  ASSERT_THAT(later, SizeIs(1));
  EXPECT_EQ(later[0].continuation.write().kind(), pb::Write::CANCEL);
}

TEST_F(FullWindow, AWriteThatIsRefusedForOverloadIsRepeatedFlatUnderANewName) {
  engine.put("b", "v", {.if_value = "old"}, keep());
  const Sent refused = sent_within(5ms).at(0);
  answer(refused, {.status = pb::Reply::OVERLOADED});
  const Sent repeat = sent_within(5ms).at(0);
  EXPECT_EQ(repeat.continuation.write().if_value(), "old");
  EXPECT_EQ(repeat.continuation.write().nonce(), refused.continuation.write().nonce());
  EXPECT_EQ(engine.counters().retries, 1);

  // The earlier attempt's refusal says nothing of this one.
  answer(refused, {.status = pb::Reply::OVERLOADED});
  EXPECT_THAT(sent_within(5ms), IsEmpty());
  EXPECT_EQ(objects_made(), objects_before);
  engine.abandon_calls();
  EXPECT_EQ(results.at(0).outcome, Outcome::kUnknown);
}

TEST_F(FullWindow, WritesAreNotRepeatedWhileTheirGroupAnswersLateAndInOrder) {
  for (const Sent& attempt : first) answer(attempt, {});
  for (int index = 0; index < 3; index++) engine.put("b", "v", {}, keep());
  const std::vector<Sent> writes = sent_within(150ms);
  answer(writes.at(0), {});
  EXPECT_THAT(sent_within(150ms), IsEmpty());
  answer(writes.at(1), {});
  EXPECT_THAT(sent_within(199ms), IsEmpty());
  EXPECT_EQ(objects_made(), objects_before);
  EXPECT_THAT(sent_within(1ms), SizeIs(1));
}

TEST_F(FullWindow, AClientsOwnStallNarrowsNothing) {
  for (int call = 0; call < 100; call++) engine.get("b", {}, keep());
  sent();
  clock.elapsed += 400ms;
  for (const Sent& attempt : first) answer(attempt, {});
  EXPECT_THAT(sent(), SizeIs(2 * first.size()));
}

TEST_F(FullWindow, AnswersThatComeLateToAClientThatRunsDoNarrowIt) {
  for (int call = 0; call < 100; call++) engine.get("b", {}, keep());
  sent_within(180ms);
  for (const Sent& attempt : first) answer(attempt, {});
  EXPECT_LT(sent().size(), first.size());
}

TEST_F(Flat, ACallThatIsOftenRefusedStaysFlatWhileOthersAreServed) {
  engine.get("a", {}, keep());
  for (int refusal = 0; refusal < 10; refusal++) {
    engine.get("b", {}, keep());
    for (const Sent& attempt : sent_within(5ms)) {
      const bool is_refused = attempt.continuation.key() == "a";
      answer(attempt, {.status = is_refused ? pb::Reply::OVERLOADED : pb::Reply::DONE});
    }
  }
  answer(sent_within(5ms).at(0), {});
  EXPECT_THAT(results, SizeIs(11));
  EXPECT_EQ(engine.counters().retries, 10);
  EXPECT_EQ(objects_made(), objects_before);
}

TEST_F(Flat, AWriteThatALaterOneHasOvertakenIsRepeated) {
  engine.put("a", "lost", {}, keep());
  engine.put("b", "v", {}, keep());
  answer(sent_within(150ms).at(1), {});
  engine.put("c", "v", {}, keep());
  answer(sent_within(150ms).at(0), {});
  EXPECT_EQ(sent_within(50ms).at(0).continuation.write().value(), "lost");
}

TEST_F(Flat, AWriteThatIsAlwaysRefusedBacksOffAndIsNeverInDoubt) {
  engine.insert("b", "v", {.make_request_id = true}, keep());
  while (results.empty()) {
    for (const Sent& attempt : sent_within(1ms)) answer(attempt, {.status = pb::Reply::OVERLOADED});
  }
  EXPECT_EQ(results[0].outcome, Outcome::kRefused);
  EXPECT_THAT(results[0].message, ::testing::HasSubstr("overloaded"));
  EXPECT_LT(engine.counters().retries, 25);
}

TEST_F(Flat, AWriteThatWaitsStillWaitsForTheCancellationOfAnEarlierOne) {
  engine.put("seat", "alice", {.timeout = 10ms}, keep());
  for (int index = 0; index < 15; index++) engine.put("other", "v", {}, keep());
  engine.put("seat", "bob", {}, keep());
  const std::vector<Sent> first = sent_within(20ms);
  ASSERT_THAT(first, SizeIs(16));
  for (size_t index = 1; index < first.size(); index++) answer(first[index], {});
  const std::vector<Sent> later = sent_within(20ms);
  ASSERT_THAT(later, SizeIs(1));
  EXPECT_EQ(later[0].continuation.write().kind(), pb::Write::CANCEL);
  answer(later[0], {});
  EXPECT_EQ(sent_within(100ms).at(0).continuation.write().value(), "bob");
}

TEST_F(Flat, AnAnswerFromAnEarlierEraOrForACopyIsNotBelieved) {
  pb::Packet news;
  news.set_cluster(7);
  news.set_era(3);
  receive(news);
  engine.get("a", {}, keep());
  const Sent attempt = sent().at(0);
  const PeerId identity = engine.id();
  answer(attempt, {.call = attempt.continuation.call() ^ uint64_t{1} << 60}, {.era = Era{3}});
  answer(attempt, {.value = "stale"}, {.era = Era{2}});
  engine.turn();
  EXPECT_THAT(results, IsEmpty());
  EXPECT_NE(engine.id(), identity);
}

TEST_F(Flat, AScanThatHasMovedOnIgnoresTheFlatAnswerToAnEarlierAttempt) {
  engine.scan({.from = "a", .to = "z"}, keep());
  const Sent first = sent().at(0);
  const Sent second = sent_within(200ms).at(0);
  pb::Reply part;
  part.mutable_chunk()->set_low("a");
  part.mutable_chunk()->set_high("c");
  part.mutable_chunk()->set_rows(packed({"b"}));
  part.mutable_chunk()->set_continues(true);
  reply(second, part);
  answer(first, {.value = packed({"b", "d"})});
  EXPECT_THAT(results, IsEmpty());

  answer(sent_within(200ms).at(0), {.value = packed({"d"})});
  EXPECT_THAT(keys_found(), ElementsAre("b", "d"));
}

TEST_F(Flat, AScanThatStopsShortOfAnAbandonedWriteIsNotSentFlat) {
  engine.put("m", "v", {.timeout = 1ms}, keep());
  sent_within(5ms);
  network.headers.clear();
  engine.scan({.from = "a", .to = "z"}, keep());
  EXPECT_EQ(sent_within(5ms).at(0).continuation.scan().bound(), "m");
  EXPECT_THAT(network.headers, IsEmpty());
}

TEST_F(Flat, CallbacksMayStartSoManyCallsThatTheRingGrows) {
  engine.get("a", {}, [&](const Result&) {
    for (int index = 0; index < 1000; index++) engine.get("c", {}, keep());
  });
  engine.get("b", {}, keep());
  std::string fields;
  net::AnswerWriter answers(fields, {});
  for (const Sent& attempt : sent()) answers.add({attempt.continuation.call(), {}, "found"});
  answers.end();
  receive({}, fields);
  EXPECT_EQ(results.at(0).value, "found");
  engine.abandon_calls();
  EXPECT_THAT(results, SizeIs(1001));
}

}  // namespace
}  // namespace roamtree::client

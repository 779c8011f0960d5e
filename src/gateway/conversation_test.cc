#include "gateway/conversation.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/check.h"
#include "base/keys.h"

namespace roamtree::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::MatchesRegex;
using testing::StartsWith;

// Plays the client and the cluster. A scan goes by the key that it starts from, and a batch by that
// of its first part.
class ConversationTest : public testing::Test {
 protected:
  void send(std::string_view lines) {
    conversation.receive(lines);
    conversation.advance();
  }

  std::vector<std::string> running() const {
    std::vector<std::string> keys;
    for (const Running& call : calls) keys.push_back(call.key);
    return keys;
  }

  void answer(const std::string& key, Result result = {}) {
    const auto call = std::ranges::find(calls, key, &Running::key);
    RT_CHECK(call != calls.end());
    const Ticket ticket = call->ticket;
    calls.erase(call);
    conversation.complete(ticket, std::move(result));
    conversation.advance();
  }

  void let_reads_overlap() {
    send("RT.OVERLAP reads\n");
    RT_CHECK(replies() == "+OK\r\n");
  }

  std::string replies() {
    std::string output(conversation.output());
    conversation.consume_output(output.size());
    conversation.advance();
    return output;
  }

  struct Running {
    Ticket ticket;
    std::string key;
  };
  std::vector<Running> calls;
  // Of the latest call.
  size_t parts = 0;
  int places = 0;
  SharedState shared_state{{}, Random(1)};
  Conversation conversation{
      shared_state,
      1,
      [this](Ticket ticket, const Call& call) {
        const bool is_batch = call.kind == Call::Kind::kBatch;
        const Call& first = is_batch ? *call.operation->first_part : call;
        parts = is_batch ? call.operation->part_ends.size() : 1;
        calls.push_back({ticket, first.key + first.scan.from});
      },
      {.take = [this](Ticket, const Call&) { places++; }, .give_up = [this](Ticket) { places--; }}};
};

TEST_F(ConversationTest, WhileOthersHaveSpentTheBudgetOfRowsOnlyOneKeyIsReadAtATime) {
  let_reads_overlap();
  shared_state.rows.used = shared_state.rows.limit;
  send("GET a\nGET b\nMGET c d\n");
  EXPECT_THAT(running(), ElementsAre("a"));
  answer("a");
  answer("b");
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_TRUE(conversation.waits_for_budget());

  shared_state.rows.used = 0;
  conversation.advance();
  answer("c");
  answer("d");
  EXPECT_EQ(shared_state.rows.used, 0);
}

TEST_F(ConversationTest, AWriteKeepsItsPlacesWhileItWaitsForTheBudgetAndStartsOnceOneIsAwaited) {
  shared_state.rows.used = shared_state.rows.limit;
  send("DEL a b\nDEL c d\n");
  for (int turn = 0; turn < 2; turn++) conversation.take_places_if_waiting();
  EXPECT_EQ(std::exchange(places, 0), 2);
  EXPECT_THAT(running(), IsEmpty());
  conversation.note_place_awaited();
  conversation.advance();
  EXPECT_THAT(running(), ElementsAre("a", "b"));
  EXPECT_EQ(shared_state.rows.used, shared_state.rows.limit);
  answer("a");
  answer("b");
  EXPECT_EQ(shared_state.rows.used, shared_state.rows.limit);
  conversation.take_places_if_waiting();
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_EQ(places, 2);
  conversation.abandon();
  conversation.abandon();
  EXPECT_EQ(places, 0);
}

TEST_F(ConversationTest, AWriteThatHasWaitedStartsOnlyAsAReplyLeaves) {
  send("RT.OVERLAP all\nGET slow\nSET seat 1\nSET seat 2\n");
  answer("seat");
  EXPECT_THAT(running(), ElementsAre("slow"));
  answer("slow");
  EXPECT_THAT(running(), ElementsAre("seat"));
}

TEST_F(ConversationTest, APageThatIsCostlyToMatchEndsEarlyAndTheNextGoesOnFromThere) {
  send("SCAN 0 MATCH *" + std::string(200, '?') + "z\n");
  Result found{.outcome = Outcome::kDone};
  for (char name = 'A'; name <= 'Z'; name++)
    found.rows.push_back({std::string(kMaxKeyBytes, name)});
  answer("", found);
  const std::string page = replies();
  const size_t cursor_at = page.find('\n', page.find('$')) + 1;
  send("SCAN " + page.substr(cursor_at, page.find('\r', cursor_at) - cursor_at) + "\n");
  EXPECT_THAT(running(), ElementsAre(successor_of(std::string(kMaxKeyBytes, 'K'))));
}

TEST_F(ConversationTest, AScanThatMayComeFromPhpredisFailsByEndingTheConnection) {
  let_reads_overlap();
  send("GET a\nSCAN 0 MATCH b*\nGET c\nSET d 1\n");
  answer("c", {.value = "C"});
  answer("b", {.outcome = Outcome::kRefused, .message = "Down."});
  answer("a", {.value = "A"});
  EXPECT_EQ(replies(), "$1\r\nA\r\n");
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_TRUE(conversation.is_over());
}

// Its reply would be lost with the connection, and some clients would then send it again.
TEST_F(ConversationTest, NoWriteStartsBehindAScanThatMayEndTheConnection) {
  send("RT.OVERLAP all\nSCAN 0 MATCH b*\nSET c 1\nSCAN 7\nSET d 1\n");
  EXPECT_THAT(running(), ElementsAre("b"));
  answer("b");
  EXPECT_THAT(running(), ElementsAre("c"));
  answer("c");
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_EQ(replies(), "+OK\r\n*2\r\n$1\r\n0\r\n*0\r\n+OK\r\n");
  EXPECT_TRUE(conversation.is_over());
}

TEST_F(ConversationTest, AFailedScanEndsTheConnectionThoughNothingIsSentAndCommandsWait) {
  send("SCAN 7\nSET a 1\nGET b\n");
  EXPECT_EQ(replies(), "");
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_TRUE(conversation.is_over());
}

TEST_F(ConversationTest, OnlyTheNameOfAnotherLibraryShowsThatAScanIsNotFromPhpredis) {
  send("CLIENT SETINFO LIB-NAME ioredis(tag)\nCLIENT SETINFO LIB-VER 5.9.2\nSCAN 7\n");
  EXPECT_THAT(replies(), StartsWith("+OK\r\n+OK\r\n-ERR invalid cursor"));
  send("CLIENT SETINFO LIB-NAME box-office\nSCAN 7\n");
  EXPECT_EQ(replies(), "+OK\r\n");
  EXPECT_TRUE(conversation.is_over());
}

// An outage is named by its bounds, which may be long keys with every byte escaped.
TEST_F(ConversationTest, ALongErrorLosesItsMiddleSoThatItFitsInAClientsBuffer) {
  send("GET a\n");
  answer("a", {.outcome = Outcome::kRefused, .message = "Down" + std::string(8400, 'k') + "Mend."});
  const std::string reply = replies();
  EXPECT_LT(reply.size(), 1024);
  EXPECT_THAT(reply, MatchesRegex("-REFUSED Downk+ \\[\\.\\.\\.\\] k+Mend\\.\r\n"));
}

TEST_F(ConversationTest, OtherClientsAreToldWhyTheirScanFailed) {
  send("scan 7\n");
  EXPECT_THAT(replies(), StartsWith("-ERR invalid cursor"));
  send("HELLO 3\n");
  replies();
  send("SCAN 7\n");
  EXPECT_THAT(replies(), StartsWith("-ERR invalid cursor"));
  EXPECT_FALSE(conversation.is_over());
}

TEST_F(ConversationTest, AnMgetEndsTheConnectionOnlyIfItFailsAndMayComeFromPhpredis) {
  const auto reply_to_mget = [&](const std::string& before, Outcome outcome) {
    send(before);
    replies();
    send("MGET a\n");
    answer("a", {.outcome = outcome, .message = "Why."});
    return replies();
  };
  EXPECT_EQ(reply_to_mget("HELLO 3\n", Outcome::kBadInput), "-UNSUPPORTED Why.\r\n");
  EXPECT_EQ(reply_to_mget("HELLO 3\n", Outcome::kRefused), "-REFUSED Why.\r\n");
  EXPECT_EQ(reply_to_mget("HELLO 2\nCLIENT SETINFO LIB-NAME jedis\n", Outcome::kRefused),
            "-REFUSED Why.\r\n");
  EXPECT_EQ(reply_to_mget("CLIENT SETINFO LIB-NAME box-office\n", Outcome::kNo), "*1\r\n$-1\r\n");
  EXPECT_EQ(reply_to_mget("", Outcome::kRefused), "");
  EXPECT_TRUE(conversation.is_over());
}

TEST_F(ConversationTest, ByDefaultAPipelinesReadsAreMadeInOrderAsInRedis) {
  send("GET ready\nGET data\n");
  EXPECT_THAT(running(), ElementsAre("ready"));
  answer("ready");
  EXPECT_THAT(running(), ElementsAre("data"));
}

TEST_F(ConversationTest, ABatchGivesEachOfItsPartsItsOwnReply) {
  send("SET b 1\nGET a\nDEL c\nGET b\nINCR d\nSET b 2\n");
  EXPECT_EQ(parts, 5);
  answer("b", {.rows = {{"b", "1"}, {"d", "8"}}, .row_steps = {5, 6}, .count = 5});
  EXPECT_EQ(replies(), "+OK\r\n$-1\r\n:0\r\n$1\r\n1\r\n:8\r\n");
  answer("b");
  EXPECT_EQ(shared_state.rows.used, 0);
}

TEST_F(ConversationTest, RepliesThatAWriteFollowsLeaveInTwoPacketsOfWholeReplies) {
  send("SET a 1\nGET b\nSET c 1\nSET d 1\n");
  answer("a", {.count = 2});
  EXPECT_EQ(conversation.first_packet(), "+OK\r\n");
  EXPECT_EQ(replies(), "+OK\r\n$-1\r\n");
  answer("c", {.count = 2});
  EXPECT_EQ(conversation.first_packet(), "");
  EXPECT_EQ(replies(), "+OK\r\n+OK\r\n");
}

TEST_F(ConversationTest, OfABatchInDoubtOnlyTheWritesThatWereTriedAreUnknown) {
  send("SET a 1\nGET b\nSET c 1\nSET d 1\n");
  answer("a", {.outcome = Outcome::kUnknown, .message = "Who knows.", .count = 3});
  EXPECT_THAT(replies(), MatchesRegex("(-UNKNOWN [^\r]*\r\n-REFUSED [^\r]*\r\n){2}"));
  EXPECT_TRUE(conversation.is_over());
}

TEST_F(ConversationTest, NoWriteIsTriedBehindAReadThatIsTheFirstToFail) {
  send("GET a\nGET b\nINCR c\n");
  EXPECT_EQ(parts, 2);
  answer("a", {.outcome = Outcome::kRefused, .message = "No home."});
  EXPECT_THAT(replies(), MatchesRegex("(-REFUSED [^\r]*\r\n){3}"));
  EXPECT_THAT(running(), IsEmpty());
}

TEST_F(ConversationTest, NoWriteJoinsABatchBehindACommandThatFailsByClosing) {
  send("KEYS *\nGET a\nSET b 1\n");
  EXPECT_EQ(parts, 1);
  answer("a");
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_TRUE(conversation.is_broken_off());
}

TEST_F(ConversationTest, NorDoesABatchBehindItLetARefusalPassForItsReply) {
  send("KEYS *\nGET a\nGET b\n");
  EXPECT_EQ(parts, 2);
  answer("a");
  EXPECT_EQ(replies(), "");
  EXPECT_TRUE(conversation.is_over());
}

TEST_F(ConversationTest, AWatchOfARangeOverlapsNothing) {
  send("RT.OVERLAP all\nRT.WATCH a b\nRT.WATCH c d\n");
  EXPECT_EQ(calls.size(), 1);
}

TEST_F(ConversationTest, ATransactionTakesARowOfTheBudgetForEachValueThatItMayReturn) {
  send("MULTI\nGET a\nGET a\nGET a\nexec\n");
  EXPECT_EQ(shared_state.rows.used, 3);
}

TEST_F(ConversationTest, AStopRefusesOnlyThePartsOfABatchThatDoNotRun) {
  send("SET a 1\nSET b 1\nSET c 1\n");
  conversation.wind_down("it stops");
  answer("a", {.count = 2});
  EXPECT_EQ(replies(), "+OK\r\n+OK\r\n-REFUSED Not run, because it stops.\r\n");
  EXPECT_THAT(running(), IsEmpty());
}

TEST_F(ConversationTest, ReadsOverlapButAWriteRunsAlone) {
  let_reads_overlap();
  send("GET a\nGET b\nSET c 1\nSET d 2\nGET e\nECHO x\n");
  EXPECT_THAT(running(), ElementsAre("a", "b"));
  answer("b", {.value = "B"});
  EXPECT_THAT(running(), ElementsAre("a"));
  EXPECT_EQ(replies(), "");
  answer("a", {.outcome = Outcome::kNo});
  EXPECT_EQ(replies(), "$-1\r\n$1\r\nB\r\n");
  for (const char* key : {"c", "d", "e"}) {
    EXPECT_THAT(running(), ElementsAre(key));
    answer(key, {.value = "E"});
  }
  EXPECT_EQ(replies(), "+OK\r\n+OK\r\n$1\r\nE\r\n$1\r\nx\r\n");
}

TEST_F(ConversationTest, TwoReadsOfOneKeyDoNotOverlapSoTheSecondIsNeverOlder) {
  let_reads_overlap();
  send("MGET a b\nGET b\n");
  answer("b");
  EXPECT_THAT(running(), ElementsAre("a"));
  answer("a");
  EXPECT_THAT(running(), ElementsAre("b"));
}

TEST_F(ConversationTest, WithNoOverlapEvenReadsTakeTurns) {
  send("RT.OVERLAP none\nGET a\nGET b\n");
  EXPECT_THAT(running(), ElementsAre("a"));
}

TEST_F(ConversationTest, WithAllOverlappingOnlyASharedKeyHoldsACommandBack) {
  send("RT.OVERLAP all\nSET a 1\nSET d 1\nRT.RANGE b d 5\nDEL c\nRT.RANGE d e 5\n");
  EXPECT_THAT(running(), ElementsAre("a", "d", "b"));
  answer("b");
  // The DEL has waited, and so needs a reply to leave.
  EXPECT_THAT(running(), ElementsAre("a", "d"));
  answer("a");
  EXPECT_THAT(running(), ElementsAre("d", "c"));
  answer("d");
  EXPECT_THAT(running(), ElementsAre("c", "d"));
}

TEST_F(ConversationTest, AChangeOfRuleWaitsForTheCommandsUnderTheOld) {
  send("RT.OVERLAP all\nSET a 1\nRT.OVERLAP reads\nGET b\n");
  EXPECT_THAT(running(), ElementsAre("a"));
}

TEST_F(ConversationTest, NothingRunsAfterAnUnknownWrite) {
  send("SET a 1\nSET a 2\nECHO x\n");
  answer("a", {.outcome = Outcome::kUnknown, .message = "Who knows."});
  EXPECT_FALSE(conversation.wants_input());
  send("SET a 3\n");
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_THAT(replies(), MatchesRegex("-UNKNOWN Who knows.\r\n-REFUSED [^\r]*\r\n[$]1\r\nx\r\n"));
  EXPECT_TRUE(conversation.is_over());
}

TEST_F(ConversationTest, ARefusalTakesThoseWaitingWithItButNotTheConnection) {
  send("SET a 1\nSET b 2\n");
  answer("a", {.outcome = Outcome::kRefused, .message = "Down."});
  EXPECT_THAT(replies(), MatchesRegex("-REFUSED Down.\r\n-REFUSED Not run[^\r]*\r\n"));
  send("SET c 3\n");
  EXPECT_THAT(running(), ElementsAre("c"));
}

TEST_F(ConversationTest, ARefusalEndsAPipelineThatHasNotAllBeenRead) {
  std::string commands;
  for (size_t count = 0; count < 2 * kMaxRows; count++) commands += "SET a 1\n";
  send(commands);
  answer("a", {.outcome = Outcome::kRefused});
  replies();
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_TRUE(conversation.is_over());
}

TEST_F(ConversationTest, AfterARefusedSelectNoKeyIsUsedUntilASelectHasRun) {
  send("SELECT 1\nGET a\nSET a 1\nDEL a\nscan 0\nmulti\nselect 0\nexec\nSET a 1\n");
  EXPECT_THAT(running(), IsEmpty());
  send("SELECT 0\nGET b\n");
  EXPECT_THAT(running(), ElementsAre("b"));
}

TEST_F(ConversationTest, ATransactionThatOnlyRoamtreeRefusesFailsAtItsEndAndRunsNothing) {
  send("MULTI\n");
  send("SET a 1\nLPUSH b 1\nexec\n");
  EXPECT_THAT(replies(), StartsWith("+OK\r\n+QUEUED\r\n+QUEUED\r\n-EXECABORT "));
  EXPECT_THAT(running(), IsEmpty());
}

TEST_F(ConversationTest, AClientThatWillReadNoRepliesLosesItsConnection) {
  send("CLIENT REPLY OFF\nSET a 1\n");
  EXPECT_THAT(replies(), StartsWith("-UNSUPPORTED "));
  EXPECT_TRUE(conversation.is_over());
}

TEST_F(ConversationTest, ADelThatGotPartOfTheWayIsNotCalledRefused) {
  send("DEL a b\n");
  answer("a");
  answer("b", {.outcome = Outcome::kRefused});
  EXPECT_THAT(replies(), StartsWith("-PARTIAL "));
}

std::string with_keys(std::string command, size_t count) {
  for (size_t key = 0; key < count; key++) command += " " + std::to_string(key);
  return command + "\n";
}

TEST_F(ConversationTest, ManyKeysGoInWavesAndNoneFollowsOneThatFailed) {
  send(with_keys("DEL", 3 * kMaxRows));
  for (int wave = 0; wave < 2; wave++) {
    const std::vector<std::string> keys = running();
    ASSERT_EQ(keys.size(), kMaxRows);
    EXPECT_EQ(shared_state.rows.used, kMaxRows);
    for (const std::string& key : keys) {
      answer(key, {.outcome = key == "1500" ? Outcome::kRefused : Outcome::kDone});
    }
  }
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_THAT(replies(), StartsWith("-PARTIAL "));
  EXPECT_EQ(shared_state.rows.used, 0);
}

TEST_F(ConversationTest, NoWaveStartsOnceTheClientHasGone) {
  send(with_keys("DEL", 2 * kMaxRows));
  conversation.abandon();
  for (const std::string& key : running()) answer(key);
  EXPECT_THAT(running(), IsEmpty());
  EXPECT_FALSE(conversation.has_calls_in_flight());
}

TEST_F(ConversationTest, HelloChangesOnlyTheRepliesToLaterCommands) {
  let_reads_overlap();
  send("GET a\nHELLO 3\nGET b\n");
  answer("b", {.outcome = Outcome::kNo});
  answer("a", {.outcome = Outcome::kNo});
  EXPECT_THAT(replies(), MatchesRegex("[$]-1\r\n%7\r\n.*\r\n_\r\n"));
}

TEST_F(ConversationTest, WhatCameBeforeAFaultOrTheEndIsStillAnswered) {
  send("SET a 1\n*x\r\nSET b 2\n");
  answer("a");
  EXPECT_EQ(replies(), "+OK\r\n-ERR Protocol error: an invalid length\r\n");
  EXPECT_TRUE(conversation.is_over());
  EXPECT_THAT(running(), IsEmpty());
}

TEST_F(ConversationTest, AClientThatDoesNotReadIsNoLongerListenedTo) {
  const std::string value(kMaxValueBytes, 'v');
  int sent = 0;
  while (conversation.wants_input()) {
    ASSERT_LT(sent++, 2000);
    send("GET a\n");
    if (!calls.empty()) answer("a", {.value = value});
  }
  replies();
  EXPECT_TRUE(conversation.wants_input());
}

TEST_F(ConversationTest, ASlowClusterStopsTheInputAndBoundsTheRowsInFlight) {
  shared_state.rows.window = shared_state.rows.limit;
  let_reads_overlap();
  for (int sent = 0; conversation.wants_input(); sent++) {
    ASSERT_LT(sent, 2000);
    send("RT.RANGE " + std::to_string(sent) + "a " + std::to_string(sent) + "b 512\n");
  }
  EXPECT_THAT(running(), ElementsAre("0a", "1a"));
}

}  // namespace
}  // namespace roamtree::gateway

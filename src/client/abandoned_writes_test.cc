#include "client/abandoned_writes.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <ctime>

#include "client/atomic_call.h"
#include "client/travel_calls.h"
#include "routing/testing.h"

namespace roamtree::client {
namespace {

class AbandonedWritesTest : public testing::Test {
 protected:
  void abandon(const std::unique_ptr<Call>& call) {
    pb::Continuation attempt;
    call->describe(attempt);
    OpenWrite open{.sent_to = kFirstGroup};
    writes.add(attempt, open);
  }
  bool holds_up_lookup(std::string key) {
    pb::Continuation lookup;
    lookup.set_key(std::move(key));
    return writes.holds_up(lookup, *lookup_call(lookup.key(), {}));
  }
  // Ends all the cancellations that would run together, and returns how many those were.
  size_t end_round(Outcome outcome) {
    std::vector<std::unique_ptr<Call>> calls;
    while (auto next = writes.next_cancellation()) calls.push_back(std::move(next->call));
    for (const auto& call : calls) call->finish(outcome, "");
    return calls.size();
  }

  routing::ManualClock clock;
  routing::ScriptedNetwork network;
  net::Transport transport{network, clock, PeerId{77}};
  routing::Directory directory{transport};
  Random random{1};
  Discovery discovery{{"a:1"}, clock, random, transport, directory};
  Sessions sessions{random, discovery};
  AbandonedWrites writes{clock, sessions};
};

TEST_F(AbandonedWritesTest, AWriteOfSeveralKeysHoldsUpEachUntilItIsCancelled) {
  abandon(atomic_call({AtomicStep::put("b", ""), AtomicStep::put("d", "")}, {}, {}));
  abandon(take_call("m", "p", {}, {}));
  abandon(take_call("m", "p", {}, {}));
  abandon(take_call("x", "", {}, {}));
  for (const char* key : {"a", "bb", "c", "e", "p"}) EXPECT_FALSE(holds_up_lookup(key)) << key;
  for (const char* key : {"b", "d", "m", "oz", "z"}) EXPECT_TRUE(holds_up_lookup(key)) << key;
  EXPECT_EQ(end_round(Outcome::kDone), 4);
  for (const char* key : {"b", "d", "m", "oz", "z"}) EXPECT_FALSE(holds_up_lookup(key)) << key;
}

// A dead group collects this many. To look at each would take over a minute.
TEST_F(AbandonedWritesTest, ThoseOfADeadGroupDoNotSlowTheCallsOfOthers) {
  for (int number = 0; number < 8000; number++) {
    abandon(add_call(fmt::format("counter{}", number), 1, {}, {}));
    abandon(take_call(fmt::format("queue{}", number % 10), "r", {}, {}));
  }
  const std::clock_t began = std::clock();
  for (int number = 0; number < 100'000; number++) ASSERT_FALSE(holds_up_lookup("seat"));
  EXPECT_LT(std::clock() - began, 3 * CLOCKS_PER_SEC);
}

TEST_F(AbandonedWritesTest, AHotKeyIsFreeAFewRoundTripsAfterAnOutage) {
  for (int number = 0; number < 800; number++) abandon(add_call("counter", 1, {}, {}));
  EXPECT_LE(end_round(Outcome::kDone), 8);
  int rounds = 1;
  for (; holds_up_lookup("counter"); rounds++) end_round(Outcome::kDone);
  EXPECT_LE(rounds, 8);
}

TEST_F(AbandonedWritesTest, ALongTryKeepsOthersWaitingNoLongerThanAFirstOne) {
  for (int number = 0; number < 8; number++) abandon(add_call("dead", 1, {}, {}));
  ASSERT_EQ(end_round(Outcome::kUnknown), 8);
  clock.elapsed += 1s;
  std::vector<AbandonedWrites::Try> running;
  while (auto next = writes.next_cancellation()) running.push_back(*std::move(next));
  ASSERT_EQ(running.size(), 8);
  EXPECT_EQ(running.front().timeout, 4s);

  abandon(add_call("alive", 1, {}, {}));
  EXPECT_EQ(end_round(Outcome::kDone), 0);
  EXPECT_EQ(writes.next_due(), clock.now() + 2s);
  clock.elapsed += 2s;
  EXPECT_EQ(end_round(Outcome::kDone), 1);
  EXPECT_FALSE(holds_up_lookup("alive"));
  EXPECT_EQ(writes.next_due(), kNever);
}

}  // namespace
}  // namespace roamtree::client

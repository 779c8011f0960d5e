#include "gateway/batch_runner.h"

#include <gtest/gtest.h>

#include <deque>

#include "gateway/batch.h"

namespace roamtree::gateway {
namespace {

using enum Call::Kind;
using enum Outcome;

// A batch has one call for each letter of its keys, and an attempt is shown by its keys.
class BatchRunnerTest : public testing::Test, private Clock {
 protected:
  void start(Call::Kind kind, std::string_view keys) {
    std::deque<Call> calls;
    BatchBuilder builder;
    for (const char key : keys) builder.add(calls.emplace_back(Call{kind, std::string(1, key)}));
    runner.start(std::move(builder).build(), 10s,
                 [this](Result result) { results.push_back(std::move(result)); });
  }
  // Answers the oldest attempt, and returns its keys.
  std::string answer(Result result = {}) {
    const Attempt attempt = attempts.at(0);
    attempts.pop_front();
    std::string keys = attempt.call.key;
    if (attempt.call.operation) {
      for (const AtomicStep& step : attempt.call.operation->steps) keys += step.key;
    }
    if (result.outcome >= kRefused) time += *attempt.timeout;
    attempt.done(std::move(result));
    return keys;
  }
  // The lookups of these batches get no stamps.
  void start_logged_reads(std::initializer_list<const char*> batches) {
    for (const char* keys : batches) start(kGet, keys);
    while (attempts.front().call.kind == kLookups) answer();
  }
  Instant now() const override { return time; }
  WallTime wall() const override { return {}; }

  struct Attempt {
    Call call;
    Timeout timeout;
    Client::Callback done;
  };
  std::deque<Attempt> attempts;
  std::vector<Result> results;
  Instant time{};
  BatchRunner runner{*this, [this](Call call, Timeout timeout, Client::Callback done) {
                       attempts.push_back({std::move(call), timeout, std::move(done)});
                     }};
};

TEST_F(BatchRunnerTest, AfterAFailedStepItRunsThePartsBeforeThat) {
  start(kInsert, "abcde");
  EXPECT_EQ(answer({.outcome = kNo, .failed_step = 4}), "abcde");
  EXPECT_EQ(answer(), "abc");
  EXPECT_EQ(results.at(0).count, 3);
}

TEST_F(BatchRunnerTest, AndAfterAnotherOnlyTheFirst) {
  start(kInsert, "abcde");
  answer({.outcome = kNo, .failed_step = 5});
  answer({.outcome = kNo, .failed_step = 4});
  EXPECT_EQ(answer({.outcome = kNo, .value = "holder"}), "a");
  EXPECT_EQ(results.at(0).count, 0);
  EXPECT_EQ(results.at(0).value, "holder");
}

TEST_F(BatchRunnerTest, NothingIsTriedAfterAWriteThatMayYetTakeEffect) {
  start(kPut, "ab");
  answer({.outcome = kUnknown});
  EXPECT_TRUE(attempts.empty());
  EXPECT_EQ(results.at(0).count, 2);
}

TEST_F(BatchRunnerTest, LookupsThatAreServedInOrderAreNotLogged) {
  start(kGet, "ab");
  for (int round = 0; round < 2; round++) {
    EXPECT_EQ(attempts.at(0).call.kind, kLookups);
    answer();
  }
  EXPECT_EQ(results.at(0).count, 2);
}

TEST_F(BatchRunnerTest, ReadsThatCannotBeLoggedAreMadeByThemselves) {
  start_logged_reads({"abcd"});
  answer({.outcome = kUnknown});
  EXPECT_EQ(answer(), "a");
  EXPECT_TRUE(results.at(0).ok());
  start(kGet, "cd");
  EXPECT_EQ(answer(), "c");
  time += 10s;
  start_logged_reads({"efgh"});
  EXPECT_EQ(answer(), "efgh");
}

TEST_F(BatchRunnerTest, ABatchStopsShortOfAKeyThatItWouldContendFor) {
  start_logged_reads({"rstu", "utsr"});
  start(kPut, "abrc");
  for (const char* keys : {"rstu", "utsr", "ab"}) EXPECT_EQ(answer(), keys);
  start(kPut, "abrc");
  EXPECT_EQ(answer(), "abrc");
}

TEST_F(BatchRunnerTest, SoDoesOneOfReadsThatMustBeLogged) {
  start(kPut, "ab");
  attempts.pop_front();
  start_logged_reads({"xyaz"});
  EXPECT_EQ(answer(), "xy");
}

}  // namespace
}  // namespace roamtree::gateway

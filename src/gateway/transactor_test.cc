#include "gateway/transactor.h"

#include <gmock/gmock.h>

#include "gateway/record_job.h"

namespace roamtree::gateway {
namespace {

using testing::ElementsAre;
using S = AtomicStep;

class TransactorTest : public testing::Test, private Clock {
 protected:
  void start(const std::string& owner, const std::string& key, Body body) {
    transactor.start(transact({key}, true, std::move(body)).calls.front(), owner, 10s,
                     [this](Result result) { results.push_back(std::move(result)); });
  }
  void start_doubling() {
    start("ann", "k", [](View& view) {
      const std::string twice = view.value("k").value_or("") + view.value("k").value_or("");
      view.put("k", twice, {});
      return twice;
    });
  }
  // Answers the oldest call, and returns its steps.
  std::vector<AtomicStep> answer(Result result) {
    transactor.run();
    const auto [call, done] = calls.at(0);
    calls.pop_front();
    done(std::move(result));
    return call.operation ? call.operation->steps : std::vector<AtomicStep>{};
  }
  Instant now() const override { return time; }
  WallTime wall() const override { return {}; }

  std::deque<std::pair<Call, Client::Callback>> calls;
  std::vector<Result> results;
  Instant time{};
  Transactor transactor{*this, nullptr, [this](Call call, Timeout, Client::Callback done) {
                          calls.emplace_back(std::move(call), std::move(done));
                        }};
};

TEST_F(TransactorTest, RivalsShareACommitAndRunAgainOnWhatAConflictFound) {
  start_doubling();
  start_doubling();
  answer({.value = "a"});
  EXPECT_THAT(answer({.outcome = Outcome::kNo, .value = "b"}),
              ElementsAre(S::expect("k", "a"), S::put("k", "aaaa")));
  EXPECT_THAT(answer({}), ElementsAre(S::expect("k", "b"), S::put("k", "bbbb")));
  EXPECT_EQ(results.at(0).value, "bb");
  EXPECT_EQ(results.at(1).value, "bbbb");
}

TEST_F(TransactorTest, OneThatKeepsMeetingConflictsIsRefusedAtItsDeadline) {
  start_doubling();
  answer({.value = "a"});
  transactor.run();
  time += 10s;
  answer({.outcome = Outcome::kNo, .value = "b"});
  EXPECT_EQ(results.at(0).outcome, Outcome::kRefused);
  EXPECT_TRUE(calls.empty());
}

TEST_F(TransactorTest, SlowScriptsOfOneOwnerDoNotKeepAnothersWaiting) {
  for (int key = 0; key < 50; key++) {
    start("hog", std::to_string(key), [this](View&) {
      time += 100ms;
      return "slow";
    });
  }
  start("ann", "k", [](View&) { return "quick"; });
  transactor.run();
  for (const auto& [call, done] : std::exchange(calls, {})) done({.outcome = Outcome::kNo});
  for (int turn = 0; turn < 2; turn++) transactor.run();
  EXPECT_THAT(results, testing::Contains(testing::Field(&Result::value, "quick")));
  EXPECT_LE(results.size(), 3);
}

TEST_F(TransactorTest, OneThatIsNearItsDeadlineDoesNotPutALaterOneInDoubt) {
  start_doubling();
  time += 9999ms;
  start_doubling();
  answer({.value = "a"});
  answer({.outcome = Outcome::kUnknown});
  ASSERT_EQ(results.size(), 1);
  answer({.value = "aa"});
  answer({});
  EXPECT_EQ(results.at(1).value, "aaaa");
}

}  // namespace
}  // namespace roamtree::gateway

// The library's threading, with no cluster: every call is refused, at its deadline or at the end.
#include "roamtree/client.h"

#include <absl/base/config.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <future>
#include <stdexcept>
#include <thread>

#include "base/clock.h"
#include "base/random.h"

namespace roamtree {
namespace {

// The parameter is whether the client has its own thread.
class ClientTest : public ::testing::TestWithParam<bool> {
 protected:
  static Client make_client(Duration timeout) {
    return Client({.cluster = {"127.0.0.1:1"}, .timeout = timeout, .own_thread = GetParam()});
  }
};

INSTANTIATE_TEST_SUITE_P(OwnThread, ClientTest, ::testing::Bool());

TEST_P(ClientTest, BlockingCallsReturnTheirOwnResults) {
  Client client = make_client(5ms);
  EXPECT_EQ(client.put("key", "value").outcome, Outcome::kRefused);
  EXPECT_EQ(client.get("").outcome, Outcome::kBadInput);
  EXPECT_EQ(client.explain_get("key").result.outcome, Outcome::kRefused);
  EXPECT_EQ(client.counters().packets_received, 0);
}

TEST(ClientWithoutAThread, RunningUntilReadyToSendKeepsDeadlinesWhateverItsOwnIs) {
  using std::chrono::steady_clock;
  Client client({.cluster = {"127.0.0.1:1"}, .timeout = 5ms, .own_thread = false});
  for (const Duration step : {-1ms, 1ms, 20ms}) {
    int refused = 0;
    client.get("key", {}, [&](const Result& result) {
      refused += result.outcome == Outcome::kRefused ? 1 : 0;
    });
    for (const auto give_up_at = steady_clock::now() + 10s; refused == 0;) {
      const auto deadline = steady_clock::now() + step;
      ASSERT_LT(deadline, give_up_at);
      client.run_until_ready_to_send(deadline);
      ASSERT_GE(steady_clock::now(), deadline);
    }
  }
}

TEST_P(ClientTest, DestructionAnswersEveryCallAlsoThoseThatItsCallbacksStart) {
  int refused = 0;
  int too_late = 0;
  {
    Client client = make_client(1h);
    for (int i = 0; i < 1000; i++) {
      client.get("key", {}, [&](const Result& first) {
        refused += first.outcome == Outcome::kRefused;
        client.erase("key", {}, [&](const Result& second) {
          too_late += second.outcome == Outcome::kBadInput;
        });
      });
    }
  }
  EXPECT_EQ(refused, 1000);
  EXPECT_EQ(too_late, 1000);
}

TEST_P(ClientTest, DestructionEndsACallbackThatRepeatsWhatWasRefused) {
  int calls = 0;
  Client::Callback repeat;
  {
    Client client = make_client(1h);
    repeat = [&](const Result& result) {
      if (++calls < 1000 && result.outcome == Outcome::kRefused) client.get("key", {}, repeat);
    };
    client.get("key", {}, repeat);
  }
  EXPECT_EQ(calls, 2);
}

TEST_P(ClientTest, ALackOfDescriptorsEndsACallbackThatRepeatsWhatWasRefused) {
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  GTEST_SKIP() << "The sanitizers need descriptors to check an object's type.";
#endif
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{.rlim_cur = 0, .rlim_max = usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  Client client = make_client(5ms);
  int calls = 0;
  Outcome last = Outcome::kDone;
  Client::Callback repeat;
  repeat = [&](const Result& result) {
    last = result.outcome;
    if (++calls < 1000 && last == Outcome::kRefused) client.get("key", {}, repeat);
  };
  client.get("key", {}, repeat);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_EQ(calls, 2);
  EXPECT_EQ(last, Outcome::kBadInput);
}

TEST(Client, WithoutAThreadPassesOnAnExceptionFromACallbackAndCarriesOn) {
  Client client({.cluster = {"127.0.0.1:1"}, .own_thread = false});
  const auto fail = [](const Result& /*result*/) { throw std::runtime_error("from a callback"); };
  const auto later = std::chrono::steady_clock::now() + 1h;
  client.get("", {}, fail);
  EXPECT_THROW(client.run_until(later), std::runtime_error);

  // A blocking call must return its own result, so the exception waits.
  client.get("", {}, fail);
  EXPECT_EQ(client.get("key", {.timeout = 5ms}).outcome, Outcome::kRefused);
  EXPECT_THROW(client.run_until(later), std::runtime_error);
}

Duration time_of_this_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// The client's thread keeps the deadlines of all other calls.
TEST(Client, SortsALoadOnItsCallersThread) {
  Client client({.cluster = {"127.0.0.1:1"}});
  std::vector<Row> rows(300'000);
  Random random(1);
  for (Row& row : rows) row.key = std::to_string(random.next() >> 32);
  std::promise<Duration> clients_time;
  const Duration before = time_of_this_thread();
  client.load(std::move(rows), 1ms,
              [&](const Result& /*result*/) { clients_time.set_value(time_of_this_thread()); });
  const Duration callers_time = time_of_this_thread() - before;
  EXPECT_LT(clients_time.get_future().get(), callers_time);
}

TEST(Client, WithoutAThreadRunsCallbacksOnlyWhenItIsDriven) {
  Client client({.cluster = {"127.0.0.1:1"}, .own_thread = false});
  bool called = false;
  client.get("", {}, [&](const Result& /*result*/) { called = true; });
  EXPECT_FALSE(called);
  client.run_until(std::chrono::steady_clock::time_point::min());
  EXPECT_TRUE(called);
}

TEST(Client, IsSharedBetweenThreads) {
  Client client({.cluster = {"127.0.0.1:1"}});
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int i = 0; i < 500; i++) EXPECT_EQ(client.get("").outcome, Outcome::kBadInput);
    });
  }
}

}  // namespace
}  // namespace roamtree

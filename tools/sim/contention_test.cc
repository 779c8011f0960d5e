// Many writes across groups want the same keys (home/atomic/joint_attempts.h).
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "base/probes.h"
#include "sim/atomic_story.h"

namespace roamtree::sim::contention_test {
namespace {

using testing::HasSubstr;

bool is_fetch(const Message& message) {
  pb::Prepare prepare;
  return is_prepare(message) &&
         prepare.ParseFromString(message.continuation().write().coordination()) &&
         prepare.fetches();
}

class Contention : public AtomicStory {
 protected:
  // Begins so many writes at once, from both clients.
  std::vector<const Pending*> begin_all(int count, const auto& steps_of,
                                        AtomicOptions options = {}) {
    std::vector<const Pending*> calls;
    for (int number = 0; number < count; number++) {
      calls.push_back(&begin(number % 2 == 0 ? alice : bob, steps_of(number), options));
    }
    return calls;
  }

  // The last row of each write that is done. The others must be definite noes.
  std::multiset<int> sums_of(const std::vector<const Pending*>& calls) {
    std::multiset<int> sums;
    for (const Pending* call : calls) {
      const Result result = end(*call);
      EXPECT_LE(result.outcome, Outcome::kNo) << result.message;
      if (result.ok())
        sums.insert(std::stoi(std::string(result.rows[result.rows.size() - 1].value)));
    }
    return sums;
  }

  static std::multiset<int> one_to(int last) {
    std::multiset<int> numbers;
    for (int number = 1; number <= last; number++) numbers.insert(number);
    return numbers;
  }

  // A sale in the first or the last group, which is counted in the middle one.
  static Steps sale(int number, AtomicStep count = S::add("m", 1)) {
    return {S::insert(fmt::format("{}{}", number % 3 == 0 ? 'a' : 't', number), ""),
            std::move(count)};
  }

  // Makes 200 sales, whose fetches are slow.
  void queue_for_the_counter() {
    Trap& fetches = cluster.intercept(is_fetch);
    const auto calls = begin_all(200, [](int number) { return sale(number); });
    ASSERT_TRUE(cluster.wait_for(fetches));
    cluster.wait(100ms);
    fetches.release();
    EXPECT_EQ(sums_of(calls).size(), 200);
    ASSERT_TRUE(cluster.wait_until([&] { return is_all_resolved(); }));
  }

  double total(const std::string& counter) {
    double sum = 0;
    for (SimulatedServer& server : cluster.servers()) {
      for (const auto& [name, value] : server.process().counters())
        sum += name == counter ? value : 0;
    }
    return sum;
  }
};

TEST_F(Contention, SalesShareTurnsAtACounterThatComesLastAndNoneBeginsAgain) {
  EXPECT_EQ(sums_of(begin_all(600, [](int number) { return sale(number); })), one_to(600));
  EXPECT_EQ(get("m"), "600");
  EXPECT_EQ(total("attempts"), 600);
  EXPECT_LT(total("fetches_of_keys"), 60);
}

TEST_F(Contention, AClientThatHasQueuedForACounterHasItsHomeDecide) {
  queue_for_the_counter();
  const double fetches = total("fetches_of_keys");
  const auto reorders = [] { return Probe::counts().at("client: a hot key was put first"); };
  const uint64_t earlier_reorders = reorders();
  const auto calls = begin_all(100, [](int number) {
    return Steps{S::add(fmt::format("a/{}", number), -5), S::add("m", 1)};
  });
  EXPECT_EQ(sums_of(calls).count(300), 1);
  const Result first = end(*calls[0]);
  EXPECT_EQ(first.rows[0].value, "-5");
  EXPECT_EQ(total("fetches_of_keys"), fetches);
  EXPECT_EQ(reorders() - earlier_reorders, 100);
  EXPECT_EQ(run({S::put("a", ""), S::expect("t", ""), S::add("m", 1)}).failed_step, 2);
}

TEST_F(Contention, ARequestIdStaysWithTheFirstKeyThoughAnotherIsHot) {
  const AtomicOptions options{.request_id = cluster.new_request_id()};
  ASSERT_TRUE(run(sale(999), options).ok());
  queue_for_the_counter();
  const Result repeat = run(sale(999), options);
  ASSERT_TRUE(repeat.ok());
  EXPECT_EQ(repeat.rows[0].value, "1");
  EXPECT_EQ(get("m"), "201");
}

TEST_F(Contention, MembersThatFailChangeNothingAndStopNoOthers) {
  // Each seat is wanted twice, and there is stock for fewer than there are seats.
  const auto calls = begin_all(400, [](int number) {
    return sale(number / 2, S::add("m", 1, {0, 150}));
  });
  EXPECT_EQ(sums_of(calls), one_to(150));
  EXPECT_EQ(end(begin(bob, &client::Engine::count, "", "", ReadOptions{})).count, 151);
}

TEST_F(Contention, ARepeatOfAMemberGetsItsFirstSum) {
  std::vector<RequestId> ids(100);
  std::ranges::generate(ids, [&] { return cluster.new_request_id(); });
  std::vector<const Pending*> calls;
  for (int number = 0; number < 300; number++) {
    calls.push_back(
        &begin(number < 150 ? alice : bob, sale(number % 100), {.request_id = ids[number % 100]}));
    if (number % 50 == 0) cluster.wait(1ms);
  }
  const std::multiset<int> sums = sums_of(calls);
  for (int sum = 1; sum <= 100; sum++) EXPECT_EQ(sums.count(sum), 3) << sum;
}

TEST_F(Contention, TransfersInACircleAllEnd) {
  constexpr std::array kAccounts = {"a", "m", "t"};
  const auto calls = begin_all(600, [&](int number) {
    const int to = number + 1 + number / 3 % 2;
    return Steps{S::add(kAccounts.at(number % 3), -1), S::add(kAccounts.at(to % 3), 1)};
  });
  EXPECT_EQ(sums_of(calls).size(), 600);
  for (const char* account : kAccounts) EXPECT_EQ(get(account), "0");
  EXPECT_LT(total("attempts"), 3 * 600);
}

TEST_F(Contention, ClaimsShareACounter) {
  std::vector<const Pending*> calls;
  for (int number = 0; number < 300; number++) {
    const std::vector<Span> row{{number % 2 == 0 ? "a" : "t", 0, 999, 3}};
    calls.push_back(&begin(alice, &client::Engine::claim, row, 2, "sold",
                           ClaimOptions{.ttl = 1h, .with = {S::add("m", 1)}}));
  }
  EXPECT_EQ(sums_of(calls), one_to(300));
  EXPECT_LT(total("fetches_of_keys"), 60);
}

TEST_F(Contention, ASharedCounterKeepsTheTimeToLiveThatItsFirstAddGave) {
  const auto calls =
      begin_all(200, [](int number) { return sale(number, S::add("m", 1, {}, 20s)); });
  EXPECT_EQ(sums_of(calls), one_to(200));
  cluster.wait(15s);
  EXPECT_EQ(get("m"), "200");
  cluster.wait(6s);
  EXPECT_EQ(get("m"), std::nullopt);
}

TEST_F(Contention, AWatcherSeesEverySum) {
  std::optional<Watched> watched;
  std::string token;
  const auto watch = [&] {
    watched.reset();
    bob.host().post([&] {
      bob.engine().watch({.from = "m", .to = "n", .resume = token},
                         [&](Watched found) { watched = std::move(found); });
    });
    EXPECT_TRUE(cluster.wait_until([&] { return watched.has_value(); }));
    token = watched->token;
  };
  watch();
  sums_of(begin_all(200, [](int number) { return sale(number); }));
  int seen = 0;
  for (int round = 0; round < 20 && seen < 200; round++) {
    watch();
    for (const KeyChange& change : watched->changes) {
      EXPECT_EQ(change.previous.value_or("0"), std::to_string(seen));
      EXPECT_EQ(change.value, std::to_string(++seen));
    }
  }
  EXPECT_EQ(seen, 200);
}

// Sales that are decided in one group, and each have an order of their own in another.
class SharedPrepares : public Contention {
 protected:
  static std::string order(int number) { return fmt::format("m{:03}", number); }
  std::vector<const Pending*> begin_sales() {
    return begin_all(200, [](int number) {
      return Steps{S::put(fmt::format("a{}", number), ""), S::add(order(number), number + 1)};
    });
  }
};

TEST_F(SharedPrepares, EachPartGetsItsOwnResult) {
  const auto calls = begin_sales();
  for (int number = 0; number < 200; number++) {
    const Result result = end(*calls[number]);
    ASSERT_TRUE(result.ok()) << result.message;
    EXPECT_EQ(result.rows[0].value, std::to_string(number + 1));
    EXPECT_EQ(get(order(number)), std::to_string(number + 1));
  }
  EXPECT_LT(total("prepares"), 20);
}

TEST_F(SharedPrepares, APartThatFailsStopsNoOther) {
  ASSERT_TRUE(run({S::put(order(70), "no number")}).ok());
  const auto calls = begin_sales();
  for (int number = 0; number < 200; number++) {
    EXPECT_EQ(end(*calls[number]).outcome, number == 70 ? Outcome::kBadInput : Outcome::kDone);
  }
  EXPECT_EQ(get("a70"), std::nullopt);
  EXPECT_EQ(total("attempts"), 200);
  EXPECT_LT(total("prepares"), 20);
}

TEST_F(SharedPrepares, ACutMayDivideThem) {
  Trap& prepares = cluster.intercept(is_prepare);
  const auto calls = begin_sales();
  ASSERT_TRUE(cluster.wait_for(prepares));
  ASSERT_EQ(cluster.move({order(30), order(150)}, cluster.owner_of("t")), "");
  prepares.release();
  EXPECT_EQ(sums_of(calls), one_to(200));
}

// Only the sweep is left to end the intents, and it must ask each one's own attempt.
TEST_F(SharedPrepares, EachIntentEndsAsItsOwnAttemptHas) {
  Trap& resolutions = cluster.intercept([](const Message& message) {
    return message.continuation().write().kind() == pb::Write::RESOLVE;
  });
  const auto calls = begin_all(200, [](int number) {
    return Steps{S::insert(fmt::format("a{}", number / 2), ""), S::put(order(number), "")};
  });
  std::vector<bool> has_won;
  for (const Pending* call : calls) has_won.push_back(end(*call).ok());
  EXPECT_EQ(std::ranges::count(has_won, true), 100);
  for (int number = 0; number < 200; number++) {
    EXPECT_EQ(get(order(number)).has_value(), has_won[number]) << number;
  }
  resolutions.release();
}

TEST_F(Contention, AWriteThatFailsInItsOwnGroupAsksNoOtherAndIsRecorded) {
  ASSERT_TRUE(run({S::put("a", "sold")}).ok());
  const AtomicOptions options{.request_id = cluster.new_request_id()};
  const Steps steps{S::insert("a", ""), S::add("m", 1)};
  EXPECT_EQ(run(steps, options).failed_step, 1);
  EXPECT_EQ(total("prepares"), 0);
  ASSERT_TRUE(run({S::erase("a")}).ok());
  EXPECT_EQ(run(steps, options).value, "sold");
}

TEST_F(Contention, ARefusalNamesTheKeyAndStatusBlamesNoServer) {
  const auto give_ups = [] {
    return Probe::counts().at("atomic: a joint attempt gave up on a key");
  };
  const uint64_t earlier_give_ups = give_ups();
  Trap& resolutions = cluster.intercept(is_resolving);
  ASSERT_TRUE(run({S::put("t", ""), S::add("m", 1)}).ok());
  const Result result = run({S::put("a", ""), S::add("m", 1)}, {.timeout = 8s});
  EXPECT_EQ(result.outcome, Outcome::kRefused);
  EXPECT_THAT(result.message, HasSubstr("the key \"m\""));
  EXPECT_GT(give_ups(), earlier_give_ups);
  for (SimulatedServer& server : cluster.servers()) {
    for (const pb::Outage& outage : server.process().outages()) {
      EXPECT_NE(outage.cause(), pb::Outage::UNEXPLAINED);
    }
  }
  resolutions.release();
  EXPECT_TRUE(run({S::put("a", ""), S::add("m", 1)}).ok());
  EXPECT_EQ(get("m"), "2");
}

// The callers' next attempts need no fetch, and leave their first ones parked. Each joint attempt
// then takes no time, and can decide nobody.
TEST_F(Contention, AHomeDoesNotSpinOnParkedMembersWhoseKeyHasComeToIt) {
  Trap& fetches = cluster.intercept(is_fetch);
  const auto calls = begin_all(20, [](int number) { return sale(3 * number + 1); });
  ASSERT_TRUE(cluster.wait_for(fetches));
  ASSERT_EQ(cluster.move({"m", "n"}, cluster.owner_of("t")), "");
  EXPECT_EQ(sums_of(calls), one_to(20));
  fetches.release();
  // A home that spins has a turn every ten microseconds.
  int events = 0;
  cluster.world().scheduler.run_until([&] { return ++events == 10'000; }, 200ms);
  EXPECT_LT(events, 10'000);
  EXPECT_EQ(get("m"), "20");
}

// The parameter is the moment of the fault, so that it meets each step of some joint attempt.
class ContentionUnderFaults : public Contention, public testing::WithParamInterface<int> {
 protected:
  void sell_during(const auto& fault) {
    Trap& fetches = cluster.intercept(is_fetch);
    const auto calls = begin_all(200, [](int number) { return sale(number); }, {.timeout = 20s});
    ASSERT_TRUE(cluster.wait_for(fetches));
    fetches.release();
    cluster.wait(GetParam() * 300us);
    fault();
    EXPECT_EQ(sums_of(calls), one_to(200));
    EXPECT_EQ(get("m"), "200");
    for (SimulatedServer& server : cluster.servers()) {
      if (!server.running()) server.start();
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, ContentionUnderFaults, testing::Range(0, 12));

TEST_P(ContentionUnderFaults, TheDecidingHomeDies) {
  sell_during([&] { cluster.home_of("t").kill(); });
}

TEST_P(ContentionUnderFaults, TheCountersHomeDies) {
  sell_during([&] { cluster.home_of("m").kill(); });
}

TEST_P(ContentionUnderFaults, TheCounterMovesToADecidingGroup) {
  sell_during([&] { EXPECT_EQ(cluster.move({"m", "n"}, cluster.owner_of("t")), ""); });
}

TEST_P(ContentionUnderFaults, SomeDecidingKeysMove) {
  sell_during([&] { EXPECT_EQ(cluster.move({"t", "t15"}, cluster.owner_of("a")), ""); });
}

}  // namespace
}  // namespace roamtree::sim::contention_test

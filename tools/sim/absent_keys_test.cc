// The step insert-any, claims of keys apart, and preparing spans.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "base/known_issue.h"
#include "sim/atomic_story.h"

namespace roamtree::sim::absent_keys_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> keys_of(const Result& result) {
  std::vector<std::string> keys;
  for (const RowView row : result.rows) keys.emplace_back(row.key);
  return keys;
}

// The parameter says whether the keys from "m3" to "m5" are in another group than the rest of "m".
class AbsentKeys : public AtomicStory, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    AtomicStory::SetUp();
    ASSERT_TRUE(!GetParam() || cluster.move({"m3", "m5"}, cluster.owner_of("a")).empty());
  }

  static AtomicStep any(uint32_t count, Ttl ttl = {}) {
    return S::insert_any({"m", 1, 6, 1}, count, "held", ttl);
  }
  const Pending& begin_claim(std::vector<Span> spans, uint32_t count, ClaimOptions options) {
    return begin(alice, &client::Engine::claim, std::move(spans), count, "sold",
                 std::move(options));
  }
  Result claim_apart(std::vector<Span> spans, uint32_t count, ClaimOptions options = {}) {
    options.apart = true;
    return end(begin_claim(std::move(spans), count, std::move(options)));
  }

  // Returns the calls once all have ended, and checks those that were answered.
  std::vector<const Pending*> use_semaphore(int count, Duration gap,
                                            std::chrono::milliseconds ttl) {
    std::vector<const Pending*> calls;
    for (int number = 0; number < count; number++) {
      calls.push_back(
          &begin(number % 2 == 0 ? alice : bob, {S::get("t"), any(1 + number % 2, ttl)}));
      cluster.wait(gap);
    }
    std::map<std::string, std::set<WallTime>> ends;
    for (size_t number = 0; number < calls.size(); number++) {
      const Result result = end(*calls[number]);
      EXPECT_EQ(result.rows.size(), result.ok() ? 1 + number % 2 : 0);
      for (const RowView row : result.rows) {
        EXPECT_TRUE(ends[std::string(row.key)].insert(*row.expires_at).second);
      }
    }
    EXPECT_GT(ends["m1"].size(), 3);
    for (const auto& [key, times] : ends) {
      const auto overlap = [&](WallTime a, WallTime b) { return b - a < ttl; };
      EXPECT_EQ(std::ranges::adjacent_find(times, overlap), times.end()) << key;
    }
    return calls;
  }
};
INSTANTIATE_TEST_SUITE_P(, AbsentKeys, testing::Bool());

TEST_P(AbsentKeys, InsertAnyTakesTheFirstAbsentKeysOrNone) {
  const Result first = run({S::put("m2", ""), any(3), S::get("m4"), S::add("t", 1)});
  EXPECT_THAT(keys_of(first), ElementsAre("m1", "m3", "m4", "m4", "t"));
  EXPECT_THAT(first.row_steps, ElementsAre(2, 2, 2, 3, 4));
  const Result second = run({S::add("t", 1), any(3), S::get("a")});
  EXPECT_EQ(second.failed_step, 2);
  EXPECT_EQ(second.value, std::nullopt);
  EXPECT_EQ(get("m5"), std::nullopt);
  EXPECT_THAT(keys_of(run({S::erase("m1"), any(2), any(1)})), ElementsAre("m1", "m5", "m6"));
  EXPECT_EQ(get("t"), "1");
}

TEST_P(AbsentKeys, ABuyersLimitNeedsNoRetryAndFreesItself) {
  const auto buy_in_ten_tabs = [&] {
    std::vector<const Pending*> tabs(10);
    for (const Pending*& tab : tabs) {
      tab = &begin_claim({{"t", 0, 99, 2}}, 2, {.ttl = 5s, .with = {any(2, 5s)}});
    }
    std::set<std::string> keys;
    for (const Pending* tab : tabs) {
      const Result result = end(*tab);
      EXPECT_TRUE(result.ok() || result.failed_step == 1) << result.message;
      for (const RowView row : result.rows) {
        EXPECT_TRUE(keys.emplace(row.key).second);
        EXPECT_EQ(row.expires_at, result.expires_at);
      }
    }
    return keys.size();
  };
  EXPECT_EQ(buy_in_ten_tabs(), 12);
  EXPECT_EQ(buy_in_ten_tabs(), 0);
  cluster.wait(6s);
  EXPECT_EQ(buy_in_ten_tabs(), 12);
}

TEST_P(AbsentKeys, ASemaphoreWhoseHoldsKeepEndingAdmitsNoMoreThanItHas) {
  for (const Pending* call : use_semaphore(100, 50ms, 300ms)) {
    EXPECT_LE((*call)->outcome, Outcome::kNo) << (*call)->message;
  }
}

// Each write takes a turn of its own, and most meet the end of a hold.
TEST_P(AbsentKeys, ASemaphoreWithALongQueueAdmitsNoMoreThanItHas) {
  const Instant began = cluster.now();
  const auto calls = use_semaphore(300, 5ms, 40ms);
  if (GetParam()) {
    EXPECT_KNOWN_ISSUE("atomic-writes", cluster.now() - began < 6s);
    return;
  }
  for (const Pending* call : calls) EXPECT_LE((*call)->outcome, Outcome::kNo) << (*call)->message;
}

TEST_P(AbsentKeys, AClaimApartGathersKeysFromEverySpanOrTakesNone) {
  ASSERT_TRUE(run({S::put("m2", ""), S::put("m4", ""), S::put("t1", "")}).ok());
  const std::vector<Span> spans{{"m", 1, 5, 1}, {"t", 1, 2, 1}, {"m", 5, 6, 1}, {"a", 1, 2, 1}};
  EXPECT_EQ(claim_apart(spans, 8).outcome, Outcome::kNo);
  const ClaimOptions options{.with = {S::add("u", 1)}, .request_id = cluster.new_request_id()};
  for (int repeat = 0; repeat < 2; repeat++) {
    EXPECT_THAT(keys_of(claim_apart(spans, 5, options)),
                ElementsAre("m1", "m3", "m5", "t2", "m6", "u"));
  }
  EXPECT_EQ(get("u"), "1");
  EXPECT_EQ(claim_apart(spans, 2, {.with = {S::expect_absent("u")}}).failed_step, 1);
  EXPECT_THAT(keys_of(claim_apart(spans, 2)), ElementsAre("a1", "a2"));
}

TEST_P(AbsentKeys, RivalsThatClaimApartSellEachKeyOnceAndLeaveTooFew) {
  std::vector<const Pending*> calls(40);
  for (const Pending*& call : calls) {
    call = &begin_claim({{"m", 0, 69, 2}, {"t", 0, 29, 2}}, 3, {.ttl = 1h, .apart = true});
  }
  std::multiset<std::string> sold;
  for (const Pending* call : calls) {
    const Result result = end(*call);
    EXPECT_LE(result.outcome, Outcome::kNo) << result.message;
    for (const RowView row : result.rows) sold.emplace(row.key);
  }
  EXPECT_EQ(sold.size(), 99);
  EXPECT_EQ(std::ranges::adjacent_find(sold), sold.end());
}

TEST_F(AtomicStory, InputPastTheLimitsOfInsertAnyIsNamedAndChangesNothing) {
  const auto error_of = [&](Steps steps) {
    steps.insert(steps.begin(), S::put("a", ""));
    const Result result = run(std::move(steps));
    EXPECT_EQ(result.outcome, Outcome::kBadInput);
    return result.message;
  };
  const AtomicStep widest = S::insert_any({"m", 0, 255, 3}, 256, "");
  EXPECT_THAT(error_of({S::insert_any({"m", 0, 256, 3}, 1, "")}), HasSubstr("at most 256"));
  EXPECT_THAT(error_of({S::insert_any({"m", 0, 9, 1}, 0, "")}), HasSubstr("count of 0"));
  EXPECT_THAT(error_of({S::insert_any({"m", 0, 10, 1}, 1, "")}), HasSubstr("width"));
  EXPECT_THAT(error_of(Steps(4, widest)), HasSubstr("Step 5 is one too many"));
  EXPECT_EQ(get("a"), std::nullopt);
  EXPECT_EQ(run({widest}).rows.size(), 256);
}

TEST_F(AtomicStory, PreparedSpansAreSpreadThoughNoKeyExists) {
  std::vector<Span> rows(50);
  for (size_t row = 0; row < rows.size(); row++)
    rows[row] = {fmt::format("b{:02}/", row), 0, 99, 2};
  const Result result = end(begin(alice, &client::Engine::prepare_spans, rows, 60s, ReadOptions{}));
  EXPECT_TRUE(result.ok()) << result.message;
  EXPECT_EQ(result.count, 5000);
  cluster.wait(5s);
  std::set<const SimulatedServer*> homes;
  for (const Span& row : rows) homes.insert(&cluster.home_of(row.prefix + "50"));
  EXPECT_GE(homes.size(), 3);
}

TEST_F(AtomicStory, APreparedPieceIsTriedAfreshInEachPass) {
  size_t lost_answers = 0;
  for (const char* const prefix : {"b/", "c/", "d/", "e/"}) {
    Trap& answers = cluster.intercept([](const Message& m) { return m.move().has_agree(); });
    const auto& call = begin(alice, &client::Engine::prepare_spans,
                             std::vector<Span>{{prefix, 0, 59, 2}}, 60s, ReadOptions{});
    cluster.wait(2500ms);
    answers.disarm();
    lost_answers += answers.caught();
    const Result result = end(call);
    EXPECT_TRUE(result.ok()) << result.message;
  }
  EXPECT_GT(lost_answers, 0);
}

}  // namespace
}  // namespace roamtree::sim::absent_keys_test

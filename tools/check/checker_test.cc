// A good and a bad history for every rule.
#include "check/checker.h"

#include <gmock/gmock.h>

namespace roamtree::check {
namespace {

using enum Outcome;
using testing::ElementsAre;

// Tells a history in order. Each call follows the last, unless `during` says otherwise.
class CheckerTest : public testing::Test {
 protected:
  Call& add(Call call) {
    call.start = Instant(10ns * history_.calls.size());
    call.end = call.start + 5ns;
    return history_.calls.emplace_back(std::move(call));
  }
  Call& get(std::string key, std::optional<std::string> found) {
    return add({.kind = Kind::kGet, .key = key, .result = {found ? kDone : kNo, found}});
  }
  Call& write(Kind kind, std::string key, std::string value, Result result) {
    return add({.kind = kind, .key = key, .value = value, .result = result});
  }
  Call& put(std::string key, std::string value, Result result = {}) {
    return write(Kind::kPut, key, value, result);
  }
  Call& insert(std::string key, std::string value, Result result = {}) {
    return write(Kind::kInsert, key, value, result);
  }
  Call& erase(std::string key, Result result = {}) { return write(Kind::kDelete, key, "", result); }
  Call& load(std::vector<Row> rows, Outcome outcome = kDone) {
    return add({.kind = Kind::kLoad, .rows = rows, .result = {outcome}});
  }
  Call& scan(ScanOptions options, std::vector<Row> rows, Outcome outcome = kDone) {
    return add(
        {.kind = Kind::kScan, .scan = options, .result = {.outcome = outcome, .rows = rows}});
  }
  static void during_everything(Call& call) {
    call.start = Instant(0ns);
    call.end = Instant(1s);
  }
  void take_back() { history_.calls.pop_back(); }

  std::optional<Rule> broken() const {
    const Verdict verdict = check_history(history_);
    return verdict.ok() ? std::nullopt : std::optional(verdict.violations.front().rule);
  }
  // What the last call breaks. It is then taken back.
  std::optional<Rule> last_breaks() {
    const std::optional<Rule> rule = broken();
    take_back();
    return rule;
  }

  static constexpr std::optional<Rule> kNothing{};
  History history_;
};

TEST_F(CheckerTest, AStaleReadIsShownByThreeCallsAmongThousands) {
  for (int i = 0; i < 2000; ++i) {
    put("k", std::to_string(i));
    get("k", std::to_string(i));
  }
  EXPECT_EQ(broken(), kNothing);
  history_.calls[3001].result.value = "7";
  const Verdict verdict = check_history(history_);
  ASSERT_EQ(verdict.violations.size(), 1);
  EXPECT_EQ(verdict.violations[0].rule, Rule::kLinearizability);
  EXPECT_THAT(verdict.violations[0].calls, ElementsAre(14, 16, 3001));
}

TEST_F(CheckerTest, AWrongAbsenceIsShownByTwoCallsAmongThousands) {
  for (int i = 0; i < 1000; ++i) {
    insert("k", std::to_string(i));
    get("k", i == 700 ? std::nullopt : std::optional(std::to_string(i)));
    erase("k");
  }
  const Verdict verdict = check_history(history_);
  ASSERT_EQ(verdict.violations.size(), 1);
  EXPECT_THAT(verdict.violations[0].calls, ElementsAre(2100, 2101));
}

TEST_F(CheckerTest, ReadsDuringAWriteMayNotGoBack) {
  put("k", "old");
  during_everything(put("k", "new"));
  get("k", "old");
  get("k", "new");
  EXPECT_EQ(broken(), kNothing);
  get("k", "old");
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

TEST_F(CheckerTest, OnlyOneInsertWinsAndLosersNameIt) {
  insert("seat", "ann");
  insert("seat", "bob");
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  insert("seat", "bob", {kNo});
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  insert("seat", "bob", {kNo, "cat"});
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  insert("seat", "bob", {kNo, "ann"});
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(CheckerTest, ConditionsAreHonoured) {
  put("k", "a", {kNo}).if_value = "x";
  put("k", "a");
  put("k", "b").if_value = "x";
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  erase("k", {kNo, "a"}).if_value = "a";
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  put("k", "b").if_value = "a";
  erase("k", {kNo, "b"}).if_value = "a";
  erase("k").if_value = "b";
  erase("k", {kNo});
  EXPECT_EQ(broken(), kNothing);
  erase("k");
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

TEST_F(CheckerTest, AnUnknownWriteTakesEffectLateOrNeverButOnce) {
  put("k", "maybe", {kUnknown});
  put("k", "sure");
  get("k", "sure");
  EXPECT_EQ(broken(), kNothing);
  get("k", "maybe");
  put("k", "later");
  EXPECT_EQ(broken(), kNothing);
  get("k", "maybe");
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

TEST_F(CheckerTest, RefusedAndBadWritesNeverTakeEffect) {
  history_.preloaded = true;
  put("k", "refused", {kRefused});
  put("k", "bad", {kBadInput});
  get("k", "refused");
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  get("k", "bad");
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
}

TEST_F(CheckerTest, APreloadedKeyStartsWithOneValue) {
  get("k", "before");
  EXPECT_EQ(broken(), Rule::kLinearizability);
  history_.preloaded = true;
  EXPECT_EQ(broken(), kNothing);
  get("k", "another");
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

TEST_F(CheckerTest, ALoadIsAPutForEachKey) {
  load({{"a", "first"}, {"a", "second"}});
  load({{"b", "1"}, {"c", "2"}}, kUnknown);
  get("b", std::nullopt);
  get("c", "2");
  get("a", "second");
  EXPECT_EQ(last_breaks(), kNothing);
  get("a", "first");
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

TEST_F(CheckerTest, ALoadThatSkippedItsRowsChangesNothing) {
  put("a", "sold");
  Call& late = load({{"a", "held"}});
  late.ttl = std::chrono::milliseconds(0);
  late.result.ended_rows = 1;
  get("a", "sold");
  EXPECT_EQ(last_breaks(), kNothing);
  get("a", std::nullopt);
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

TEST_F(CheckerTest, ALoadMayNotSkipARowThatHasNotEnded) {
  Call& early = load({{"a", "held"}});
  early.ttl = std::chrono::hours(1);
  early.result.ended_rows = 1;
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

TEST_F(CheckerTest, FinalReadsMustFindEveryAcknowledgedWrite) {
  put("a", "1");
  put("b", "2");
  get("a", "1").final = true;
  EXPECT_EQ(broken(), Rule::kDurability);
  get("b", std::nullopt).final = true;
  EXPECT_EQ(last_breaks(), Rule::kDurability);
  scan({}, {{"a", "1"}, {"b", "2"}}).final = true;
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(CheckerTest, ARetryGetsTheFirstResultAndHasNoEffect) {
  insert("k", "mine", {kUnknown}).request_id = "id";
  get("k", "mine");
  insert("k", "mine").request_id = "id";
  erase("k");
  insert("k", "mine", {kNo, "mine"}).request_id = "id";
  EXPECT_EQ(last_breaks(), Rule::kAtMostOnce);
  insert("k", "mine").request_id = "id";
  get("k", "mine");
  EXPECT_EQ(last_breaks(), Rule::kAtMostOnce);
  get("k", std::nullopt);
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(CheckerTest, AnIdBelongsToOneRequestOnOneKey) {
  put("k", "a").request_id = "id";
  put("other", "b").request_id = "id";
  put("k", "b", {kBadInput}).request_id = "id";
  put("k", "b", {kUnknown}).request_id = "id";
  EXPECT_EQ(broken(), kNothing);
  put("k", "b").request_id = "id";
  EXPECT_EQ(last_breaks(), Rule::kAtMostOnce);
  get("k", "b");
  EXPECT_NE(broken(), kNothing);
}

TEST_F(CheckerTest, OfTwoUnknownRequestsWithOneIdOnlyOneRuns) {
  put("k", "a", {kUnknown}).request_id = "id";
  put("k", "b", {kUnknown}).request_id = "id";
  get("k", "b");
  EXPECT_EQ(broken(), kNothing);
  get("k", "a");
  EXPECT_EQ(broken(), Rule::kAtMostOnce);
}

TEST_F(CheckerTest, ScansAreOrderedBoundedAndLimited) {
  const Row a{"a", "1"};
  const Row b{"b", "2"};
  load({a, b});
  scan({}, {a, b});
  scan({.reverse = true}, {b, a});
  scan({.from = "a", .to = "b"}, {a});
  EXPECT_EQ(broken(), kNothing);
  for (const auto& [options, rows] :
       std::vector<std::pair<ScanOptions, std::vector<Row>>>{{{}, {b, a}},
                                                             {{.reverse = true}, {a, b}},
                                                             {{}, {a, a, b}},
                                                             {{.to = "b"}, {a, b}},
                                                             {{.from = "b"}, {a, b}},
                                                             {{.limit = 1}, {a, b}}}) {
    scan(options, rows);
    EXPECT_EQ(last_breaks(), Rule::kScan);
  }
}

TEST_F(CheckerTest, AScanMissesNothingAsFarAsItGot) {
  const Row a{"a", "1"};
  const Row b{"b", "2"};
  const Row c{"c", "3"};
  load({a, b, c});
  scan({.limit = 2}, {a, b});
  scan({.limit = 2, .reverse = true}, {c, b});
  scan({}, {a}, kRefused);
  scan({}, {}, kRefused);
  EXPECT_EQ(broken(), kNothing);
  scan({.limit = 3}, {a, b});
  EXPECT_EQ(last_breaks(), Rule::kScan);
  scan({.limit = 2}, {a, c});
  EXPECT_EQ(last_breaks(), Rule::kScan);
  scan({.reverse = true}, {b}, kUnknown);
  EXPECT_EQ(last_breaks(), Rule::kScan);
  scan({}, {a, b, c, {"d", "never written"}});
  EXPECT_EQ(last_breaks(), Rule::kScan);
}

TEST_F(CheckerTest, AScanIsNoSnapshotButNeverStale) {
  put("a", "1");
  put("b", "2");
  erase("a");
  put("b", "3");
  during_everything(scan({}, {{"a", "1"}, {"b", "3"}}));
  EXPECT_EQ(broken(), kNothing);
  scan({}, {{"b", "2"}});
  EXPECT_EQ(broken(), Rule::kScan);
}

TEST_F(CheckerTest, TheMinoritySideAnswersNothing) {
  history_.isolations.push_back({.client = 1, .start = Instant(2ns), .end = Instant(1s)});
  put("k", "began before the cut").client = 1;
  put("k", "from the other side").client = 2;
  put("k", "refused", {kRefused}).client = 1;
  put("k", "unknown", {kUnknown}).client = 1;
  EXPECT_EQ(broken(), kNothing);
  get("k", "from the other side").client = 1;
  EXPECT_EQ(last_breaks(), Rule::kMinority);
  get("absent", std::nullopt).client = 1;
  EXPECT_EQ(last_breaks(), Rule::kMinority);
}

TEST_F(CheckerTest, GivingUpIsNotAPass) {
  // Any of the puts might come last, but they cannot all: a short proof, and a long search.
  constexpr int kPuts = 40;
  for (int i = 0; i < kPuts; ++i) {
    put("k", std::to_string(i)).start = Instant(0ns);
    put("k", std::to_string(i)).start = Instant(0ns);
    get("k", std::to_string(i)).start = Instant(0ns);
  }
  for (Call& call : history_.calls) call.end = Instant(1us);
  for (int i = 0; i < 2; ++i) {
    Call& read = get("k", std::to_string(i));
    read.start += 1s;
    read.end += 1s;
  }
  const Verdict verdict = check_history(history_, {.steps_per_key = 100});
  ASSERT_FALSE(verdict.ok());
  EXPECT_EQ(verdict.violations[0].rule, Rule::kUndecided);
}

class HoldTest : public CheckerTest {
 protected:
  static Call& at(std::chrono::milliseconds time, Call& call) {
    call.start = Instant(time);
    call.end = call.start + 5ms;
    return call;
  }
};

TEST_F(HoldTest, AHoldMayEndOnlyOnceItsTimeHasPassed) {
  at(0ms, insert("k", "ann")).ttl = 100ms;
  at(90ms, get("k", std::nullopt));
  EXPECT_EQ(last_breaks(), Rule::kExpiry);
  at(90ms, insert("k", "bob"));
  EXPECT_EQ(last_breaks(), Rule::kExpiry);
  at(90ms, scan({}, {}));
  EXPECT_EQ(last_breaks(), Rule::kExpiry);
  at(100ms, insert("k", "bob"));
  EXPECT_EQ(last_breaks(), kNothing);

  history_.clocks_wrong_from = Instant(50ms);
  at(40ms, get("k", std::nullopt));
  EXPECT_EQ(last_breaks(), Rule::kExpiry);
  at(50ms, get("k", std::nullopt));
  EXPECT_EQ(last_breaks(), kNothing);
}

TEST_F(HoldTest, AHoldThatWasSeenGoneNeverReturns) {
  at(0ms, insert("k", "ann")).ttl = 100ms;
  at(110ms, get("k", "ann"));
  at(120ms, get("k", std::nullopt));
  EXPECT_EQ(broken(), kNothing);
  for (const Instant wrong_from : {kNever, Instant(0ms)}) {
    history_.clocks_wrong_from = wrong_from;
    at(130ms, get("k", "ann"));
    EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  }
}

TEST_F(HoldTest, ARetryRevivesNoHold) {
  for (const auto time : {0ms, 120ms}) {
    Call& hold = at(time, insert("k", "ann"));
    hold.ttl = 100ms;
    hold.request_id = "id";
  }
  at(110ms, get("k", std::nullopt));
  EXPECT_EQ(broken(), kNothing);
  at(130ms, get("k", "ann"));
  EXPECT_EQ(broken(), Rule::kAtMostOnce);
}

TEST_F(HoldTest, AHoldThatWasMadePermanentStays) {
  at(0ms, insert("k", "ann")).ttl = 100ms;
  at(50ms, put("k", "sold")).if_value = "ann";
  at(200ms, get("k", std::nullopt));
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

TEST_F(CheckerTest, APutThatNeedsAPresentKey) {
  put("k", "a").if_present = true;
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  put("k", "a", {kNo}).if_present = true;
  put("k", "b");
  put("k", "c", {kNo, "b"}).if_present = true;
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  put("k", "c").if_present = true;
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(CheckerTest, AWriteThatReturnsWhatItReplaced) {
  put("k", "a").return_previous = true;
  put("k", "b", {kDone, "a"}).return_previous = true;
  EXPECT_EQ(broken(), kNothing);
  put("k", "c", {kDone, "a"}).return_previous = true;
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  put("k", "c").return_previous = true;
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  Call& conditional = erase("k", {kDone, "b"});
  conditional.return_previous = true;
  EXPECT_EQ(broken(), kNothing);
  conditional.if_value = "a";
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

}  // namespace
}  // namespace roamtree::check

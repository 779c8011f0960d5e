// A good and a bad history for every promise of the operations of several steps.
#include <gmock/gmock.h>

#include <sstream>

#include "check/checker.h"
#include "check/history_file.h"

namespace roamtree::check {
namespace {

using enum Outcome;
using testing::ElementsAre;
using Found = std::optional<std::string>;

CallStep put(std::string key, std::string value) {
  return {CallStep::kPut, std::move(key), std::move(value)};
}
CallStep get(std::string key) { return {CallStep::kGet, std::move(key)}; }

// Tells a history in order, a second a call. Each follows the last, unless it is made to overlap.
class JointRulesTest : public testing::Test {
 protected:
  Call& add(Call call) {
    call.start = Instant(1s * history_.calls.size());
    call.end = call.start + 1ms;
    return history_.calls.emplace_back(std::move(call));
  }
  Call& batch(const std::vector<CallStep>& steps, std::vector<Found> found = {}) {
    found.resize(steps.size());
    return add({.kind = Kind::kAtomic, .steps = steps, .result = {}, .findings = {found}});
  }
  Call& unknown_batch(const std::vector<CallStep>& steps) {
    return add({.kind = Kind::kAtomic, .steps = steps});
  }
  Call& read(const std::string& key, const Found& found) {
    return add({.kind = Kind::kGet, .key = key, .result = {found ? kDone : kNo, found}});
  }
  Call& increment(const Result& result) {
    return add(
        {.kind = Kind::kAdd, .key = "n", .increment = {.delta = 1, .max = 2}, .result = result});
  }
  // Two seats of s1 to s6, from `first` on.
  Call& claim(const std::string& buyer, std::optional<int> first) {
    Result result{first ? kDone : kNo};
    for (int i = 0; first && i < 2; ++i)
      result.rows.push_back({"s" + std::to_string(*first + i), buyer});
    return add({.kind = Kind::kClaim,
                .value = buyer,
                .spans = {{"s", "1", "6"}},
                .run_length = 2,
                .result = result});
  }
  Call& on_range(Kind kind, const Result& result) {
    return add({.kind = kind, .scan = {"a", "m", kind == Kind::kTake ? 1U : 0U}, .result = result});
  }
  void count(uint64_t found) { on_range(Kind::kCount, {}).findings.count = found; }
  static void during_everything(Call& call) {
    call.start = Instant(0s);
    call.end = Instant(1h);
  }

  // By way of the file, so that the format is seen to lose nothing.
  Verdict verdict() const {
    std::stringstream file;
    write_history(history_, file);
    History read;
    EXPECT_EQ(read_history(file, read), std::nullopt);
    return check_history(read);
  }
  std::optional<Rule> broken() const {
    const Verdict found = verdict();
    return found.ok() ? std::nullopt : std::optional(found.violations.front().rule);
  }
  // What the last call breaks. It is then taken back.
  std::optional<Rule> last_breaks() {
    const std::optional<Rule> rule = broken();
    history_.calls.pop_back();
    return rule;
  }

  static constexpr std::optional<Rule> kNothing{};
  History history_;
};

TEST_F(JointRulesTest, AHalfAppliedBatchIsShownByThreeCallsAmongThousands) {
  for (int i = 0; i < 1000; ++i) {
    const std::string value = "v" + std::to_string(i);
    batch({put("a", value), put("b", value)});
    batch({get("a"), get("b")}, {value, value});
  }
  history_.calls[1400].start -= 1s;
  EXPECT_EQ(broken(), kNothing);
  history_.calls[1399].findings.by_step[0] = "v700";
  const Verdict torn = verdict();
  ASSERT_EQ(torn.violations.size(), 1);
  EXPECT_EQ(torn.violations[0].rule, Rule::kAtomicity);
  EXPECT_THAT(torn.violations[0].calls, ElementsAre(1398, 1399, 1400));
}

TEST_F(JointRulesTest, LookupsDuringABatchMayNotGoBackAtAnotherKey) {
  during_everything(batch({put("a", "1"), put("b", "1")}));
  read("b", std::nullopt);
  read("a", "1");
  EXPECT_EQ(broken(), kNothing);
  read("b", std::nullopt);
  EXPECT_EQ(last_breaks(), Rule::kAtomicity);
}

TEST_F(JointRulesTest, AnIntentOfAnAcknowledgedBatchMayNotBeLost) {
  batch({put("a", "1"), put("b", "1")});
  read("a", "1").final = true;
  EXPECT_EQ(broken(), Rule::kDurability) << "b is never read";
  read("b", std::nullopt).final = true;
  EXPECT_EQ(last_breaks(), Rule::kDurability);
  read("b", "1").final = true;
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(JointRulesTest, AnUnknownBatchTakesEffectWholeOrNotAtAll) {
  unknown_batch({put("a", "1"), put("b", "1")});
  read("a", std::nullopt);
  read("b", std::nullopt);
  EXPECT_EQ(broken(), kNothing);
  read("a", "1");
  read("b", std::nullopt);
  EXPECT_THAT(verdict().violations.at(0).calls, ElementsAre(0, 3, 4));
  EXPECT_EQ(last_breaks(), Rule::kAtomicity);
  read("b", "1");
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(JointRulesTest, ThreeBatchesMayNotEachPrecedeTheNext) {
  during_everything(batch({get("a"), put("b", "1")}));
  during_everything(batch({get("b"), put("c", "1")}));
  during_everything(batch({get("c"), put("a", "1")}, {"1"}));
  EXPECT_EQ(broken(), kNothing);
  history_.calls[2].findings.by_step[0].reset();
  EXPECT_EQ(broken(), Rule::kAtomicity);
  EXPECT_THAT(verdict().violations.at(0).calls, ElementsAre(0, 1, 2));
}

TEST_F(JointRulesTest, AScanIsNoSnapshotButShowsNothingUndone) {
  during_everything(batch({put("a", "1"), put("b", "1")}));
  on_range(Kind::kScan, {.rows = {{"b", "1"}}});
  EXPECT_EQ(broken(), kNothing);
  history_.calls[0].result.outcome = kRefused;
  EXPECT_EQ(broken(), Rule::kScan);
}

TEST_F(JointRulesTest, AFailedStepReadsWhatStoodInItsWay) {
  batch({put("b", "1")});
  Call& failed = unknown_batch({put("a", "2"), {CallStep::kInsert, "b", "2"}});
  failed.result = {kNo, "1"};
  failed.findings.failed_step = 2;
  EXPECT_EQ(broken(), kNothing);
  failed.findings.failed_step = 1;
  EXPECT_EQ(broken(), Rule::kLinearizability);
  failed.findings.failed_step = 2;
  failed.result.value = "other";
  EXPECT_EQ(broken(), Rule::kLinearizability);
}

TEST_F(JointRulesTest, ARetriedAddCountsOnce) {
  increment({kUnknown}).request_id = "id";
  increment({kDone, "1"}).request_id = "id";
  increment({kDone, "2"}).request_id = "id";
  EXPECT_EQ(last_breaks(), Rule::kAtMostOnce);
  read("n", "2");
  EXPECT_EQ(last_breaks(), Rule::kAtMostOnce);
  increment({kNo, "2"});
  EXPECT_NE(last_breaks(), kNothing);
  increment({kDone, "2"});
  increment({kNo, "2"});
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(JointRulesTest, OfTwoUnknownRequestsWithOneIdOnlyOneTakesEffect) {
  unknown_batch({put("a", "1"), put("b", "1")}).request_id = "id";
  unknown_batch({put("a", "2"), put("c", "2")}).request_id = "id";
  read("b", "1");
  EXPECT_EQ(broken(), kNothing);
  read("c", "2");
  EXPECT_NE(broken(), kNothing);
  history_.calls[1].request_id = "another";
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(JointRulesTest, ATouchMovesTheEndOfAHoldAndAnAddKeepsIt) {
  add({.kind = Kind::kPut, .key = "n", .value = "0", .ttl = 1500ms, .result = {}});
  add({.kind = Kind::kTouch, .key = "n", .ttl = 1min, .result = {}});
  increment({kDone, "1"}).ttl = 1ms;
  read("n", std::nullopt);
  EXPECT_EQ(broken(), Rule::kExpiry);
  history_.calls[1].ttl = 2s;
  EXPECT_EQ(broken(), kNothing);
  history_.calls[1].ttl.reset();
  EXPECT_NE(broken(), kNothing);
}

TEST_F(JointRulesTest, APreloadedCounterStartsAnywhere) {
  history_.preloaded = true;
  increment({kDone, "-5"});
  increment({kDone, "-4"});
  EXPECT_EQ(broken(), kNothing);
  increment({kDone, "-4"});
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
}

TEST_F(JointRulesTest, AClaimPassesOnlyOverRunsThatHadAKeyPresent) {
  batch({put("s2", "bob")});
  claim("ann", 4);
  EXPECT_EQ(last_breaks(), Rule::kPassedOver) << "its own row in s4 is no reason";
  claim("ann", std::nullopt);
  EXPECT_EQ(last_breaks(), Rule::kPassedOver);
  claim("ann", 1);
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  claim("ann", 3);
  claim("cat", 5);
  claim("dan", std::nullopt);
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(JointRulesTest, AClaimMayBeToldToLeaveNoSingleSeat) {
  batch({put("s4", "bob")});
  claim("ann", 1).leave_no_single = true;
  EXPECT_EQ(last_breaks(), Rule::kPassedOver);
  claim("ann", 5).leave_no_single = true;
  EXPECT_EQ(broken(), kNothing);
  history_.calls.back().leave_no_single = false;
  EXPECT_EQ(broken(), Rule::kPassedOver);
}

TEST_F(JointRulesTest, AnUnknownClaimTakesOneRunAtMostAndWithItsSteps) {
  Call& unknown = claim("ann", std::nullopt);
  unknown.result.outcome = kUnknown;
  unknown.steps = {put("order", "ann")};
  read("s1", "ann");
  read("order", std::nullopt);
  EXPECT_EQ(last_breaks(), Rule::kAtomicity);
  read("s5", "ann");
  EXPECT_NE(last_breaks(), kNothing);
  read("s2", "ann");
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(JointRulesTest, AClaimApartPassesOverOnlyKeysThatArePresent) {
  const auto claim_apart = [&](Result result) {
    Call& call = claim("ann", std::nullopt);
    call.apart = true;
    call.result = std::move(result);
  };
  batch({put("s2", "bob")});
  claim_apart({.rows = {{"s1", "ann"}, {"s4", "ann"}}});
  EXPECT_EQ(last_breaks(), Rule::kPassedOver);
  claim_apart({kNo});
  EXPECT_EQ(last_breaks(), Rule::kPassedOver);
  claim_apart({.rows = {{"s1", "ann"}, {"s3", "ann"}}});
  EXPECT_EQ(last_breaks(), kNothing);
  claim_apart({kUnknown});
  read("s1", "ann");
  read("s4", "ann");
  EXPECT_EQ(broken(), kNothing);
  read("s5", "ann");
  EXPECT_NE(broken(), kNothing);
}

TEST_F(JointRulesTest, ATakeGivesEachRowOnceAndPassesOverNone) {
  batch({put("a", "1"), put("b", "2")});
  on_range(Kind::kTake, {.rows = {{"b", "2"}}});
  EXPECT_EQ(last_breaks(), Rule::kPassedOver);
  on_range(Kind::kTake, {kNo});
  EXPECT_EQ(last_breaks(), Rule::kPassedOver);
  on_range(Kind::kTake, {.rows = {{"a", "1"}}});
  during_everything(on_range(Kind::kTake, {.rows = {{"a", "1"}}}));
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  on_range(Kind::kTake, {.rows = {{"b", "2"}}});
  EXPECT_EQ(broken(), kNothing);
}

TEST_F(JointRulesTest, AnUnknownTakeRemovesNoMoreThanItsLimit) {
  batch({put("a", "1"), put("b", "2")});
  on_range(Kind::kTake, {kUnknown});
  read("a", std::nullopt);
  EXPECT_EQ(broken(), kNothing);
  read("b", std::nullopt);
  EXPECT_NE(broken(), kNothing);
}

TEST_F(JointRulesTest, ACountIsAsExactAsAScan) {
  batch({put("a", "1"), put("z", "1")});
  during_everything(batch({put("b", "1"), put("c", "1")}));
  count(0);
  EXPECT_EQ(last_breaks(), Rule::kScan);
  count(4);
  EXPECT_EQ(last_breaks(), Rule::kScan);
  count(2);
  count(3);
  EXPECT_EQ(broken(), kNothing);
  count(2);
  EXPECT_EQ(last_breaks(), Rule::kScan);
}

TEST_F(JointRulesTest, ADeleteRangeRemovesEachKeyOnce) {
  batch({put("a", "1"), put("z", "1")});
  on_range(Kind::kDeleteRange, {}).request_id = "id";
  read("a", "1");
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  read("z", std::nullopt);
  EXPECT_EQ(last_breaks(), Rule::kLinearizability);
  batch({put("a", "2")});
  on_range(Kind::kDeleteRange, {}).request_id = "id";
  read("a", std::nullopt);
  EXPECT_NE(last_breaks(), kNothing);
  read("a", "2");
  EXPECT_EQ(broken(), kNothing);
}

}  // namespace
}  // namespace roamtree::check

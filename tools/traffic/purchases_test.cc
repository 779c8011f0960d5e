// Runs the purchases against a map that answers rightly, and then against one with a planted fault.
#include "traffic/purchases.h"

#include <gmock/gmock.h>

#include <map>
#include <ranges>

#include "traffic/caller.h"

namespace roamtree::traffic {
namespace {

using enum AtomicStep::Kind;
using testing::HasSubstr;

constexpr uint64_t kKeys = 2048;

enum class Planted {
  kNone,
  kDropsLastStep,
  kDropsFirstPut,
  kLosesWholeBatch,
  kClaimsOverSales,
  kLosesAdds
};

class Store {
 public:
  explicit Store(Planted planted) : planted_(planted) {
    for (uint64_t n = 0; n < kKeys; ++n) put(aisle_row(n));
  }

  Result answer(const Request& request, Instant now) {
    ++calls[request.verb];
    now_ = from_unix_ms(now.time_since_epoch() / 1ms);
    if (request.verb == Verb::kClaim) return claim(request);
    if (request.verb == Verb::kAtomic) return atomic(request.steps);
    if (request.verb == Verb::kAdd) return {.value = add(request.key)};
    const std::vector<Row> found = scan(request.key, request.to);
    return request.verb == Verb::kScan ? Result{.rows = found} : Result{.count = found.size()};
  }

  std::string audit(const Takings& takings) const {
    Books books(kKeys);
    std::string faults;
    for (const Row& row : scan(counter_key(0), "\xff")) {
      faults += books.add_account({row.key, row.value, row.expires_at});
    }
    for (const Row& row : scan("", counter_key(0))) {
      faults += books.add_seat({row.key, row.value, row.expires_at});
    }
    return faults + books.close() + books.compare(Books(kKeys), takings);
  }

  std::map<Verb, double> calls;

 private:
  bool is_live(const Row& row) const { return !row.expires_at || *row.expires_at > now_; }
  const Row* find(const std::string& key) const {
    const auto row = rows_.find(key);
    return row != rows_.end() && is_live(row->second) ? &row->second : nullptr;
  }
  void put(const Row& row) { rows_[row.key] = row; }

  std::vector<Row> scan(const std::string& from, const std::string& to) const {
    std::vector<Row> found;
    for (auto row = rows_.lower_bound(from); row != rows_.end() && row->first < to; ++row) {
      if (is_live(row->second)) found.push_back(row->second);
    }
    return found;
  }

  std::string add(const std::string& key) {
    const Row* row = find(key);
    std::string sum = std::to_string((row != nullptr ? std::stoll(row->value) : 0) + 1);
    if (planted_ != Planted::kLosesAdds) put({key, sum});
    return sum;
  }

  Result claim(const Request& request) {
    for (const Span& span : request.spans) {
      std::vector<Row> run;
      const uint64_t event_start = *seat_of(span.prefix + std::string(span.width, '\0'));
      for (uint64_t seat = event_start + span.first; seat <= event_start + span.last; ++seat) {
        const Row* row = find(seat_key(seat));
        const bool is_sold = row != nullptr && !row->expires_at && seat % kSeatsPerAisle != 0;
        run.push_back({seat_key(seat), request.value, now_ + *request.ttl});
        if (row != nullptr && !(is_sold && planted_ == Planted::kClaimsOverSales)) run.clear();
        if (run.size() < request.limit) continue;
        for (const Row& each : run) put(each);
        return {.rows = run};
      }
    }
    return {Outcome::kNo};
  }

  Result atomic(std::vector<AtomicStep> steps) {
    for (uint32_t number = 1; number <= steps.size(); ++number) {
      const AtomicStep& step = steps[number - 1];
      const Row* row = find(step.key);
      const auto value = row != nullptr ? std::optional(row->value) : std::nullopt;
      if (step.kind == kInsert ? value.has_value() : step.kind == kExpect && value != step.value) {
        return {.outcome = Outcome::kNo, .value = value, .failed_step = number};
      }
    }
    if (planted_ == Planted::kDropsLastStep) steps.pop_back();
    if (planted_ == Planted::kDropsFirstPut) steps.erase(steps.begin() + 1);
    if (planted_ == Planted::kLosesWholeBatch) steps.clear();
    Result result;
    for (const AtomicStep& step : steps) {
      if (step.kind == kAdd) result.rows = std::vector<Row>{{step.key, add(step.key)}};
      if (step.kind == kErase) rows_.erase(step.key);
      if (step.kind == kInsert || step.kind == kPut) put({step.key, step.value});
    }
    return result;
  }

  const Planted planted_;
  WallTime now_;
  std::map<std::string, Row> rows_;
};

Tally run(WorkloadSettings workload, Store& store) {
  workload.keys = kKeys;
  LiveCounts live{};
  Caller caller({.workload = workload}, 0, live);
  caller.begin({.rate = 5'000, .seconds = 2});
  while (caller.next_due() != kNever) {
    const Instant now = caller.next_due();
    const Caller::Call call = *caller.take(now);
    caller.answered(call.slot, store.answer(call.request, now), now);
  }
  return caller.finish();
}

std::string imbalance_after(const WorkloadSettings& workload, Planted planted) {
  Store store(planted);
  const Tally tally = run(workload, store);
  return store.audit(tally.takings);
}

std::string wrong_answers_in_checkout(Planted planted) {
  Store store(planted);
  return testing::PrintToString(run({.name = "checkout"}, store).examples);
}

TEST(Purchases, CheckoutHasItsMixAndAcceptsRightAnswers) {
  Store store(Planted::kNone);
  const Tally tally = run({.name = "checkout"}, store);
  EXPECT_THAT(tally.examples, testing::IsEmpty());
  EXPECT_EQ(store.audit(tally.takings), "");
  const std::map<Verb, double> mix{{Verb::kScan, 5000},
                                   {Verb::kCount, 2000},
                                   {Verb::kClaim, 1500},
                                   {Verb::kAtomic, 1000},
                                   {Verb::kAdd, 500}};
  for (const auto& [verb, calls] : mix) EXPECT_NEAR(store.calls[verb], calls, calls * 0.15);
  EXPECT_GT(4 * tally.takings.claims_won, tally.takings.claims);
}

TEST(Purchases, PaymentsAcceptRightAnswersThoughSomeLose) {
  for (const bool counter : {false, true}) {
    Store store(Planted::kNone);
    const Tally tally = run({.name = "payments", .counter = counter}, store);
    EXPECT_THAT(tally.examples, testing::IsEmpty());
    EXPECT_EQ(store.audit(tally.takings), "");
    EXPECT_GT(tally.writes_done, 1000);
    EXPECT_LT(tally.writes_done, tally.writes_answered);
  }
}

TEST(Purchases, TheBooksShowATornOrALostBatch) {
  const WorkloadSettings payments{.name = "payments"};
  EXPECT_THAT(imbalance_after(payments, Planted::kDropsLastStep), HasSubstr("there is no order"));
  EXPECT_THAT(imbalance_after(payments, Planted::kDropsFirstPut), HasSubstr("has 3 of its 4"));
  EXPECT_THAT(imbalance_after(payments, Planted::kLosesWholeBatch),
              HasSubstr("orders changed by 0"));
  EXPECT_THAT(imbalance_after({.name = "payments", .counter = true}, Planted::kLosesAdds),
              HasSubstr("the counter says 0"));
  EXPECT_THAT(imbalance_after({.name = "checkout"}, Planted::kLosesAdds),
              HasSubstr("sum changed by 0"));
}

TEST(Purchases, AClientNoticesWhatItCanKnowToBeWrong) {
  EXPECT_THAT(wrong_answers_in_checkout(Planted::kClaimsOverSales),
              HasSubstr("a claim won a seat that was taken"));
  EXPECT_THAT(wrong_answers_in_checkout(Planted::kDropsLastStep), HasSubstr("a refund missed"));
  EXPECT_THAT(wrong_answers_in_checkout(Planted::kLosesAdds), HasSubstr("a counter did not rise"));
}

}  // namespace
}  // namespace roamtree::traffic

// Runs shapes against an index in memory, which answers a few calls late and may be told to lie.
#include "traffic/random_workload.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/keys.h"
#include "check/checker.h"
#include "traffic/caller.h"

namespace roamtree::traffic {
namespace {

using enum Shape::Pattern;

constexpr uint64_t kKeys = 2'000;
constexpr uint32_t kClients = 3;

enum class Lie { kNone, kSkipsARow, kLosesAnInsert, kLosesADelete, kCutsAValue, kKeepsOldValue };

class Index {
 public:
  Index(const WorkloadSettings& settings, Lie lie) : lie_(lie) {
    const Records records = records_of(settings);
    for (uint64_t n = 0; n < settings.keys; ++n) {
      const Row row = loaded_row(records, n);
      rows[row.key] = row.value;
    }
  }

  Result answer(const Request& request) {
    if (request.verb == Verb::kScan) return scan(request);
    const auto found = rows.find(request.key);
    const bool is_present = found != rows.end();
    if (request.verb == Verb::kLookup) {
      if (!is_present) return {Outcome::kNo};
      return {.value = lies(Lie::kCutsAValue) ? found->second.substr(1) : found->second};
    }
    if (request.verb == Verb::kDelete) {
      if (is_present && !lies(Lie::kLosesADelete)) rows.erase(found);
      return {is_present ? Outcome::kDone : Outcome::kNo};
    }
    if (request.verb == Verb::kInsert && is_present) return {Outcome::kNo, found->second};
    if (!lies(is_present ? Lie::kKeepsOldValue : Lie::kLosesAnInsert))
      rows[request.key] = request.value;
    return {};
  }

  std::map<std::string, std::string> rows;

 private:
  bool lies(Lie lie) { return lie == lie_ && random_.chance(0.2); }

  Result scan(const Request& request) {
    Result result;
    const auto collect = [&](auto at, auto end) {
      for (; at != end && result.rows.size() < request.limit; ++at) {
        if (!lies(Lie::kSkipsARow)) result.rows.push_back({at->first, at->second});
      }
    };
    const auto begin = rows.lower_bound(request.key);
    const auto end = request.to.empty() ? rows.end() : rows.lower_bound(request.to);
    request.reverse ? collect(std::reverse_iterator(end), std::reverse_iterator(begin))
                    : collect(begin, end);
    return result;
  }

  const Lie lie_;
  Random random_{1};
};

struct Ran {
  Tally tally;
  bool audit_holds = false;
  size_t audited_calls = 0;
  size_t keys_left = 0;
};

Ran run(uint64_t shape, double rate, Lie lie = Lie::kNone, bool held_still = false) {
  const WorkloadSettings settings{.name = "random",
                                  .keys = kKeys,
                                  .clients = kClients,
                                  .shape = shape,
                                  .held_still = held_still};
  Index index(settings, lie);
  std::array<LiveCounts, kClients> live{};
  std::deque<Caller> callers;
  for (uint32_t client = 0; client < kClients; ++client) {
    const CallerSettings own{
        .workload = settings, .first_nonce = mix(client), .unix_offset = 1'800'000'000s};
    callers.emplace_back(own, client, live[client]).begin({.rate = rate, .seconds = 40});
  }
  std::deque<std::tuple<Caller*, uint32_t, Result>> answers;
  const auto deliver = [&](size_t keep, Instant now) {
    for (; answers.size() > keep; answers.pop_front()) {
      const auto& [caller, slot, result] = answers.front();
      caller->answered(slot, result, now);
    }
  };
  for (Caller* next;
       (next = &*std::ranges::min_element(callers, {}, &Caller::next_due))->next_due() != kNever;) {
    const Instant now = next->next_due();
    const Caller::Call call = *next->take(now);
    answers.emplace_back(next, call.slot, index.answer(call.request));
    deliver(4, now);
  }
  deliver(0, Instant(40s));

  Ran ran{.keys_left = index.rows.size()};
  check::History history{.preloaded = true};
  for (Caller& caller : callers) {
    std::ranges::move(caller.take_recorded(), std::back_inserter(history.calls));
    ran.tally.merge(caller.finish());
  }
  ran.audit_holds = check::check_history(history).ok();
  ran.audited_calls = history.calls.size();
  return ran;
}

// The first shape with these writes, plenty that win, and a flat rate.
uint64_t find_shape(Shape::Pattern pattern, auto is_wanted) {
  for (uint64_t number = 0;; ++number) {
    const Shape shape = draw_shape(number);
    if (shape.writes.pattern == pattern && shape.writes.percent >= 40 &&
        shape.writes.losing_percent <= 10 && shape.rate.profile == Shape::Profile::kFlat &&
        shape.reads.rows.most < 100 && is_wanted(shape)) {
      return number;
    }
  }
}
uint64_t find_shape(Shape::Pattern pattern) {
  return find_shape(pattern, [](const Shape&) { return true; });
}

TEST(RandomWorkloadTest, RightAnswersPassEveryCheck) {
  for (uint64_t shape = 0; shape < 100; ++shape) {
    SCOPED_TRACE(describe(draw_shape(shape), kKeys));
    const Ran ran = run(shape, 30, Lie::kNone, shape >= 80);
    ASSERT_EQ(ran.tally.examples, std::vector<std::string>());
    ASSERT_TRUE(ran.audit_holds);
    ASSERT_GT(ran.audited_calls, 0);
  }
}

TEST(RandomWorkloadTest, AScanThatSkipsRowsIsCaughtEitherWay) {
  for (const uint32_t reverse : {0, 100}) {
    const uint64_t shape = find_shape(kOverwrite, [&](const Shape& other) {
      return other.reads.reverse_percent == reverse && other.reads.scan_percent > 30 &&
             other.reads.rows.most > 10;
    });
    EXPECT_GT(run(shape, 30, Lie::kSkipsARow).tally.wrong_answers, 0) << reverse;
  }
}

TEST(RandomWorkloadTest, LostWritesAreCaughtInAQueueWhereNoKeyStays) {
  const uint64_t shape = find_shape(kQueue, [](const Shape& other) {
    return other.writes.backlog < 100 && other.reads.scan_percent > 30;
  });
  const auto complaints = [&](Lie lie) {
    return testing::PrintToString(run(shape, 50, lie).tally.examples);
  };
  EXPECT_NE(complaints(Lie::kLosesAnInsert).find("a scan missed an acknowledged"),
            std::string::npos);
  EXPECT_NE(complaints(Lie::kLosesADelete).find("a key that was deleted"), std::string::npos);
}

TEST(RandomWorkloadTest, ShortValuesAreCheckedAndAuditedToo) {
  const uint64_t shape = find_shape(kOverwrite, [](const Shape& other) {
    return other.value_bytes.least > 0 && other.value_bytes.most < kUniqueValueBytes &&
           other.reads.scan_percent < 50 && other.heat.motion == Shape::Motion::kStays;
  });
  EXPECT_GT(run(shape, 30, Lie::kCutsAValue).tally.wrong_answers, 0);
  const Ran stale = run(shape, 200, Lie::kKeepsOldValue);
  EXPECT_EQ(stale.tally.wrong_answers, 0);
  EXPECT_FALSE(stale.audit_holds);
}

TEST(RandomWorkloadTest, FillsGrowAndDrainsShrinkUnlessTheyAreHeldStill) {
  const auto has_small_backlog = [](const Shape& shape) { return shape.writes.backlog < 50; };
  const uint64_t fill = find_shape(kFill, has_small_backlog);
  const uint64_t drain = find_shape(kDrain, has_small_backlog);
  EXPECT_GT(run(fill, 50).keys_left, kKeys + 600);
  EXPECT_LT(run(drain, 50).keys_left, kKeys - 600);
  for (const uint64_t shape : {fill, drain}) {
    EXPECT_NEAR(run(shape, 50, Lie::kNone, true).keys_left, kKeys, 60);
  }
  EXPECT_NEAR(run(find_shape(kQueue, has_small_backlog), 50).keys_left, kKeys, 60);
  EXPECT_EQ(run(find_shape(kRewrite), 50).tally.wrong_answers, 0);
}

TEST(RandomWorkloadTest, AsManyWritesLoseAsTheShapeSays) {
  for (uint64_t number = 0; number < 40; ++number) {
    const Shape shape = draw_shape(number);
    // Contention needs keys that are often written.
    if (shape.writes.percent < 30 || shape.writes.pattern == kToggle) continue;
    const Tally tally = run(number, 40, Lie::kNone, true).tally;
    EXPECT_NEAR(100 - 100.0 * tally.writes_done / tally.writes_answered,
                shape.writes.losing_percent, 8)
        << number;
  }
}

TEST(RandomWorkloadTest, TheBusiestMomentIsAtTheStatedRate) {
  for (uint64_t number = 0; number < 100; ++number) {
    const auto workload = make_workload({.name = "random", .shape = number}, 0);
    double highest = 0;
    for (Duration elapsed = 0s; elapsed < 65s; elapsed += 50ms) {
      highest = std::max(highest, workload->rate_share(elapsed));
    }
    EXPECT_NEAR(highest, 0.999, 0.0011) << number;
  }
}

}  // namespace
}  // namespace roamtree::traffic

// Operations of several steps: the checker against brute force on small histories, and against the
// truth on long ones. Both rest on the plain index below, which shares no logic with the checker.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "base/random.h"
#include "check/checker.h"
#include "check/history_file.h"

namespace roamtree::check {
namespace {

using enum Outcome;
using Held = std::optional<std::string>;

struct Stored {
  std::string value;
  Instant may_end;

  auto operator<=>(const Stored&) const = default;
};
using Index = std::map<std::string, Stored>;

std::string key_name(size_t number) { return fmt::format("k{:05}", number); }

Held held_at(const Index& index, const std::string& key) {
  return index.contains(key) ? Held(index.at(key).value) : Held();
}

// Changes the index only if the step is done. `found` is a get's value, a sum, or what stopped it.
Outcome run_step(const CallStep& step, Instant start, Index& index, Held& found) {
  const Instant end = step.ttl ? start + *step.ttl - 1ms : kNever;
  found = held_at(index, step.key);
  const bool needs_absent = step.kind == CallStep::kInsert || step.kind == CallStep::kExpectAbsent;
  const bool needs_present = step.kind == CallStep::kTouch || step.kind == CallStep::kExpectPresent;
  if (found ? needs_absent : needs_present) return kNo;
  if (step.kind == CallStep::kExpect && found != step.value) return kNo;
  if (step.kind == CallStep::kAdd) {
    if (found && found->starts_with("v")) return kBadInput;
    const int64_t sum = std::stoll(found.value_or("0")) + step.increment.delta;
    if (sum < step.increment.min || sum > step.increment.max) return kNo;
    index[step.key] = {std::to_string(sum), found ? index[step.key].may_end : end};
    found = std::to_string(sum);
    return kDone;
  }
  if (step.kind == CallStep::kInsert || step.kind == CallStep::kPut)
    index[step.key] = {step.value, end};
  if (step.kind == CallStep::kDelete) index.erase(step.key);
  if (step.kind == CallStep::kTouch) index[step.key].may_end = end;
  if (step.kind != CallStep::kGet) found.reset();
  return kDone;
}

// Runs the call's steps and, if all are done, inserts `run`.
void run_steps(Call& call, const std::vector<std::string>& run, Index& index) {
  Index rows;
  for (const CallStep& step : call.steps) {
    if (index.contains(step.key)) rows[step.key] = index[step.key];
  }
  call.result = {};
  call.findings = {};
  for (const CallStep& step : call.steps) {
    Held found;
    const Outcome outcome = run_step(step, call.start, rows, found);
    call.findings.by_step.push_back(found);
    if (outcome == kDone) continue;
    call.result = {outcome, found};
    call.findings = {.failed_step = call.findings.by_step.size()};
    return;
  }
  for (const CallStep& step : call.steps) index.erase(step.key);
  index.merge(rows);
  for (const std::string& key : run) {
    Held found;
    run_step({CallStep::kPut, key, call.value, call.ttl}, call.start, index, found);
    call.result.rows.push_back({key, call.value});
  }
}

// What has been seen of each key: its presence, its absence, or both.
using Seen = std::set<std::pair<std::string, bool>>;

// A claim's run, with the two keys on either side. Those beyond its span are empty.
struct Run {
  std::vector<std::string> keys;
  std::array<std::array<std::string, 2>, 2> sides;

  bool is_free(const Index& index) const {
    return std::ranges::none_of(keys, [&](const std::string& key) { return index.contains(key); });
  }
};

std::vector<Run> runs_of(const Call& claim) {
  std::vector<Run> runs;
  for (const CallSpan& span : claim.spans) {
    std::vector<std::string> keys(2);
    for (size_t i = std::stoul(span.first); i <= std::stoul(span.last); ++i)
      keys.push_back(key_name(i));
    keys.resize(keys.size() + 2);
    for (auto at = keys.begin() + 2;
         keys.end() - at >= static_cast<ptrdiff_t>(claim.run_length) + 2; ++at) {
      const auto end = at + static_cast<ptrdiff_t>(claim.run_length);
      runs.push_back({{at, end}, {{{at[-1], at[-2]}, {end[0], end[1]}}}});
    }
  }
  return runs;
}

bool may_pass(const Call& claim, const Run& run, const auto& was) {
  const auto present = [&](const std::string& key) { return key.empty() || was(key, true); };
  const auto single = [&](const auto& side) {
    return !side[0].empty() && was(side[0], false) && present(side[1]);
  };
  return std::ranges::any_of(run.keys, present) ||
         (claim.leave_no_single && std::ranges::any_of(run.sides, single));
}

// What a correct index does with the call, at one instant.
void execute(Call& call, Index& index) {
  call.result = {};
  call.findings = {};
  const auto first = index.lower_bound(call.scan.from);
  const auto last = index.lower_bound(call.scan.to);
  if (call.kind == Kind::kAtomic) return run_steps(call, {}, index);
  if (call.kind == Kind::kCount) call.findings.count = std::distance(first, last);
  if (call.kind == Kind::kDeleteRange) index.erase(first, last);
  if (call.kind == Kind::kGet)
    call.result = {index.contains(call.key) ? kDone : kNo, held_at(index, call.key)};
  if (call.kind == Kind::kTake) {
    for (auto it = first; it != last && call.result.rows.size() < call.scan.limit;
         it = index.erase(it)) {
      call.result.rows.push_back({it->first, it->second.value});
    }
    if (call.result.rows.empty()) call.result.outcome = kNo;
  }
  if (call.kind != Kind::kClaim) return;
  const auto is = [&](const std::string& key, bool present) {
    return index.contains(key) == present;
  };
  for (const Run& run : runs_of(call)) {
    if (!may_pass(call, run, is)) return run_steps(call, run.keys, index);
  }
  call.result.outcome = kNo;
}

// Tries everything that any call could do, at every millisecond, with no short cut.
class BruteForce {
 public:
  BruteForce(const History& history, size_t keys) : calls_(history.calls), keys_(keys) {}

  bool possible() {
    return search({.now = Instant(), .progress = std::vector<Progress>(calls_.size())});
  }

 private:
  struct Progress {
    bool ran = false;
    std::set<std::string> removed;
    Seen seen;

    auto operator<=>(const Progress&) const = default;
  };
  struct State {
    Instant now;
    Index index;
    std::vector<Progress> progress;

    auto operator<=>(const State&) const = default;
  };

  static bool is_definite(const Call& call) { return call.result.outcome <= kNo; }
  static bool is_open(const Call& call, Instant now) {
    return call.start <= now &&
           (is_definite(call) ? now <= call.end : call.result.outcome == kUnknown);
  }
  std::vector<std::string> keys_in(const Call& call) const {
    std::vector<std::string> keys;
    for (size_t i = 0; i < keys_; ++i) {
      if (call.scan.from <= key_name(i) && key_name(i) < call.scan.to) keys.push_back(key_name(i));
    }
    return keys;
  }

  // The failed step may be any one, so it is tried with those on its own key.
  static bool fails_as_told(const Call& call, Index index) {
    const std::string& key = call.steps[call.findings.failed_step - 1].key;
    Held found;
    for (size_t i = 0; i < call.findings.failed_step; ++i) {
      const Outcome told = i + 1 < call.findings.failed_step ? kDone : kNo;
      if (call.steps[i].key == key && run_step(call.steps[i], call.start, index, found) != told)
        return false;
    }
    return found == call.result.value;
  }

  static bool has_row(const Call& call, const std::string& key, const Held& value = {}) {
    return std::ranges::any_of(call.result.rows, [&](RowView row) {
      return row.key == key && (!value || row.value == *value);
    });
  }

  bool try_removals(const State& state, size_t i) {
    const Call& call = calls_[i];
    return std::ranges::any_of(keys_in(call), [&](const std::string& key) {
      const Held held = held_at(state.index, key);
      const bool takes = is_definite(call) ? has_row(call, key, held)
                                           : state.progress[i].removed.size() < call.scan.limit;
      if (call.kind == Kind::kTake && (!held || !takes)) return false;
      State next = state;
      next.index.erase(key);
      return next.progress[i].removed.insert(key).second && search(next);
    });
  }

  bool try_instant(const State& state, size_t i) {
    const Call& call = calls_[i];
    State next = state;
    if (std::exchange(next.progress[i].ran, true)) return false;
    if (call.findings.failed_step != 0) return fails_as_told(call, state.index) && search(next);
    if (call.kind == Kind::kGet)
      return held_at(state.index, call.key) == call.result.value && search(next);
    if (call.result.outcome == kNo) return search(next);
    return std::ranges::any_of(
        call.kind == Kind::kClaim ? runs_of(call) : std::vector<Run>(1), [&](const Run& run) {
          next.index = state.index;
          Call again = call;
          run_steps(again, run.keys, next.index);
          const bool as_told =
              again.findings == call.findings && again.result.rows == call.result.rows;
          return run.is_free(state.index) && again.result.ok() && (as_told || !is_definite(call)) &&
                 search(next);
        });
  }

  static bool claim_is_justified(const Call& call, const Seen& seen) {
    const auto was = [&](const std::string& key, bool present) {
      return seen.contains({key, present});
    };
    for (const Run& run : runs_of(call)) {
      if (call.result.ok() && run.keys.front() == call.result.rows.front().key) {
        return !call.leave_no_single || std::ranges::all_of(run.sides, [&](const auto& side) {
          return side[0].empty() || was(side[0], true) || was(side[1], false);
        });
      }
      if (!may_pass(call, run, was)) return false;
    }
    return true;
  }

  bool may_end(const Call& call, const Progress& progress) const {
    const std::vector<std::string> keys = keys_in(call);
    const auto seen = [&](bool present) {
      return static_cast<size_t>(std::ranges::count_if(keys, [&](const std::string& key) {
        return progress.seen.contains({key, present});
      }));
    };
    if (call.kind == Kind::kCount)
      return seen(true) >= call.findings.count && seen(false) + call.findings.count >= keys.size();
    if (call.kind == Kind::kDeleteRange) return progress.removed.size() == keys.size();
    if (call.kind == Kind::kTake) {
      return std::ranges::all_of(keys, [&](const std::string& key) {
        if (has_row(call, key)) return progress.removed.contains(key);
        return progress.seen.contains({key, false}) ||
               (call.result.ok() && key > call.result.rows.back().key);
      });
    }
    return progress.ran && (call.kind != Kind::kClaim || call.findings.failed_step != 0 ||
                            claim_is_justified(call, progress.seen));
  }

  void look(State& state) const {
    for (size_t i = 0; i < calls_.size(); ++i) {
      const Call& call = calls_[i];
      if (call.kind < Kind::kClaim || !is_definite(call) || !is_open(call, state.now)) continue;
      for (size_t key = 0; key < keys_; ++key) {
        const Held held = held_at(state.index, key_name(key));
        if (held != call.value) state.progress[i].seen.emplace(key_name(key), held.has_value());
      }
    }
  }

  bool try_next_millisecond(State state) {
    bool more = false;
    for (size_t i = 0; i < calls_.size(); ++i) {
      if (!is_definite(calls_[i])) continue;
      more |= calls_[i].end > state.now;
      if (calls_[i].end != state.now) continue;
      if (!may_end(calls_[i], state.progress[i])) return false;
      state.progress[i] = {};
    }
    state.now += 1ms;
    return !more || search(state);
  }

  bool search(State state) {
    look(state);
    if (!tried_.insert(state).second) return false;
    if (try_next_millisecond(state)) return true;
    for (size_t i = 0; i < calls_.size(); ++i) {
      if (!is_open(calls_[i], state.now) || calls_[i].kind == Kind::kCount) continue;
      if (has_range(calls_[i]) ? try_removals(state, i) : try_instant(state, i)) return true;
    }
    return std::ranges::any_of(state.index, [&](const auto& row) {
      State next = state;
      next.index.erase(row.first);
      return row.second.may_end <= state.now && search(next);
    });
  }

  const std::vector<Call>& calls_;
  const size_t keys_;
  std::set<State> tried_;
};

struct Shape {
  size_t calls;
  size_t keys;
  // Half of all steps go to so many of the keys.
  size_t hot_keys = keys;
  // How many calls' turns a call may reach to either side of its own.
  size_t spread;
  double unknown;
  double holds = 0.2;
  // The shares of lookups, and of each of claim, take, count and delete-range.
  double lookups = 0.3;
  double travelling = 0.08;
  // Zero for a new value in every write.
  size_t values = 0;
  // Those of a call that travels are wrong, since they name all keys.
  bool has_hints = false;
};

// What a correct index could have done.
class TrueHistory {
 public:
  TrueHistory(const Shape& shape, Random& random) : shape_(shape), random_(random) {
    for (size_t turn = 0; turn < shape.calls; ++turn) {
      const Instant now(1ms * (turn + shape.spread));
      const auto row = index_.find(some_key());
      if (row != index_.end() && row->second.may_end <= now) index_.erase(row);
      Call call = some_call();
      call.start = now - 1ms * random.below(shape.spread + 1);
      call.end = now + 1ms * random.below(shape.spread + 1);
      const bool unknown = !is_read(call) && random.chance(shape.unknown);
      if (!unknown || random.chance(0.5)) execute(call, index_);
      if (unknown) {
        if (shape.has_hints) call.effects.emplace(call.result.ok() ? 1 : 0, Effect{{}, now});
        if (random.chance(0.2)) call.end = kNever;
        call.result = {kUnknown};
        call.findings = {};
      }
      history.calls.push_back(std::move(call));
    }
  }

  // Gives the call the result that it would have had in some other state.
  void falsify(Call& call) {
    Index imagined;
    for (size_t key = 0; key < shape_.keys; ++key) {
      const std::string value = is_counter(key_name(key))
                                    ? std::to_string(random_.below(3))
                                    : fmt::format("v{}", random_.below(values_ + 1));
      if (random_.chance(0.5)) imagined[key_name(key)] = {value, kNever};
    }
    execute(call, imagined);
  }

  History history;

 private:
  static bool is_counter(const std::string& key) { return key.back() == '0'; }
  std::string some_key() {
    return key_name(random_.below(random_.chance(0.5) ? shape_.hot_keys : shape_.keys));
  }
  std::string new_value() {
    return fmt::format("v{}", shape_.values == 0 ? values_++ : random_.below(shape_.values));
  }
  std::optional<std::chrono::milliseconds> some_ttl() {
    if (!random_.chance(shape_.holds)) return std::nullopt;
    return 1ms * (1 + random_.below(2 + shape_.keys));
  }

  CallStep some_step(const std::string& key) {
    CallStep step{CallStep::Kind(random_.below(kStepNames.size())), key};
    if (random_.chance(0.4)) step.kind = is_counter(key) ? CallStep::kAdd : CallStep::kPut;
    if (step.kind == CallStep::kAdd && !is_counter(key)) step.kind = CallStep::kPut;
    if (step.has_value())
      step.value = is_counter(key) ? std::to_string(random_.below(3)) : new_value();
    if (step.kind == CallStep::kExpect) step.value = held_at(index_, key).value_or(step.value);
    if (step.kind == CallStep::kAdd) step.increment = {random_.chance(0.7) ? 1 : -2, -3};
    if (step.kind <= CallStep::kTouch && step.kind != CallStep::kDelete) step.ttl = some_ttl();
    return step;
  }

  Call some_call() {
    if (random_.chance(shape_.lookups)) return {.kind = Kind::kGet, .key = some_key()};
    if (!random_.chance(4 * shape_.travelling)) {
      Call batch{.kind = Kind::kAtomic};
      for (size_t steps = 1 + random_.below(3); steps > 0; --steps)
        batch.steps.push_back(some_step(some_key()));
      return batch;
    }
    const size_t first = 1 + random_.below(shape_.keys - 1);
    const size_t last = std::min(first + random_.below(16), shape_.keys - 1);
    const Kind kind{static_cast<int>(Kind::kClaim) + static_cast<int>(random_.below(4))};
    if (kind != Kind::kClaim) {
      return {.kind = kind,
              .scan = {key_name(first - 1), key_name(last + 1),
                       kind == Kind::kTake ? 1 + random_.below(2) : 0}};
    }
    Call claim{.kind = kind,
               .value = fmt::format("v{}", shape_.values + values_++),
               .ttl = some_ttl(),
               .spans = {{"k", key_name(first).substr(1), key_name(last).substr(1)}},
               .run_length = 1 + random_.below(2),
               .leave_no_single = random_.chance(0.3)};
    if (random_.chance(0.4)) claim.steps = {some_step(key_name(0))};
    return claim;
  }

  const Shape shape_;
  Random& random_;
  Index index_;
  size_t values_ = 0;
};

std::string text_of(const History& history) {
  std::ostringstream text;
  write_history(history, text);
  return text.str();
}

TEST(JointSearchTest, AgreesWithBruteForce) {
  Random random(1);
  int violated = 0;
  constexpr int kRounds = 4'000;
  for (int round = 0; round < kRounds; ++round) {
    const Shape shape{.calls = 3 + random.below(7),
                      .keys = 2 + random.below(4),
                      .spread = random.below(3),
                      .unknown = 0.5 * random.fraction(),
                      .travelling = 0.15 * random.fraction(),
                      .values = random.chance(0.3) ? 2U : 0U};
    TrueHistory truth(shape, random);
    ASSERT_TRUE(check_history(truth.history).ok()) << text_of(truth.history);
    for (Call& call : truth.history.calls) {
      if (call.result.outcome != kUnknown && random.chance(0.2)) truth.falsify(call);
    }
    const bool expected = BruteForce(truth.history, shape.keys).possible();
    // By way of the file, so that the format is seen to lose nothing.
    std::istringstream file(text_of(truth.history));
    History read;
    ASSERT_EQ(read_history(file, read), std::nullopt);
    const Verdict verdict = check_history(read);
    ASSERT_EQ(verdict.ok(), expected) << file.str();
    ASSERT_TRUE(verdict.ok() || verdict.violations[0].rule != Rule::kUndecided) << file.str();
    violated += expected ? 0 : 1;
  }
  EXPECT_GT(violated, kRounds / 5);
  EXPECT_LT(violated, kRounds * 4 / 5);
}

TEST(JointSearchTest, NoHintChangesAVerdict) {
  Random random(3);
  for (int round = 0; round < 500; ++round) {
    const Shape shape{.calls = 3 + random.below(7),
                      .keys = 2 + random.below(4),
                      .spread = random.below(3),
                      .unknown = 0.5,
                      .has_hints = true};
    TrueHistory truth(shape, random);
    for (Call& call : truth.history.calls) {
      if (call.result.outcome != kUnknown && random.chance(0.2)) truth.falsify(call);
      if (random.chance(0.3))
        call.effects.emplace(random.below(2), Effect{{}, Instant(1ms * random.below(12))});
    }
    ASSERT_EQ(check_history(truth.history).ok(), BruteForce(truth.history, shape.keys).possible())
        << text_of(truth.history);
  }
}

// A client whose timeout is shorter than a round trip learns the outcome of few of its writes. To
// tell from some counters which of its batches ran is a problem of subset sums.
TEST(JointSearchTest, HintsDecideWhichUnknownBatchesRan) {
  constexpr size_t kCounters = 8;
  Random random(4);
  History history;
  Index index;
  for (int turn = 1; turn <= 400; ++turn) {
    const bool reads = turn % 40 == 0;
    Call call{
        .kind = Kind::kAtomic, .start = Instant(10ms * turn), .end = Instant(10ms * turn + 2ms)};
    for (size_t key = 0; key < kCounters; ++key) {
      const Increment increment{1 + static_cast<int64_t>(random.below(100))};
      if (reads) {
        call.steps.push_back({CallStep::kGet, key_name(key)});
      } else if (call.steps.empty() || random.chance(0.5)) {
        call.steps.push_back(
            {.kind = CallStep::kAdd, .key = key_name(key), .increment = increment});
      }
    }
    const bool runs = reads || random.chance(0.5);
    if (runs) execute(call, index);
    if (!reads) {
      call.result = {kUnknown};
      call.findings = {};
      call.effects.emplace(runs ? 1 : 0, Effect{{}, call.end});
    }
    history.calls.push_back(std::move(call));
  }
  const Verdict verdict = check_history(history, {.steps_per_key = 20'000});
  ASSERT_TRUE(verdict.ok()) << describe(verdict.violations.front(), history);
}

// Each hold ended just before its key was written again, which only the end of a long scan shows.
// An old take of unknown outcome can explain any five of the keys instead, but not all of them.
TEST(JointSearchTest, AnOldUnknownTakeDoesNotHideThatHoldsEnded) {
  constexpr size_t kHolds = 40;
  History history;
  const auto add = [&](Duration start, Duration length, Call call) {
    call.start = Instant(start);
    call.end = call.start + length;
    history.calls.push_back(std::move(call));
  };
  for (size_t key = 1; key <= kHolds; ++key) {
    add(1s + 1ms * key, 1us,
        {.kind = Kind::kPut, .key = key_name(key), .value = "held", .ttl = 1s, .result = {}});
    add(4s + 1ms * key, 1us,
        {.kind = Kind::kPut, .key = key_name(key), .value = "sold", .result = {}});
  }
  add(0s, 1us, {.kind = Kind::kTake, .scan = {.limit = 5}});
  add(3s, 2s, {.kind = Kind::kScan, .result = {}});

  const CheckSettings settings{.steps_per_key = 20'000};
  const Verdict verdict = check_history(history, settings);
  ASSERT_TRUE(verdict.ok()) << describe(verdict.violations.front(), history);

  // The take cannot explain six holds that were gone before their time.
  for (size_t hold = 0; hold < 6; ++hold) history.calls[2 * hold].ttl = 10s;
  const Verdict early = check_history(history, settings);
  ASSERT_EQ(early.violations.size(), 1);
  EXPECT_NE(early.violations[0].rule, Rule::kUndecided);
}

class LongJointHistoryTest : public testing::TestWithParam<Shape> {};

// The limit on steps makes this a test of speed that no slow machine can fail.
TEST_P(LongJointHistoryTest, PassesQuicklyUntilOneBatchIsTorn) {
  Random random(2);
  History history = TrueHistory(GetParam(), random).history;
  const CheckSettings settings{.steps_per_key = 1'000'000};
  const Verdict verdict = check_history(history, settings);
  ASSERT_TRUE(verdict.ok()) << describe(verdict.violations.front(), history);

  // Each key by itself is linearizable, since the write and the read overlap.
  const Instant middle(1ms * (GetParam().calls / 2));
  const auto add = [&](Call call) {
    call.start = middle + 1us;
    call.end = middle + 2us;
    history.calls.push_back(std::move(call));
  };
  const std::string one = key_name(1);
  const std::string two = key_name(2);
  add({.kind = Kind::kAtomic,
       .steps = {{CallStep::kPut, one, "old"}, {CallStep::kPut, two, "old"}},
       .result = {},
       .findings = {{{}, {}}}});
  add({.kind = Kind::kAtomic,
       .steps = {{CallStep::kPut, one, "new"}, {CallStep::kPut, two, "new"}},
       .result = {},
       .findings = {{{}, {}}}});
  add({.kind = Kind::kAtomic,
       .steps = {{CallStep::kGet, one}, {CallStep::kGet, two}},
       .result = {},
       .findings = {{"new", "old"}}});
  const Verdict torn = check_history(history, settings);
  ASSERT_EQ(torn.violations.size(), 1);
  EXPECT_NE(torn.violations[0].rule, Rule::kUndecided);
  EXPECT_LE(torn.violations[0].calls.size(), 12) << describe(torn.violations[0], history);
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, LongJointHistoryTest,
    testing::Values(
        Shape{.calls = 10'000, .keys = 200, .hot_keys = 8, .spread = 10, .unknown = 0.02},
        Shape{.calls = 5'000, .keys = 200, .hot_keys = 8, .spread = 10, .unknown = 0.1},
        Shape{.calls = 5'000, .keys = 10, .spread = 5, .unknown = 0.02},
        Shape{.calls = 10'000, .keys = 10, .spread = 10, .unknown = 0},
        Shape{
            .calls = 100'000, .keys = 20'000, .spread = 300, .unknown = 0.01, .travelling = 0.01}));

}  // namespace
}  // namespace roamtree::check

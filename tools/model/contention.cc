#include "model/contention.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <string_view>

#include "base/check.h"
#include "model/contention_state.h"

namespace roamtree::model::contention {
namespace {

struct Step {
  // With places for the two subjects.
  std::string_view text;
  int first = 0;
  int second = 0;
  // The protocol makes this step by itself, in the end.
  bool is_progress = true;
};
using Visit = absl::FunctionRef<void(const Step&, const State&)>;

constexpr uint8_t only(int member) { return static_cast<uint8_t>(1U << unsigned(member)); }
constexpr bool has(unsigned set, int member) { return (set & only(member)) != 0; }

bool is_tried(const Need& need) {
  return need.status == Need::kFetched && need.intent.kind == Ask::kTry;
}

void enqueue(Key& key, const Ask& ask) {
  auto* const place = std::ranges::find(key.queue, Ask{});
  RT_CHECK(place != key.queue.end());
  *place = ask;
}

void leave_queue(Key& key, auto is_leaving) {
  std::ranges::fill(std::ranges::remove_if(key.queue, is_leaving), Ask{});
}

// The steps that can follow one state.
class Steps {
 public:
  Steps(const State& state, const Scope& scope, Flaw flaw, Visit visit)
      : state_(state), scope_(scope), flaw_(flaw), visit_(visit) {}

  void visit_all() const;

 private:
  bool admits(int key, Ask::Kind kind) const;
  bool is_awaited(int key, const Ask& ask) const;
  void answer(State& next, int key, const Ask& ask, bool is_granted) const;
  void lose_queue(State& next, int key) const;
  static void end(State& next, int number);

  void begin(uint8_t members) const;
  void arrive(int key, const Ask& ask) const;
  void serve_queue(int key) const;
  void take_answer(int number, int key) const;
  void wait_for_next_key(int number) const;
  void revoke(int key) const;
  void run_member(State& next, Attempt& attempt, int member) const;
  void decide(int number) const;
  void resolve(int key) const;
  void move(int key) const;
  void fail_over(int group) const;

  const State& state_;
  const Scope& scope_;
  const Flaw flaw_;
  const Visit visit_;
};

bool Steps::admits(int key, Ask::Kind kind) const {
  const auto holds = [&](const Attempt& other) {
    return other.needs.at(key).status == Need::kHeld;
  };
  return !state_.keys.at(key).pin && (kind == Ask::kHold || flaw_ == Flaw::kHoldsAdmitPins ||
                                      std::ranges::none_of(state_.attempts, holds));
}

bool Steps::is_awaited(int key, const Ask& ask) const {
  const Need& need = state_.attempts.at(ask.attempt).needs.at(key);
  return need.status == Need::kAwaited && need.asks == ask.number;
}

// Of two answers to one ask, the attempt takes the first.
void Steps::answer(State& next, int key, const Ask& ask, bool is_granted) const {
  if (is_granted) next.keys.at(key).pin = ask;
  Need& need = next.attempts.at(ask.attempt).needs.at(key);
  if (!is_awaited(key, ask) || std::exchange(need.is_answered, true) || !is_granted) return;
  need.intent = ask;
  need.value = state_.keys.at(key).row;
}

// The key has a new home, which knows of no waiter and no hold. Waiters ask it again.
void Steps::lose_queue(State& next, int key) const {
  for (const Ask& ask : std::exchange(next.keys.at(key).queue, {})) {
    Need& need = next.attempts.at(ask.attempt).needs.at(key);
    if (!ask || need.status != Need::kAwaited || need.asks != ask.number) continue;
    if (ask.kind == Ask::kHold) {
      need.status = Need::kLacking;
    } else if (flaw_ != Flaw::kLostQueuesAreNotRejoined) {
      need.on_its_way = ask;
    }
  }
  for (Attempt& attempt : next.attempts) {
    Need& need = attempt.needs.at(key);
    if (need.status == Need::kHeld) need.status = Need::kLacking;
  }
}

// Without a decision. Its members go to later attempts, and its messages are still on their way.
void Steps::end(State& next, int number) {
  Attempt& attempt = next.attempts.at(number);
  next.unattempted |= attempt.members;
  attempt = {.phase = Attempt::kOver, .needs = attempt.needs};
  for (int key = 0; key < kKeys; key++) {
    attempt.needs.at(key) = {.on_its_way = attempt.needs.at(key).on_its_way};
    leave_queue(next.keys.at(key),
                [&](const Ask& ask) { return ask.attempt == number && ask.kind == Ask::kHold; });
  }
}

void Steps::begin(uint8_t members) const {
  State next = state_;
  auto* const attempt = std::ranges::find(next.attempts, Attempt::kNotBegun, &Attempt::phase);
  if (attempt == next.attempts.end()) return;
  const auto number = static_cast<uint8_t>(attempt - next.attempts.begin());
  const uint8_t anchor = scope_.requests.at(std::countr_zero(members)).deciding_key;
  *attempt = {Attempt::kOpen, members, anchor, next.keys.at(anchor).owner,
              next.keys.at(anchor).epoch};
  uint8_t keys = 0;
  for (int member = 0; member < kRequests; member++) {
    if (!has(members, member)) continue;
    const Request& request = scope_.requests.at(member);
    if (next.keys.at(request.deciding_key).owner != attempt->group) return;
    keys |= request.keys;
  }
  for (int key = 0; key < kKeys; key++) {
    if (!has(keys, key)) continue;
    Need& need = attempt->needs.at(key);
    if (next.keys.at(key).owner == attempt->group) {
      need.status = Need::kLacking;
    } else {
      need = {Need::kAwaited, 1, {number, 1, Ask::kTry}};
    }
  }
  next.unattempted &= ~members;
  visit_({"attempt {} begins, for requests {:03b}", number, members, false}, next);
}

void Steps::arrive(int key, const Ask& ask) const {
  if (!ask) return;
  State next = state_;
  Key& here = next.keys.at(key);
  Ask& sent = next.attempts.at(ask.attempt).needs.at(key).on_its_way;
  (&ask == &state_.keys.at(key).duplicate_on_its_way ? here.duplicate_on_its_way : sent) = {};
  if (ask.kind == Ask::kWait) {
    enqueue(here, ask);
  } else {
    answer(next, key, ask, admits(key, ask.kind) && !here.queue[0]);
  }
  visit_({"attempt {} asks for key {}", ask.attempt, key}, next);
  if (next.budget.duplicates-- == 0) return;
  here.duplicate_on_its_way = ask;
  here.duplicate_on_its_way.is_duplicate = true;
  visit_({"attempt {} asks for key {}, and its message is duplicated", ask.attempt, key}, next);
}

void Steps::serve_queue(int key) const {
  const Ask first = state_.keys.at(key).queue[0];
  if (!first || !admits(key, first.kind)) return;
  State next = state_;
  leave_queue(next.keys.at(key), [&](const Ask& ask) { return ask == first; });
  if (first.kind == Ask::kHold) {
    next.attempts.at(first.attempt).needs.at(key).status = Need::kHeld;
  } else {
    answer(next, key, first, /*is_granted=*/true);
  }
  visit_({"it is the turn of attempt {} at key {}", first.attempt, key}, next);
}

void Steps::take_answer(int number, int key) const {
  State next = state_;
  Need& need = next.attempts.at(number).needs.at(key);
  if (!std::exchange(need.is_answered, false)) return;
  need.status = need.intent ? Need::kFetched : Need::kLacking;
  visit_(
      {need.intent ? "attempt {} has fetched key {}" : "attempt {} finds key {} busy", number, key},
      next);
}

// The aborts of the intents that it lets go are left out: they may be lost, and a sweep does the
// same.
void Steps::wait_for_next_key(int number) const {
  State next = state_;
  Attempt& attempt = next.attempts.at(number);
  auto* const lacking = std::ranges::find(attempt.needs, Need::kLacking, &Need::status);
  if (lacking == attempt.needs.end() ||
      std::ranges::count(attempt.needs, Need::kAwaited, &Need::status) > 0) {
    return;
  }
  const auto key = static_cast<int>(lacking - attempt.needs.begin());
  for (int later = key + 1; later < kKeys && flaw_ != Flaw::kKeepLaterKeys; later++) {
    Need& need = attempt.needs.at(later);
    if (need.status == Need::kUnneeded || is_tried(need)) continue;
    need = {Need::kLacking, need.asks, need.on_its_way};
  }
  lacking->status = Need::kAwaited;
  Ask ask{static_cast<uint8_t>(number), ++lacking->asks, Ask::kWait};
  if (next.keys.at(key).owner == attempt.group) {
    ask.kind = Ask::kHold;
    enqueue(next.keys.at(key), ask);
  } else {
    lacking->on_its_way = ask;
  }
  visit_({"attempt {} waits for key {}", number, key}, next);
}

void Steps::revoke(int key) const {
  const Ask& pin = state_.keys.at(key).pin;
  if (!pin || !state_.keys.at(key).queue[0] || flaw_ == Flaw::kTriedPinsAreNeverGivenUp) return;
  State next = state_;
  Attempt& attempt = next.attempts.at(pin.attempt);
  const auto is_waiting = [](const Need& need) {
    return need.status == Need::kAwaited && !need.is_answered;
  };
  if (attempt.phase != Attempt::kOpen || !is_tried(attempt.needs.at(key)) ||
      std::ranges::none_of(attempt.needs, is_waiting)) {
    return;
  }
  for (int each = 0; each < kKeys; each++) {
    Need& need = attempt.needs.at(each);
    if (need.status != Need::kUnneeded) need = {Need::kLacking, need.asks};
    leave_queue(next.keys.at(each), [&](const Ask& ask) { return ask.attempt == pin.attempt; });
  }
  visit_({"attempt {} gives up its keys for a rival at key {}", pin.attempt, key}, next);
}

void Steps::run_member(State& next, Attempt& attempt, int member) const {
  const Request& request = scope_.requests.at(member);
  const bool has_moved = next.keys.at(request.deciding_key).owner != attempt.group;
  if (has_moved && flaw_ != Flaw::kDecideMovedMembers) {
    next.unattempted |= only(member);
    return;
  }
  const bool is_first = member == std::countr_zero(attempt.members);
  if (!has_moved && (is_first || flaw_ != Flaw::kOnlyTheAnchorHasARecord)) {
    if (has(next.retry_records, member)) return;
    next.retry_records |= only(member);
  }
  if (has(next.decided, member)) next.wrong = State::kTwice;
  next.decided |= only(member);

  const auto value_of = [&](int key) -> uint8_t& {
    Need& need = attempt.needs.at(key);
    return need.status == Need::kFetched ? need.value : next.keys.at(key).row;
  };
  const bool passes = value_of(request.limited_key) < request.limit;
  for (int key = 0; key < kKeys; key++) {
    if (!has(request.keys, key)) continue;
    if (value_of(key) != next.keys.at(key).truth) next.wrong = State::kStaleRead;
    if (!passes) continue;
    value_of(key)++;
    next.keys.at(key).truth++;
  }
}

void Steps::decide(int number) const {
  const Attempt& before = state_.attempts.at(number);
  if (before.phase != Attempt::kOpen) return;
  for (int key = 0; key < kKeys; key++) {
    const Need::Status status = before.needs.at(key).status;
    if (status == Need::kLacking || status == Need::kAwaited) return;
    // The group checks this itself, so a hold decides only when an entry is logged.
    if (status == Need::kHeld && state_.keys.at(key).pin) return;
  }
  State next = state_;
  if (state_.keys.at(before.anchor).epoch != before.epoch && flaw_ != Flaw::kIgnoreEpochs) {
    end(next, number);
    return visit_({"attempt {} ends, since key {} has moved", number, before.anchor}, next);
  }
  Attempt decided = before;
  std::array<Need, kKeys> last = before.needs;
  for (int member = 0; member < kRequests; member++) {
    if (!has(before.members, member)) continue;
    if (flaw_ == Flaw::kMembersSeeFetchedValues) decided = before;
    run_member(next, decided, member);
    last = decided.needs;
  }
  next.attempts.at(number).members = 0;
  end(next, number);
  for (int key = 0; key < kKeys; key++) {
    Need& record = next.attempts.at(number).needs.at(key);
    record.intent = last.at(key).intent;
    record.value = last.at(key).value;
  }
  visit_({"attempt {} decides requests {:03b}", number, before.members}, next);
}

// By a resolution, or by a sweep that has asked the anchor's present home.
void Steps::resolve(int key) const {
  const Ask& pin = state_.keys.at(key).pin;
  if (!pin) return;
  const Attempt& attempt = state_.attempts.at(pin.attempt);
  const Need& need = attempt.needs.at(key);
  if (attempt.phase == Attempt::kOpen && state_.keys.at(attempt.anchor).owner == attempt.group) {
    const bool is_listed = need.status == Need::kFetched && need.intent == pin;
    if (is_listed || flaw_ == Flaw::kOpenAttemptsKeepEveryIntent) return;
    if (is_awaited(key, pin) && flaw_ != Flaw::kAbortUnansweredIntents) return;
  }
  State next = state_;
  next.keys.at(key).pin = {};
  if (attempt.phase != Attempt::kOver || need.intent != pin) {
    return visit_({"the intent of attempt {} on key {} is aborted", pin.attempt, key}, next);
  }
  next.keys.at(key).row = need.value;
  next.attempts.at(pin.attempt).needs.at(key) = {.on_its_way = need.on_its_way};
  visit_({"the intent of attempt {} on key {} is committed", pin.attempt, key}, next);
}

void Steps::move(int key) const {
  for (uint8_t target = 0; target < scope_.groups && state_.budget.moves > 0; target++) {
    if (target == state_.keys.at(key).owner) continue;
    State next = state_;
    next.budget.moves--;
    next.keys.at(key).owner = target;
    next.keys.at(key).epoch++;
    lose_queue(next, key);
    visit_({"key {} moves to group {}", key, target, false}, next);
  }
}

void Steps::fail_over(int group) const {
  State next = state_;
  if (next.budget.failovers-- == 0) return;
  for (int number = 0; number < kAttempts; number++) {
    const Attempt& attempt = state_.attempts.at(number);
    if (attempt.phase == Attempt::kOpen && attempt.group == group) end(next, number);
  }
  for (int key = 0; key < kKeys; key++) {
    if (state_.keys.at(key).owner == group) lose_queue(next, key);
  }
  visit_({"group {} gets a new home", group, 0, false}, next);
}

void Steps::visit_all() const {
  for (uint8_t members = 1; members < only(kRequests); members++) {
    if ((members & ~state_.unattempted) == 0) begin(members);
  }
  for (int number = 0; number < kAttempts; number++) {
    if (state_.attempts.at(number).phase == Attempt::kNotBegun) break;
    for (int key = 0; key < kKeys; key++) {
      arrive(key, state_.attempts.at(number).needs.at(key).on_its_way);
      take_answer(number, key);
    }
    wait_for_next_key(number);
    decide(number);
  }
  for (int key = 0; key < kKeys; key++) {
    arrive(key, state_.keys.at(key).duplicate_on_its_way);
    serve_queue(key);
    revoke(key);
    resolve(key);
    move(key);
  }
  for (int group = 0; group < scope_.groups; group++) fail_over(group);
  for (int request = 0; request < kRequests && state_.budget.repeats > 0; request++) {
    if (has(state_.unattempted, request) || scope_.requests.at(request).keys == 0) continue;
    State next = state_;
    next.budget.repeats--;
    next.unattempted |= only(request);
    visit_({"request {} is sent again", request, 0, false}, next);
  }
}

std::string find_violation(const State& state, const Scope& scope, Flaw flaw) {
  if (state.wrong == State::kStaleRead) return "A request found a stale value.";
  if (state.wrong == State::kTwice) return "A request was decided twice.";
  bool is_left_over = std::ranges::count(state.attempts, Attempt::kOpen, &Attempt::phase) > 0;
  for (int key = 0; key < kKeys; key++) {
    const Key& here = state.keys.at(key);
    if (!here.pin && here.row != here.truth) {
      return fmt::format("A read of key {} finds a stale value.", key);
    }
    is_left_over |= static_cast<bool>(here.pin);
    for (const Attempt& attempt : state.attempts) {
      if (attempt.needs.at(key).asks > 3 + scope.budget.moves - state.budget.moves) {
        return fmt::format("An attempt has asked for key {} too often.", key);
      }
    }
  }
  bool can_progress = false;
  const auto note = [&](const Step& step, const State&) { can_progress |= step.is_progress; };
  if (is_left_over) Steps(state, scope, flaw, note).visit_all();
  return is_left_over && !can_progress ? "An attempt or a pin stays for ever." : "";
}

}  // namespace

Findings search(const Scope& scope, Flaw flaw) {
  State initial{.budget = scope.budget};
  for (int key = 0; key < kKeys; key++) initial.keys.at(key).owner = scope.owners.at(key);
  for (int request = 0; request < kRequests; request++) {
    if (scope.requests.at(request).keys != 0) initial.unattempted |= only(request);
  }
  return explore(
      initial,
      [&](const State& state, const auto& visit) { Steps(state, scope, flaw, visit).visit_all(); },
      [&](const State& state) { return find_violation(state, scope, flaw); },
      [](const Step& step, const State& /*next*/) {
        return fmt::format(fmt::runtime(step.text), step.first, step.second) + "\n";
      });
}

}  // namespace roamtree::model::contention

#include "model/batches.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <string_view>

#include "model/batches_state.h"

namespace roamtree::model::batches {
namespace {

struct Step {
  // With a place for `subject`.
  std::string_view text;
  int subject = 0;
  // The protocol makes this step by itself, in the end.
  bool is_progress = true;
};
using Visit = absl::FunctionRef<void(const Step&, const State&)>;

enum class Passage { kGo, kWait, kGiveWay };
constexpr int kParts = 1 << kKeys;

int first_of(Keys keys) { return std::countr_zero(keys); }

// The steps that can follow one state.
class Steps {
 public:
  Steps(const State& state, const Scope& scope, Flaw flaw, Visit visit)
      : state_(state), scope_(scope), flaw_(flaw), visit_(visit) {}

  void visit_all() const;
  bool is_pinned(int key, bool exclusively) const;

 private:
  const Request& request_of(const Attempt& attempt) const {
    return scope_.requests.at(attempt.request);
  }
  Keys served_by(int group) const;
  bool is_served(int key) const { return !state_.keys.at(key).is_sealed; }
  Passage admit(int number, Keys keys, bool holds_pins) const;
  Keys local_keys_of(const Attempt& attempt) const;
  bool is_in_commit(const Attempt& attempt, const Intent& intent) const;
  void send_parts(Attempt& attempt, Keys keys) const;
  static void end(Attempt& attempt);
  void write(State& next, int key, uint8_t truth) const;

  void begin(int request) const;
  void prepare(int group, int number, Keys part) const;
  void take_answer(int number, int index) const;
  void log_decision(int number) const;
  void apply_decision(int group, int number) const;
  void time_out(int number) const;
  Keys resolve(int group, State& next, int number, int index, Keys keys, bool commits) const;
  void deliver_resolutions(int group, int number, int index) const;
  void resolve_commit(int group, int number) const;
  void sweep(int number, int index) const;
  void visit_claim(int group, int key) const;
  void change_key(int key) const;
  void fail(int group) const;

  const State& state_;
  const Scope& scope_;
  const Flaw flaw_;
  const Visit visit_;
};

Keys Steps::served_by(int group) const {
  Keys keys = 0;
  for (int key = 0; key < kKeys; key++) {
    if (is_served(key) && state_.keys.at(key).owner == group) keys |= only(key);
  }
  return keys;
}

bool Steps::is_pinned(int key, bool exclusively) const {
  return std::ranges::any_of(state_.attempts, [&](const Attempt& attempt) {
    return (!exclusively || has(request_of(attempt).writes, key)) &&
           std::ranges::any_of(attempt.intents,
                               [&](const Intent& intent) { return has(intent.pinned, key); });
  });
}

// Wait-die, with the attempts in order of age. One may meet an intent that a duplicate of its own
// has made. The servers then wait until the part times out, which ends the attempt just the same.
Passage Steps::admit(int number, Keys keys, bool holds_pins) const {
  const Attempt& attempt = state_.attempts.at(number);
  Passage passage = Passage::kGo;
  for (const Attempt& other : state_.attempts) {
    const Keys contested = keys & (request_of(attempt).writes | request_of(other).writes);
    for (const Intent& intent : other.intents) {
      if ((intent.pinned & contested) == 0) continue;
      const bool gives_way = holds_pins && &other <= &attempt && flaw_ != Flaw::kNeverGiveWay;
      passage = std::max(passage, gives_way ? Passage::kGiveWay : Passage::kWait);
    }
  }
  return passage;
}

Keys Steps::local_keys_of(const Attempt& attempt) const {
  Keys keys = request_of(attempt).writes | request_of(attempt).reads;
  for (const Intent& intent : attempt.intents) {
    if (intent.is_listed) keys &= ~intent.taken;
  }
  return keys;
}

// An intent that only reads is left out, since for it to abort is the same as to commit.
bool Steps::is_in_commit(const Attempt& attempt, const Intent& intent) const {
  return attempt.has_commit_record && (intent.taken & request_of(attempt).writes) != 0 &&
         (intent.is_listed || flaw_ == Flaw::kNameIntentsByAttempt);
}

// The keys are divided by their present owners, which may have changed when a part arrives.
void Steps::send_parts(Attempt& attempt, Keys keys) const {
  while (keys != 0) {
    Keys part = 0;
    for (int key = 0; key < kKeys; key++) {
      if (has(keys, key) && state_.keys.at(key).owner == state_.keys.at(first_of(keys)).owner)
        part |= only(key);
    }
    keys &= ~part;
    attempt.has_several_parts |= attempt.awaited != 0 || attempt.intents[0].is_made;
    attempt.on_their_way |= only(part);
    attempt.awaited |= only(part);
  }
}

// The aborts that a home sends at once are left out: they may be lost, and a sweep sends the same.
void Steps::end(Attempt& attempt) {
  attempt.phase = Attempt::kOver;
  attempt.group = attempt.epoch = attempt.awaited = 0;
  attempt.is_orphan = false;
  for (Intent& intent : attempt.intents) {
    intent.is_answer_on_its_way = false;
    intent.is_listed &= attempt.has_commit_record;
    intent.asked = 0;
  }
}

void Steps::write(State& next, int key, uint8_t truth) const {
  next.keys.at(key).truth = truth;
  next.keys.at(key).was_present |= state_.has_claim_begun && truth != 0;
}

void Steps::begin(int request) const {
  const Request& asked = scope_.requests.at(request);
  if (state_.attempts_left.at(request) == 0 || !is_served(asked.deciding_key)) return;
  State next = state_;
  const int number =
      request * kAttempts / kRequests + asked.attempts - next.attempts_left.at(request)--;
  const Key& deciding = state_.keys.at(asked.deciding_key);
  Attempt& attempt = next.attempts.at(number);
  attempt = {Attempt::kOpen, static_cast<uint8_t>(request), deciding.owner, deciding.epoch};
  send_parts(attempt, (asked.writes | asked.reads) & ~served_by(deciding.owner));
  visit_({"attempt {} begins", number, false}, next);
}

void Steps::prepare(int group, int number, Keys part) const {
  const Attempt& attempt = state_.attempts.at(number);
  const Keys taken = part & served_by(group);
  if (!has(attempt.on_their_way, part) || !has(taken, first_of(part))) return;
  const Passage passage = admit(number, taken, attempt.has_several_parts);
  if (passage == Passage::kWait) return;
  State next = state_;
  Attempt& changed = next.attempts.at(number);
  changed.on_their_way &= ~only(part);
  if (passage == Passage::kGiveWay) {
    if (has(attempt.awaited, part)) end(changed);
    return visit_({"a part of attempt {} gives way", number}, next);
  }
  auto* const intent = std::ranges::find(changed.intents, false, &Intent::is_made);
  if (intent == changed.intents.end())
    return visit_({"a part of attempt {} is lost", number}, next);
  const bool is_awaited = has(attempt.awaited, part);
  const Keys pinned = flaw_ == Flaw::kNoSharedPins ? taken & request_of(attempt).writes : taken;
  *intent = {true, is_awaited ? part : Keys{0}, taken, pinned, {}, is_awaited};
  for (int key = 0; key < kKeys; key++)
    intent->found.at(key) = has(taken, key) ? state_.keys.at(key).row : 0;
  visit_({"attempt {} gets an intent", number}, next);
  if (state_.budget.duplicates == 0) return;
  next.budget.duplicates--;
  changed.on_their_way |= only(part);
  visit_({"attempt {} gets an intent, and its message is duplicated", number}, next);
}

void Steps::take_answer(int number, int index) const {
  State next = state_;
  Attempt& attempt = next.attempts.at(number);
  Intent& intent = attempt.intents.at(index);
  if (!std::exchange(intent.is_answer_on_its_way, false)) return;
  const Keys part = std::exchange(intent.asked, 0);
  if (has(attempt.awaited, part)) {
    attempt.awaited &= ~only(part);
    intent.is_listed = true;
    send_parts(attempt, part & ~intent.taken);
  }
  visit_({"attempt {} hears of an intent", number}, next);
}

void Steps::log_decision(int number) const {
  State next = state_;
  Attempt& attempt = next.attempts.at(number);
  if (attempt.phase != Attempt::kOpen || attempt.awaited != 0) return;
  const Passage passage = admit(number, local_keys_of(attempt) & served_by(attempt.group), true);
  if (passage == Passage::kWait) return;
  if (passage == Passage::kGiveWay) {
    end(attempt);
    return visit_({"attempt {} gives way", number}, next);
  }
  attempt.phase = Attempt::kLogged;
  visit_({"the decision of attempt {} is logged", number}, next);
}

void Steps::apply_decision(int group, int number) const {
  const Attempt& attempt = state_.attempts.at(number);
  if (attempt.phase != Attempt::kLogged || attempt.group != group) return;
  State next = state_;
  Attempt& changed = next.attempts.at(number);
  if (attempt.is_orphan) {
    State dropped = state_;
    end(dropped.attempts.at(number));
    visit_({"the decision of attempt {} is overwritten", number}, dropped);
  }
  const Request& request = request_of(attempt);
  const Keys local = local_keys_of(attempt);
  const bool has_moved =
      ((local | only(request.deciding_key)) & ~served_by(group)) != 0 ||
      (state_.keys.at(request.deciding_key).epoch != attempt.epoch && flaw_ != Flaw::kIgnoreEpochs);
  if (has_moved || state_.has_retry_record.at(attempt.request) ||
      admit(number, local, false) != Passage::kGo) {
    end(changed);
    return visit_({"the decision of attempt {} is applied, to no effect", number}, next);
  }
  for (int key = 0; key < kKeys; key++) {
    const Key& before = state_.keys.at(key);
    for (const Intent& intent : attempt.intents) {
      if (intent.is_listed && has(intent.taken, key) && intent.found.at(key) != before.truth)
        next.wrong = State::kStaleRead;
    }
    if (!has(request.writes, key)) continue;
    write(next, key, before.truth + 1);
    if (has(local, key)) next.keys.at(key).row++;
  }
  if (std::exchange(next.has_committed.at(attempt.request), true)) next.wrong = State::kTwice;
  if (attempt.was_refused) next.wrong = State::kRefusedButCommitted;
  next.has_retry_record.at(attempt.request) = true;
  changed.has_commit_record = (request.writes & ~local) != 0;
  for (const Intent& intent : changed.intents) {
    if (intent.is_listed && is_in_commit(changed, intent)) changed.unresolved |= intent.taken;
  }
  end(changed);
  visit_({"attempt {} commits", number}, next);
}

void Steps::time_out(int number) const {
  State next = state_;
  Attempt& attempt = next.attempts.at(number);
  if (next.budget.timeouts-- == 0) return;
  if (attempt.phase == Attempt::kOpen) {
    end(attempt);
  } else if (attempt.phase == Attempt::kLogged && flaw_ == Flaw::kRefuseLoggedAttempts) {
    attempt.was_refused = true;
  } else {
    return;
  }
  visit_({"attempt {} is refused for taking too long", number, false}, next);
}

// Ends the intent on those of the keys that the group serves, and returns the rest.
Keys Steps::resolve(int group, State& next, int number, int index, Keys keys, bool commits) const {
  Attempt& attempt = next.attempts.at(number);
  Intent& intent = attempt.intents.at(index);
  for (int key = 0; key < kKeys; key++) {
    if (!has(keys & served_by(group) & intent.pinned, key)) continue;
    if (commits && has(request_of(attempt).writes, key))
      next.keys.at(key).row = intent.found.at(key) + 1;
    intent.pinned &= ~only(key);
    if (attempt.phase == Attempt::kOver) intent.found.at(key) = 0;
  }
  return flaw_ == Flaw::kResolveOnlyTheFirstKeysGroup ? 0 : keys & ~served_by(group);
}

void Steps::deliver_resolutions(int group, int number, int index) const {
  for (Keys Intent::*const kind : {&Intent::to_commit, &Intent::to_abort}) {
    const Keys keys = state_.attempts.at(number).intents.at(index).*kind;
    if (keys == 0 || !has(served_by(group), first_of(keys))) continue;
    State next = state_;
    const bool commits = kind == &Intent::to_commit;
    const Keys left = resolve(group, next, number, index, keys, commits);
    next.attempts.at(number).intents.at(index).*kind = left;
    visit_({commits ? "a sweep commits an intent of attempt {}"
                    : "a sweep aborts an intent of attempt {}",
            number},
           next);
  }
}

// By the home of the deciding key, which then forgets the commit.
void Steps::resolve_commit(int group, int number) const {
  const Attempt& attempt = state_.attempts.at(number);
  if (!attempt.has_commit_record) return;
  for (int index = 0; index < kIntentsPerAttempt; index++) {
    const Intent& intent = attempt.intents.at(index);
    const Keys keys = intent.is_listed ? intent.taken & attempt.unresolved : 0;
    if (keys == 0 || !has(served_by(group), first_of(keys))) continue;
    State next = state_;
    const Keys left = resolve(group, next, number, index, keys, true);
    next.attempts.at(number).unresolved &= ~keys | left;
    visit_({"an intent of attempt {} is committed", number}, next);
  }
  const bool may_forget = attempt.unresolved == 0 || flaw_ == Flaw::kForgetCommitsEarly;
  if (!may_forget || !has(served_by(group), request_of(attempt).deciding_key)) return;
  State next = state_;
  next.attempts.at(number).has_commit_record = false;
  end(next.attempts.at(number));
  visit_({"the commit of attempt {} is forgotten", number}, next);
}

// The holder of an intent asks the deciding key's home, and its answer is then on its way.
void Steps::sweep(int number, int index) const {
  const Attempt& attempt = state_.attempts.at(number);
  const Intent& intent = attempt.intents.at(index);
  const int deciding_key = request_of(attempt).deciding_key;
  if (intent.pinned == 0 || !is_served(deciding_key) || flaw_ == Flaw::kNoSweep) return;
  const bool is_at_home =
      attempt.phase != Attempt::kOver && attempt.group == state_.keys.at(deciding_key).owner;
  if (is_at_home && !attempt.is_orphan && flaw_ != Flaw::kAbortOpenAttempts) return;
  if (is_at_home && attempt.is_orphan && attempt.phase == Attempt::kLogged &&
      flaw_ != Flaw::kAnswerBeforeApplyingTheLog)
    return;
  const bool commits = is_in_commit(attempt, intent);
  if (!commits && state_.was_rescued && flaw_ == Flaw::kWaitForLostCommits) return;
  State next = state_;
  Intent& changed = next.attempts.at(number).intents.at(index);
  if (std::exchange(commits ? changed.to_commit : changed.to_abort, intent.pinned) != 0) return;
  visit_({commits ? "a sweep is told that attempt {} committed"
                  : "a sweep is told that attempt {} aborted",
          number},
         next);
}

void Steps::visit_claim(int group, int key) const {
  if (state_.keys.at(key).visitors == 0 || !has(served_by(group), key)) return;
  State next = state_;
  Key& here = next.keys.at(key);
  here.visitors--;
  Key::Visit visit = here.visit;
  if (visit == Key::kNotVisited) {
    const bool pinned = is_pinned(key, here.row != 0);
    if (pinned && flaw_ != Flaw::kPassOverPins) return;
    visit = here.row != 0 || pinned ? Key::kPassed : Key::kClaimed;
    if (visit == Key::kClaimed || flaw_ != Flaw::kPassWithoutRecord) here.visit = visit;
    if (visit == Key::kPassed && !here.was_present) next.wrong = State::kPassedFreeKey;
    if (visit == Key::kClaimed) {
      write(next, key, here.row = 1);
      if (std::exchange(next.has_claimed, true)) next.wrong = State::kTwice;
    }
  }
  if (visit == Key::kPassed && key + 1 < kKeys) next.keys.at(key + 1).visitors++;
  visit_({visit == Key::kPassed ? "the claim passes key {}" : "the claim has key {}", key}, next);
}

void Steps::change_key(int key) const {
  const Key& before = state_.keys.at(key);
  if (before.is_sealed) {
    State next = state_;
    next.keys.at(key).is_sealed = false;
    return visit_({"key {} is adopted", key}, next);
  }
  if (state_.budget.expiries > 0 && before.row != 0 &&
      (!is_pinned(key, false) || flaw_ == Flaw::kExpirePinnedRows)) {
    State next = state_;
    next.budget.expiries--;
    next.keys.at(key).row = next.keys.at(key).truth = 0;
    visit_({"key {} expires", key, false}, next);
  }
  for (uint8_t target = 0; target < scope_.groups && state_.budget.moves > 0; target++) {
    if (target == before.owner) continue;
    State next = state_;
    next.budget.moves--;
    Key& moved = next.keys.at(key);
    moved.owner = target;
    moved.is_sealed = true;
    moved.epoch++;
    if (flaw_ == Flaw::kRetryRecordsStayBehind) moved.visit = Key::kNotVisited;
    for (Attempt& attempt : next.attempts) {
      for (Intent& intent : attempt.intents) {
        if (flaw_ == Flaw::kPinsStayBehind) intent.pinned &= ~only(key);
      }
      if (attempt.phase == Attempt::kNotBegun || request_of(attempt).deciding_key != key) continue;
      if (flaw_ == Flaw::kCommitsStayBehind) attempt.has_commit_record = false;
      if (flaw_ == Flaw::kRetryRecordsStayBehind) next.has_retry_record.at(attempt.request) = false;
    }
    visit_({"key {} is sealed, to move", key, false}, next);
  }
}

void Steps::fail(int group) const {
  State next = state_;
  for (Attempt& attempt : next.attempts) {
    if (attempt.group != group ||
        (attempt.phase != Attempt::kOpen && attempt.phase != Attempt::kLogged))
      continue;
    attempt.is_orphan = true;
    if (attempt.phase == Attempt::kOpen && flaw_ != Flaw::kDeposedHomeDecides) end(attempt);
  }
  State rescued = next;
  if (next.budget.failovers-- > 0) visit_({"group {} gets a new home", group, false}, next);
  if (rescued.budget.rescues-- == 0) return;
  rescued.was_rescued = true;
  for (Attempt& attempt : rescued.attempts) {
    attempt.has_commit_record &= !has(served_by(group), request_of(attempt).deciding_key);
    for (Intent& intent : attempt.intents) intent.pinned &= ~served_by(group);
  }
  visit_({"group {} is rescued", group, false}, rescued);
}

void Steps::visit_all() const {
  for (int request = 0; request < kRequests; request++) begin(request);
  for (int number = 0; number < kAttempts; number++) {
    if (state_.attempts.at(number).phase == Attempt::kNotBegun) continue;
    log_decision(number);
    time_out(number);
    for (int index = 0; index < kIntentsPerAttempt; index++) {
      if (!state_.attempts.at(number).intents.at(index).is_made) continue;
      take_answer(number, index);
      sweep(number, index);
      for (int group = 0; group < scope_.groups; group++) deliver_resolutions(group, number, index);
    }
    for (int group = 0; group < scope_.groups; group++) {
      for (int part = 1; part < kParts; part++) prepare(group, number, part);
      apply_decision(group, number);
      resolve_commit(group, number);
    }
  }
  for (int key = 0; key < kKeys; key++) {
    change_key(key);
    visit_claim(state_.keys.at(key).owner, key);
  }
  for (int group = 0; group < scope_.groups; group++) fail(group);
  if (state_.budget.claims == 0) return;
  State next = state_;
  next.budget.claims--;
  next.has_claim_begun = true;
  next.keys[1].visitors++;
  for (Key& key : next.keys) key.was_present |= key.truth != 0;
  visit_({"the claim is sent", 0, false}, next);
}

std::string find_violation(const State& state, const Scope& scope, Flaw flaw) {
  bool can_progress = false;
  const auto note = [&](const Step& step, const State& /*next*/) {
    can_progress |= step.is_progress;
  };
  const Steps steps(state, scope, flaw, note);
  constexpr std::array<std::string_view, 5> kWrongs = {
      "", "A batch committed, though what it read had changed.", "A request took effect twice.",
      "An attempt that was refused took effect.",
      "The claim passed over a key that was never present."};
  if (!state.was_rescued && state.wrong != State::kNothing)
    return std::string(kWrongs.at(state.wrong));
  bool is_left_over = std::ranges::any_of(state.attempts, &Attempt::has_commit_record);
  for (int key = 0; key < kKeys; key++) {
    const Key& held = state.keys.at(key);
    const bool is_readable =
        !held.is_sealed && (!steps.is_pinned(key, true) || flaw == Flaw::kReadPastPins);
    if (!state.was_rescued && is_readable && held.row != held.truth) {
      return fmt::format("A read of key {} finds {}, and not {}.", key, held.row, held.truth);
    }
    is_left_over |= steps.is_pinned(key, false);
  }
  if (is_left_over) steps.visit_all();
  return is_left_over && !can_progress ? "A pin or a commit record stays for ever." : "";
}

}  // namespace

Findings search(const Scope& scope, Flaw flaw) {
  State initial{.budget = scope.budget};
  for (int key = 0; key < kKeys; key++) initial.keys.at(key).owner = scope.owners.at(key);
  for (int request = 0; request < kRequests; request++) {
    initial.attempts_left.at(request) = scope.requests.at(request).attempts;
  }
  return explore(
      initial,
      [&](const State& state, const auto& visit) { Steps(state, scope, flaw, visit).visit_all(); },
      [&](const State& state) { return find_violation(state, scope, flaw); },
      [](const Step& step, const State& /*next*/) {
        return fmt::format(fmt::runtime(step.text), step.subject) + "\n";
      });
}

}  // namespace roamtree::model::batches

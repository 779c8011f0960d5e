#include "model/losers.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

namespace roamtree::model::losers {
namespace {

constexpr uint8_t kAttempts = 3;
constexpr uint8_t kOthersWrites = 3;

enum class Place : uint8_t { kNowhere, kOnItsWay, kUnconfirmed, kQueued, kInLog, kAnswered };
enum class Answer : uint8_t { kNone, kDone, kNo, kRefused };

// An attempt, or the reply that it has become.
struct Message {
  Place place = Place::kNowhere;
  uint8_t attempt = 0;
  uint8_t home = 0;
  bool is_marked = false;
  Answer answer = Answer::kNone;
};

struct State {
  // The last is for a copy, which only a flaw makes.
  std::array<Message, kAttempts + 1> messages{};
  // Whether each home finds the key. The leader's is the truth.
  std::array<bool, 2> has_key{};
  uint8_t leader = 0;
  // The deposed home has yet to apply the last entry that it committed.
  bool old_home_lags = false;
  Answer record = Answer::kNone;
  uint8_t others_writes = 0;

  uint8_t attempts = 0;
  std::array<bool, kAttempts> in_doubt{};
  // The number after that of the latest marked attempt.
  uint8_t marked_below = 0;
  bool is_repeated = false;
  Answer result = Answer::kNone;

  // What only the check knows.
  uint8_t wins = 0;
  bool was_taken_during_call = false;
};

struct Step {
  const char* what;
  int attempt = -1;
};

template <typename Visit>
class Steps {
 public:
  Steps(const State& state, Flaw flaw, Visit& visit) : state_(state), flaw_(flaw), visit_(visit) {}

  void visit_all() {
    of_others();
    of_caller();
    for (size_t slot = 0; slot < state_.messages.size(); slot++) of_message(slot);
  }

 private:
  void step(Step label, auto change) {
    State next = state_;
    change(next);
    const bool is_open = next.attempts > 0 && next.result == Answer::kNone;
    next.was_taken_during_call |= is_open && next.has_key[next.leader];
    visit_(label, next);
  }

  void of_others() {
    if (state_.others_writes < kOthersWrites) {
      step({"Another client takes or frees the key"}, [](State& next) {
        next.others_writes++;
        next.has_key[next.leader] = !next.has_key[next.leader];
      });
    }
    if (state_.old_home_lags) {
      step({"The deposed home applies its last entry"}, [](State& next) {
        next.old_home_lags = false;
        next.has_key[0] = !next.has_key[0];
      });
    }
    if (state_.leader != 0) return;
    step({"Another client's write commits, and a new home is elected"}, [](State& next) {
      next.leader = 1;
      next.old_home_lags = true;
      next.has_key[1] = !next.has_key[0];
    });
    step({"A new home is elected"}, [](State& next) {
      next.leader = 1;
      next.has_key[1] = next.has_key[0];
    });
  }

  void of_caller() {
    if (state_.result != Answer::kNone) return;
    const bool is_alone = !has_doubt(state_);
    if (is_alone)
      step({"The caller gives up"}, [](State& next) { next.result = Answer::kRefused; });
    if (flaw_ == Flaw::kMarksACallersId && !state_.is_repeated) {
      step({"Another process repeats the call with its ID"}, [](State& next) {
        next.is_repeated = true;
        next.in_doubt = {};
      });
    }
    if (state_.attempts == kAttempts) return;
    step({"is sent", state_.attempts}, [&](State& next) {
      const uint8_t attempt = next.attempts++;
      next.messages[attempt] = {
          .place = Place::kOnItsWay, .attempt = attempt, .is_marked = is_alone};
      next.in_doubt[attempt] = true;
      if (is_alone) next.marked_below = next.attempts;
    });
  }

  void of_message(size_t slot) {
    const Message& message = state_.messages[slot];
    const auto change = [&](const char* what, auto how) {
      step({what, message.attempt}, [&](State& next) { how(next, next.messages[slot]); });
    };
    if (message.place == Place::kNowhere) return;
    change("is lost", [](State&, Message& next) { next = {}; });
    if (message.place == Place::kAnswered) {
      return change("is answered", [&](State& next, Message& reply) { deliver(next, reply); });
    }
    change("is refused", [](State&, Message& next) { answer(next, Answer::kRefused); });
    change("is passed on", [&](State& next, Message& passed) {
      if (flaw_ == Flaw::kPassesOnACopy) next.messages.back() = passed;
      passed.place = Place::kOnItsWay;
      passed.home = 0;
    });
    const bool is_at_leader = message.home == state_.leader;
    if (message.place == Place::kOnItsWay) {
      for (uint8_t home = 0; home <= state_.leader; home++) {
        change(home == 0 ? "reaches the first home" : "reaches the new home",
               [&](State&, Message& next) { arrive(next, home); });
      }
    } else if (message.place == Place::kQueued) {
      change("is served", [&](State&, Message& next) { serve(next); });
    } else if (message.place == Place::kInLog) {
      change("is taken back", [](State&, Message& next) { next.place = Place::kQueued; });
      if (is_at_leader) change("is applied", apply);
    } else if (is_at_leader || flaw_ == Flaw::kSkipsConfirmation) {
      change("is confirmed", [](State&, Message& next) { next.place = Place::kQueued; });
    }
  }

  void arrive(Message& message, uint8_t home) const {
    const bool waits = message.is_marked && state_.has_key[home];
    message.home = home;
    message.place = waits ? Place::kUnconfirmed : Place::kQueued;
    if (flaw_ != Flaw::kWinnerKeepsItsMark) message.is_marked = waits;
  }

  void serve(Message& message) const {
    if (message.is_marked && state_.has_key[message.home]) return answer(message, Answer::kNo);
    message.is_marked = false;
    message.place = Place::kInLog;
  }

  static void apply(State& state, Message& message) {
    if (state.record == Answer::kNone) {
      state.record = std::exchange(state.has_key[state.leader], true) ? Answer::kNo : Answer::kDone;
      if (state.record == Answer::kDone) state.wins++;
    }
    answer(message, state.record);
  }

  static void answer(Message& message, Answer answer) {
    message = {.place = Place::kAnswered, .attempt = message.attempt, .answer = answer};
  }

  void deliver(State& state, Message& slot) const {
    const Message reply = std::exchange(slot, {});
    state.in_doubt[reply.attempt] = false;
    if (state.result != Answer::kNone || reply.answer == Answer::kRefused) return;
    const bool may_be_unlogged = reply.answer == Answer::kNo && reply.attempt < state.marked_below;
    if (may_be_unlogged && has_doubt(state) && flaw_ != Flaw::kAcceptsAnyNo) return;
    state.result = reply.answer;
  }

  static bool has_doubt(const State& state) { return std::ranges::count(state.in_doubt, true) > 0; }

  const State& state_;
  const Flaw flaw_;
  Visit& visit_;
};

std::string violation(const State& state) {
  if (state.wins > 1) return "The insert was made twice.";
  if (state.result == Answer::kNone) return "";
  if ((state.result == Answer::kDone) != (state.wins == 1)) {
    return "The caller was told the opposite of what the insert did.";
  }
  const bool is_stale = state.result == Answer::kNo && !state.was_taken_during_call;
  return is_stale ? "The insert lost, though the key was free throughout." : "";
}

std::string describe(const Step& step, const State& /*next*/) {
  if (step.attempt < 0) return fmt::format("{}.\n", step.what);
  return fmt::format("Attempt {} {}.\n", step.attempt + 1, step.what);
}

}  // namespace

Findings search(Flaw flaw) {
  const auto steps = [flaw](const State& state, auto visit) {
    Steps(state, flaw, visit).visit_all();
  };
  return explore(State{}, steps, violation, describe);
}

}  // namespace roamtree::model::losers

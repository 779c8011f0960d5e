#include "model/witnesses.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace roamtree::model::witnesses {
namespace {

// A process has the number of its address, but for the later process.
constexpr uint8_t kHome = 0;
constexpr uint8_t kFormerVoter = 5;
constexpr uint8_t kAddresses = 6;
constexpr uint8_t kLater = 6;
constexpr uint8_t kProcesses = 7;
constexpr uint8_t kNone = 7;

using ByAddress = std::array<uint8_t, kAddresses>;
constexpr ByAddress kNobodyAnywhere = {kNone, kNone, kNone, kNone, kNone, kNone};

struct State {
  struct Process {
    bool is_in_term_2 = false;
    bool knows_of_later_process = false;
    bool is_past_the_hold = false;
  };
  std::array<Process, kProcesses> processes;
  uint8_t replaced = kNone;
  uint8_t candidate = kNone;
  std::array<bool, kAddresses> has_voted{};
  // The process whose replies the home counts now, and the one that its reply names.
  ByAddress counted = {kNone, 1, 2, 3, 4, kFormerVoter};
  ByAddress named = kNobodyAnywhere;
  // The process that last spoke from each address, if nothing else in its word is amiss.
  ByAddress heard = kNobodyAnywhere;
  bool has_begun = false;
  bool was_out_of_date = false;
  bool has_reply = false;
};

struct Step {
  std::string_view what;
  int process = 0;
};

using Visit = absl::FunctionRef<void(const Step&, const State&)>;

class Rules {
 public:
  explicit Rules(const Scenario& scenario) : scenario_(scenario) {}

  void for_each_step(const State& state, Visit visit) const {
    step_call(state, visit);
    for (uint8_t process = 0; process < kProcesses; process++) {
      const bool votes = process == kLater ? has_recovered(state) : process < scenario_.voters;
      if (votes || process == kFormerVoter) speak(state, process, visit);
      if (!votes) continue;
      vote(state, process, visit);
      if (scenario_.has_hold) {
        State next = state;
        next.processes[process].is_past_the_hold = true;
        visit({"passes the end of the hold", process}, next);
      } else {
        step_replacement(state, process, visit);
      }
    }
  }

  std::string violation(const State& state) const {
    int confirming = 0;
    for (int address = 0; address < kAddresses; address++) {
      const bool counts = address < scenario_.voters || has(Flaw::kTakesAnyMember);
      if (!counts || state.named[address] == kNone || state.heard[address] == kNone) continue;
      if (state.named[address] == state.heard[address] || has(Flaw::kIgnoresTheIncarnation)) {
        confirming++;
      }
    }
    const int needed = has(Flaw::kOneWitnessIsEnough) ? 1 : majority() - 1;
    return state.was_out_of_date && confirming >= needed ? "A stale reply is believed." : "";
  }

 private:
  bool has(Flaw flaw) const { return scenario_.flaw == flaw; }
  int majority() const { return scenario_.voters / 2 + 1; }
  static uint8_t address_of(const State& state, uint8_t process) {
    return process == kLater ? state.replaced : process;
  }
  static bool ignores(const State& state, uint8_t process, uint8_t sender) {
    return sender == state.replaced && state.processes[process].knows_of_later_process;
  }

  // The later process needs an answer from every other voter (src/raft/recovery.h).
  bool has_recovered(const State& state) const {
    for (int voter = 0; voter < scenario_.voters; voter++) {
      if (voter != state.replaced && !state.processes[voter].knows_of_later_process) return false;
    }
    return true;
  }

  void step_call(const State& state, Visit visit) const {
    State next = state;
    const State::Process& home = state.processes[kHome];
    if (!state.has_begun) {
      next.has_begun = true;
      next.was_out_of_date = std::ranges::count(state.has_voted, true) >= majority() ||
                             std::ranges::count(state.processes, true,
                                                &State::Process::is_past_the_hold) >= majority();
      visit({"is sent the read", kHome}, next);
    } else if (!state.has_reply && !home.is_in_term_2 && !home.is_past_the_hold) {
      next.has_reply = true;
      next.named = state.counted;
      visit({"replies", kHome}, next);
    }
  }

  void speak(const State& state, uint8_t process, Visit visit) const {
    const State::Process& witness = state.processes[process];
    const bool is_amiss =
        process == kHome || (!state.has_begun && !has(Flaw::kTakesAnEarlierWord)) ||
        (witness.is_in_term_2 && !has(Flaw::kIgnoresTheTerm)) ||
        (ignores(state, process, kHome) && !has(Flaw::kIgnoresTheHomesGeneration)) ||
        (witness.is_past_the_hold && !has(Flaw::kIgnoresTheClock));
    if (is_amiss) return;
    State next = state;
    next.heard[address_of(state, process)] = process;
    visit({"speaks as a witness", process}, next);
  }

  // The first to vote is the candidate.
  static void vote(const State& state, uint8_t process, Visit visit) {
    const uint8_t candidate = state.candidate == kNone ? process : state.candidate;
    if (ignores(state, process, candidate) || ignores(state, candidate, process)) return;
    State next = state;
    next.candidate = candidate;
    next.processes[process].is_in_term_2 = true;
    next.has_voted[address_of(state, process)] = true;
    visit({"votes in term 2", process}, next);
  }

  void step_replacement(const State& state, uint8_t process, Visit visit) const {
    State next = state;
    if (state.replaced == kNone) {
      next.replaced = process;
      next.processes[kLater].knows_of_later_process = true;
      visit({"is replaced by process 6, and runs on", process}, next);
    } else if (process == kLater) {
      if (state.replaced == kHome || state.processes[kLater].is_in_term_2) return;
      next.counted[state.replaced] = kLater;
      visit({"is heard by the home", process}, next);
    } else if (process != state.replaced) {
      next.processes[process].knows_of_later_process = true;
      next.processes[kLater].is_in_term_2 |= state.processes[process].is_in_term_2;
      if (process == kHome && !has(Flaw::kHomeNamesASupersededProcess)) {
        next.counted[state.replaced] = kNone;
      }
      visit({"answers the survey of process 6", process}, next);
    }
  }

  const Scenario scenario_;
};

}  // namespace

Findings search(const Scenario& scenario) {
  const Rules rules(scenario);
  return explore(
      State{}, [&](const State& state, Visit visit) { rules.for_each_step(state, visit); },
      [&](const State& state) { return rules.violation(state); },
      [](const Step& step, const State& /*next*/) {
        return fmt::format("Process {} {}.\n", step.process, step.what);
      });
}

}  // namespace roamtree::model::witnesses

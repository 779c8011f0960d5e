#include "model/marks.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace roamtree::model::marks {
namespace {

constexpr int kFirstGroups = 2;
constexpr int kGroups = 3;
constexpr int kNoWork = -1;

struct Work {
  std::string_view name;
  // The work that must have been logged before this can arrive.
  int follows = kNoWork;
  // The flaw by which this work does not ask.
  Flaw exempt_by = Flaw::kNone;
};
constexpr std::array kWork = {
    Work{"a write"},
    Work{"another write"},
    Work{"the intent"},
    Work{"the decision", 2, Flaw::kDecisionDoesNotAsk},
    Work{"the resolution", 3, Flaw::kResolutionDoesNotAsk},
    Work{"the seal"},
    Work{"the adoption", 5},
};
// These two never ask. The adoption must only not be in a cut that lacks the seal.
constexpr size_t kSeal = 5;
constexpr size_t kAdoption = 6;

enum class Stage : uint8_t { kUnsent, kArrived, kHeardNo, kLogged };
// The latest of a group's entries about the mark.
enum class Log : uint8_t { kNothing, kArmed, kMarked, kVoid };

struct State {
  struct Progress {
    Stage stage = Stage::kUnsent;
    uint8_t group = 0;
    // Some entry outside the cut had ended when this work arrived.
    bool must_be_outside = false;
  };
  struct Group {
    Log log = Log::kNothing;
    bool home_knows_it_is_armed = false;
    bool has_heard_no = false;
  };
  std::array<Progress, kWork.size()> work;
  std::array<Group, kGroups> groups;
  uint8_t group_count = kFirstGroups;
  bool has_flipped = false;
  bool has_successor = false;
  bool has_entry_outside = false;
  // What the source had logged when it sealed the slice.
  Log sealed_after = Log::kNothing;
  bool is_torn = false;
  bool counts = false;
};

struct Step {
  std::string_view what;
  std::string_view does;
  int group = -1;
};

class Steps {
 public:
  using Visitor = absl::FunctionRef<void(const Step&, const State&)>;

  Steps(const State& state, Flaw flaw, Visitor visit) : state_(state), flaw_(flaw), visit_(visit) {}

  void visit_all() {
    of_coordinator();
    for (int group = 0; group < kFirstGroups; group++) of_home(group);
    for (size_t work = 0; work < kWork.size(); work++) {
      arrive(work);
      ask(work);
      propose(work);
    }
  }

 private:
  void take(const Step& step, absl::FunctionRef<void(State&)> change) const {
    State next = state_;
    change(next);
    visit_(step, next);
  }

  bool first_groups_have(Log log) const {
    return std::all_of(state_.groups.begin(), state_.groups.begin() + kFirstGroups,
                       [log](const State::Group& group) { return group.log == log; });
  }

  void of_coordinator() const {
    take({"the planner", "adds a group"}, [](State& next) { next.group_count = kGroups; });
    take({"the coordinator", "is deposed"}, [](State& next) { next.has_successor = true; });
    // A deposed coordinator may not know it.
    if (first_groups_have(Log::kArmed) || flaw_ == Flaw::kFlipsBeforeAllAreArmed) {
      take({"the coordinator", "flips"}, [](State& next) { next.has_flipped = true; });
    }
    if (first_groups_have(Log::kMarked) &&
        (state_.group_count == kFirstGroups || flaw_ == Flaw::kCountsDespiteANewGroup)) {
      take({"group 0", "logs that the mark counts"}, [](State& next) { next.counts = true; });
    }
  }

  void of_home(int group) const {
    const auto log = [&](std::string_view does, Log entry) {
      take({"the home", does, group}, [&](State& next) {
        next.groups[group] = {.log = entry, .home_knows_it_is_armed = entry == Log::kArmed};
      });
    };
    if (state_.groups[group].log == Log::kNothing) log("logs that it is armed", Log::kArmed);
    if (state_.groups[group].log != Log::kArmed) return;
    if (state_.has_flipped) log("hears yes, and logs the mark", Log::kMarked);
    log("hears nothing, and voids the mark", Log::kVoid);
    take({"a new home", "is elected", group}, [&](State& next) {
      next.groups[group] = {Log::kArmed, flaw_ != Flaw::kNewHomeIsNotArmed};
      for (State::Progress& work : next.work) {
        if (work.group == group && work.stage == Stage::kHeardNo) work.stage = Stage::kArrived;
      }
    });
  }

  // Work may arrive in any group, since its keys may have moved there.
  void arrive(size_t work) const {
    const int follows = kWork[work].follows;
    if (state_.work[work].stage != Stage::kUnsent || state_.counts) return;
    if (follows != kNoWork && state_.work[follows].stage != Stage::kLogged) return;
    for (uint8_t group = 0; group < state_.group_count; group++) {
      take({kWork[work].name, "arrives", group}, [&](State& next) {
        next.work[work] = {
            Stage::kArrived, group,
            work < kSeal ? state_.has_entry_outside : state_.sealed_after == Log::kMarked};
      });
    }
  }

  void ask(size_t work) const {
    const auto [stage, group, must_be_outside] = state_.work[work];
    if (work >= kSeal || stage != Stage::kArrived || !state_.groups[group].home_knows_it_is_armed)
      return;
    if (!state_.has_flipped || flaw_ == Flaw::kSilenceMeansNo ||
        (flaw_ == Flaw::kSuccessorSaysNo && state_.has_successor) ||
        (flaw_ == Flaw::kUsesAnEarlierAnswer && state_.groups[group].has_heard_no)) {
      take({kWork[work].name, "hears no", group}, [&, group = group](State& next) {
        next.work[work].stage = Stage::kHeardNo;
        next.groups[group].has_heard_no = true;
      });
    }
  }

  void propose(size_t work) const {
    const State::Progress progress = state_.work[work];
    const State::Group& group = state_.groups[progress.group];
    const bool must_ask = work < kSeal && group.home_knows_it_is_armed &&
                          (flaw_ == Flaw::kNone || flaw_ != kWork[work].exempt_by);
    if (progress.stage != Stage::kHeardNo && (progress.stage != Stage::kArrived || must_ask))
      return;
    State::Group after = group;
    if (work == kAdoption && state_.sealed_after >= Log::kMarked && group.log < Log::kMarked &&
        flaw_ != Flaw::kSliceCarriesNoMark) {
      // A group that was added labels its changes as after the mark, though it has no cut.
      const bool is_void = group.log == Log::kNothing && progress.group < kFirstGroups;
      after = {.log = is_void ? Log::kVoid : Log::kMarked};
    }
    const bool is_outside = after.log == Log::kMarked;
    take({kWork[work].name, is_outside ? "is logged after the mark" : "is logged", progress.group},
         [&](State& next) {
           next.work[work] = {.stage = Stage::kLogged};
           next.groups[progress.group] = after;
           if (work == kSeal) next.sealed_after = after.log;
           next.has_entry_outside |= is_outside;
           next.is_torn |= progress.must_be_outside && !is_outside;
         });
  }

  const State& state_;
  const Flaw flaw_;
  const Visitor visit_;
};

}  // namespace

Findings search(Flaw flaw) {
  return explore(
      State{},
      [flaw](const State& state, const auto& visit) { Steps(state, flaw, visit).visit_all(); },
      [](const State& state) -> std::string {
        return state.counts && state.is_torn ? "The cut lacks what one of its entries followed."
                                             : "";
      },
      [](const Step& step, const State&) {
        return fmt::format("{} {}{}\n", step.what, step.does,
                           step.group < 0 ? "" : fmt::format(" in group {}", step.group + 1));
      });
}

}  // namespace roamtree::model::marks

#include "model/search.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <optional>

namespace roamtree::model {
namespace {

std::string name_of(const State& state, int process) {
  return fmt::format("{}{}", "ABCDEF"[std::countr_zero(state.address_of(process))],
                     process == kTwin ? "'s twin" : "");
}

std::string describe(const Step& step, const State& next) {
  const Process& actor = next.processes[step.actor];
  return fmt::format("{} {}{} (term {}, {} entries)\n", name_of(next, step.actor), step.verb,
                     step.object < 0 ? "" : " " + name_of(next, step.object), actor.term,
                     actor.log.size());
}

class Search {
 public:
  Search(const Scope& scope, Flaw flaw) : scope_(scope), flaw_(flaw) {}

  Findings run() {
    State state = initial_state(scope_);
    for (const absl::string_view line :
         absl::StrSplit(std::string(scope_.opening), '\n', absl::SkipEmpty())) {
      state = follow(state, std::string(line));
    }
    return explore(
        state,
        [this](const State& from, const auto& visit) { for_each_step(from, scope_, flaw_, visit); },
        [this](const State& reached) { return find_violation(reached, flaw_); }, describe);
  }

 private:
  // Takes the first step whose description begins with this line.
  State follow(const State& state, const std::string& line) const {
    std::optional<State> found;
    for_each_step(state, scope_, flaw_, [&](const Step& step, const State& next) {
      if (!found && describe(step, next).starts_with(line)) found = next;
    });
    RT_CHECK(found.has_value());
    return *found;
  }

  const Scope& scope_;
  const Flaw flaw_;
};

}  // namespace

Findings search(const Scope& scope, Flaw flaw) { return Search(scope, flaw).run(); }

}  // namespace roamtree::model

#include "control/guided_replay.h"

#include <algorithm>
#include <set>

#include "control/replay_doubts.h"
#include "tree/rows.h"
#include "walk/travel.h"

namespace roamtree::control {
namespace {

using group::LoggedWrite;
using group::WriteOutcome;
using walk::StepKind;

// What steps that have passed did, as steps that pass whatever the unsure keys hold.
std::string effects_of(std::string_view packed, const RowKnowledge& rows) {
  std::string effects;
  std::set<std::string_view> replaced;
  for (walk::StepReader steps(packed); std::optional<walk::StepView> step = steps.next();) {
    if (rows.is_unsure({{std::string(step->key), successor_of(step->key)}})) {
      if (step->kind == StepKind::kInsert) step->kind = StepKind::kPut;
      if (step->kind == StepKind::kPut || step->kind == StepKind::kErase) {
        replaced.insert(step->key);
      }
      step->bounds = {};
      if (!step->writes() || (!replaced.contains(step->key) && rows.is_lost(step->key))) {
        step = walk::StepView{.kind = StepKind::kGet, .key = step->key};
      }
    }
    walk::append_step(*step, effects);
  }
  return effects;
}

// Which keys an insert-any chose depends on all its candidates, and no outcome tells.
bool chose_among_unsure_keys(std::string_view packed, const RowKnowledge& rows) {
  for (walk::StepReader steps(packed); const std::optional<walk::StepView> step = steps.next();) {
    const KeyRange key{std::string(step->key), successor_of(step->key)};
    if (step->is_candidate() && rows.is_unsure({key})) return true;
  }
  return false;
}

group::Redo without_effect() { return {.kind = pb::Write::ATOMIC}; }

group::Redo with_value(const LoggedWrite& write, std::string value) {
  return {write.kind, std::move(value), std::string(write.coordination)};
}

// Steps that have failed only erase the ended holds that they meet here, as reads of their keys do.
// The reads pass, so they go without the decision, which would commit its intents or hold them up.
group::Redo reads_in_place_of(const group::Group& group, const LoggedWrite& failed) {
  pb::Decision decision;
  if (!decision.ParseFromString(std::string(failed.coordination)) ||
      decision.results().has_failure()) {
    return without_effect();
  }
  std::set<uint32_t> in_parts;
  for (const pb::Decision::Part& part : decision.parts()) {
    in_parts.insert(part.steps().begin(), part.steps().end());
  }
  group::Redo reads = without_effect();
  for (walk::StepReader steps(failed.value); const auto step = steps.next();) {
    if (in_parts.contains(steps.index()) ||
        group.owned_branches().find_served(step->key) == nullptr) {
      continue;
    }
    walk::append_step({.kind = StepKind::kGet, .key = step->key}, reads.value);
  }
  return reads;
}

std::optional<group::VisitPlan> plan_from(const pb::WriteOutcomes::Choice& choice,
                                          const LoggedWrite& write, const pb::Travel& travel,
                                          const pb::Decision& decision) {
  group::VisitPlan plan{.ttl_ms = travel.ttl_ms()};
  if (!plan.result.ParseFromString(choice.visit())) return std::nullopt;
  for (const pb::Route& range : choice.erased()) {
    plan.erased.push_back(
        {range.low().empty() ? std::string(write.key) : range.low(), range.high()});
  }
  if (decision.has_run()) {
    plan.inserts = decision.run().inserts();
  } else if (plan.result.has_claimed() &&
             !walk::append_inserts(travel, plan.result.claimed(), plan.inserts)) {
    return std::nullopt;
  }
  return plan;
}

std::optional<GuidedWrite> guide_visit(const group::Group& group, const pb::Command& command,
                                       const pb::WriteOutcomes::Choice& choice,
                                       const RowKnowledge& rows) {
  const auto write = LoggedWrite::of(command.write());
  const std::optional<pb::Travel> travel = walk::parse_travel(write.kind, write.key, write.value);
  pb::Decision decision;
  if (!travel || !decision.ParseFromString(command.write().write().coordination())) return {};
  std::optional<group::VisitPlan> plan = plan_from(choice, write, *travel, decision);
  const auto is_in_one_branch = [&](const KeyRange& range) {
    const group::OwnedBranch* owned = group.owned_branches().find(Position{range.low});
    return owned != nullptr && difference_of({range}, {owned->branch.range}).empty();
  };
  if (!plan || !std::ranges::all_of(plan->erased, is_in_one_branch)) return std::nullopt;

  const std::string_view steps = walk::steps_of(write.kind, write.value);
  GuidedWrite guided{
      union_of(plan->erased, walk::keys_of_steps(std::string(steps) + plan->inserts))};
  const auto would_choose_alike = [&] {
    const group::VisitPlan own =
        group.plan_visit(write, std::max(group.time().now_ms(), command.time_ms()));
    return own.verdict == group::Verdict::kPassed &&
           group::choice_of_visit(write, own) == group::choice_of_visit(write, *plan);
  };
  if (!rows.is_unsure(guided.keys) && (decision.has_run() || would_choose_alike())) return guided;
  guided.redo = with_value(write, walk::travel_value(*travel, effects_of(steps, rows)));
  plan->inserts = effects_of(plan->inserts, rows);
  guided.redo->plan = std::move(*plan);
  return guided;
}

}  // namespace

KnownOutcomes::KnownOutcomes(const std::map<uint64_t, pb::WriteOutcomes>& lent, uint64_t first)
    : number_(first) {
  for (const auto& [count, outcomes] : lent) readers_.emplace_back(outcomes);
}

std::optional<WriteOutcome> KnownOutcomes::next(const group::Group& group) {
  if (group.level() < kWriteOutcomes) return std::nullopt;
  const uint64_t number = number_++;
  for (group::OutcomeReader& reader : readers_) {
    if (std::optional<WriteOutcome> outcome = reader.find(number)) return outcome;
  }
  return std::nullopt;
}

std::optional<GuidedWrite> guide(const group::Group& group, const pb::Command& command,
                                 const WriteOutcome& outcome, const RowKnowledge& rows) {
  const auto write = LoggedWrite::of(command.write());
  const group::OwnedBranch* owned = group.owned_branches().find(Position{write.key});
  pb::WriteOutcomes::Choice choice;
  if (owned == nullptr || !choice.ParseFromString(outcome.choice)) return std::nullopt;
  const bool has_passed = outcome.kind == WriteOutcome::kPassed;
  if (has_passed && chose_among_unsure_keys(walk::steps_of(write.kind, write.value), rows)) {
    return std::nullopt;
  }
  if (has_passed && walk::travels(write.kind)) return guide_visit(group, command, choice, rows);

  GuidedWrite guided{keys_of(write)};
  const bool reads_rows =
      is_conditional(write) || write.return_previous || write.kind == pb::Write::DELETE;
  const bool stopped_early =
      write.kind == pb::Write::LOAD && choice.load_end() != owned->branch.range.high;
  if (!stopped_early && !(reads_rows && rows.is_unsure(guided.keys))) return guided;

  if (!has_passed) {
    guided.redo =
        write.kind == pb::Write::ATOMIC ? reads_in_place_of(group, write) : without_effect();
  } else if (write.kind == pb::Write::LOAD) {
    guided.redo = with_value(write, rows_to_load(write, choice.load_end(), rows.is_lost));
  } else if (const auto steps = walk::steps_of(write.kind, write.value); !steps.empty()) {
    guided.redo = with_value(write, effects_of(steps, rows));
  } else {
    const bool can_be_judged = !is_conditional(write) || !rows.is_lost(write.key);
    guided.redo = can_be_judged ? with_value(write, std::string(write.value)) : without_effect();
  }
  return guided;
}

std::string rows_to_load(const LoggedWrite& load, std::string_view end,
                         absl::FunctionRef<bool(std::string_view)> is_lost) {
  std::string kept;
  tree::RowWriter writer(kept);
  for (tree::RowReader rows(load.value); const auto row = rows.next();) {
    if (is_below(row->key, end) && !(load.if_absent && is_lost(row->key))) writer.add(*row);
  }
  return kept;
}

}  // namespace roamtree::control

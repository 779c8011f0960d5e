#include "group/observed_effects.h"

#include <algorithm>

#include "tree/rows.h"
#include "walk/steps.h"
#include "walk/travel.h"

namespace roamtree::group {
namespace {

void report(const LoggedWrite& write, const KeyRange& keys) {
  const SessionId& id = write.session_id;
  write_observer->note_effect({write.caller_id, id.session, id.sequence, write.nonce}, keys);
}

KeyRange only(std::string_view key) { return {std::string(key), successor_of(key)}; }

void report_steps(const LoggedWrite& write, std::string_view steps,
                  const pb::StepResults& results) {
  const auto& outputs = results.outputs();
  for (walk::StepReader reader(steps); const auto step = reader.next();) {
    const bool has_written =
        step->is_candidate()
            ? std::ranges::count(outputs, reader.index(), &pb::StepResults::Output::step) > 0
            : step->writes();
    if (has_written) report(write, only(step->key));
  }
}

}  // namespace

void report_write(const LoggedWrite& write, const pb::WriteResult& result, uint64_t now_ms) {
  if (!result.done() || write.kind == pb::Write::CANCEL || walk::travels(write.kind)) return;
  if (write.kind == pb::Write::ATOMIC) {
    pb::StepResults results;
    results.ParseFromString(result.value());
    return report_steps(write, write.value, results);
  }
  if (write.kind != pb::Write::LOAD) return report(write, only(write.key));
  for (tree::RowReader rows(write.value); const auto row = rows.next();) {
    if (!is_below(row->key, result.value())) break;
    if (!tree::has_expired(row->expiry, now_ms)) report(write, only(row->key));
  }
}

void report_visit(const LoggedWrite& write, const VisitPlan& plan, std::string_view steps) {
  report_steps(write, steps, plan.result.steps());
  for (tree::RowReader rows(plan.result.taken()); const auto row = rows.next();)
    report(write, only(row->key));
  if (write.kind != pb::Write::DELETE_RANGE) return;
  for (const KeyRange& range : plan.erased) report(write, range);
}

}  // namespace roamtree::group

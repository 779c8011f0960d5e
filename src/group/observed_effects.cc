#include "group/observed_effects.h"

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

void report_steps(const LoggedWrite& write, std::string_view steps) {
  for (walk::StepReader reader(steps); const auto step = reader.next();) {
    if (step->writes()) report(write, only(step->key));
  }
}

}  // namespace

void report_write(const LoggedWrite& write, const pb::WriteResult& result, uint64_t now_ms) {
  if (!result.done() || write.kind == pb::Write::CANCEL || walk::travels(write.kind)) return;
  if (write.kind == pb::Write::ATOMIC) return report_steps(write, write.value);
  if (write.kind != pb::Write::LOAD) return report(write, only(write.key));
  for (tree::RowReader rows(write.value); const auto row = rows.next();) {
    if (!is_below(row->key, result.value())) break;
    if (!tree::has_expired(row->expiry, now_ms)) report(write, only(row->key));
  }
}

void report_visit(const LoggedWrite& write, const VisitPlan& plan, std::string_view steps) {
  report_steps(write, steps);
  for (tree::RowReader rows(plan.result.taken()); const auto row = rows.next();)
    report(write, only(row->key));
  if (write.kind != pb::Write::DELETE_RANGE) return;
  for (const KeyRange& range : plan.erased) report(write, range);
}

}  // namespace roamtree::group

#include "sim/written_holds.h"

namespace roamtree::sim {

WrittenHolds::WrittenHolds(const check::History& history) {
  for (const check::Call& call : history.calls) {
    for (const check::CallStep& step : steps_of(call)) {
      if (step.kind == check::CallStep::kTouch || step.kind == check::CallStep::kAdd) {
        (step.ttl ? made_holds_ : made_permanent_).insert(step.key);
      } else if (step.ttl) {
        values_.insert(step.value);
      }
    }
    if (!call.ttl) continue;
    values_.insert(call.value);
    for (const Row& row : call.rows) values_.insert(row.value);
  }
}

bool WrittenHolds::explains_expiry_of(const RowView& row) const {
  return row.expires_at.has_value() == values_.contains(row.value) ||
         (row.expires_at ? made_holds_ : made_permanent_).contains(row.key);
}

}  // namespace roamtree::sim

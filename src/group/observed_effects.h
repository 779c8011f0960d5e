// Tells the simulator's observer (base/write_observer.h), which must exist, what a write has done.
#pragma once

#include <string_view>

#include "base/write_observer.h"
#include "group/logged_write.h"
#include "group/visit.h"

namespace roamtree::group {

// It passes over a write that travels, for which there is `report_visit`.
void report_write(const LoggedWrite& write, const pb::WriteResult& result, uint64_t now_ms);
// For a visit that has succeeded. `steps` are those of a claim, with the inserts of its run.
void report_visit(const LoggedWrite& write, const VisitPlan& plan, std::string_view steps);

}  // namespace roamtree::group

// How group 0 keeps the record of restores (backup/restore_jobs.h) in its pb::MarkRecord.
//
// A standby that is fed by the rules of feature level 6 stays where release 0.7.0 looks for it, so
// that its feeder outlives an upgrade. To newer programs it is one more job, whose ID is zero.
#pragma once

#include "base/era.h"
#include "proto/marks.pb.h"

namespace roamtree::group {

pb::RestoreRecord restores_in(const pb::MarkRecord& record);
// Without the fields of feature level 7.
pb::RestoreJob as_of_level_6(const pb::RestoreJob& standby);
// In a standby, the time since which it may lack writes. Otherwise zero.
uint64_t standby_time_ms(const pb::MarkRecord& record);

bool applies(const pb::RestoreChange& change, const pb::MarkRecord& record);
bool applies(const pb::StandbyChange& change, const pb::MarkRecord& record);
void set_restores(const pb::RestoreRecord& restores, pb::MarkRecord& record);
// A rescue may have lost rows that a job had stored, so it drops them all.
void drop_restores(Era rescue, pb::MarkRecord& record);

}  // namespace roamtree::group

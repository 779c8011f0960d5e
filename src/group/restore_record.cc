#include "group/restore_record.h"

#include <algorithm>

#include "base/fence.h"
#include "base/serialize.h"

namespace roamtree::group {

pb::RestoreRecord restores_in(const pb::MarkRecord& record) {
  pb::RestoreRecord restores = record.restores();
  if (record.standby().ByteSizeLong() != 0) {
    pb::RestoreJob& standby = *restores.add_jobs() = as_of_level_6(record.standby());
    standby.set_is_exclusive(true);
  }
  return restores;
}

pb::RestoreJob as_of_level_6(const pb::RestoreJob& standby) {
  pb::RestoreJob old;
  old.set_series(standby.series());
  old.set_number(standby.number());
  old.set_time_ms(standby.time_ms());
  old.set_low(standby.low());
  old.set_high(standby.high());
  old.set_next_number(standby.next_number());
  old.set_fence(standby.fence());
  old.set_replaces(standby.replaces());
  old.set_rollbacks(standby.rollbacks());
  return old;
}

// The instant's own time is by another cluster's clocks, which may be ahead.
uint64_t standby_time_ms(const pb::MarkRecord& record) {
  for (const pb::RestoreJob& job : record.restores().jobs()) {
    if (!job.is_exclusive()) continue;
    if (job.time_ms() == 0 || job.fed_ms() == 0) return std::max(job.time_ms(), job.fed_ms());
    return std::min(job.time_ms(), job.fed_ms());
  }
  return record.standby().time_ms();
}

bool applies(const pb::RestoreChange& change, const pb::MarkRecord& record) {
  return serialize(change.from()) == serialize(restores_in(record));
}

// An older program cannot see the jobs that forbid a new standby.
bool applies(const pb::StandbyChange& change, const pb::MarkRecord& record) {
  const bool has_jobs = !record.restores().jobs().empty() || !record.restores().ended().empty();
  if (has_jobs && change.from().ByteSizeLong() == 0) return false;
  return serialize(change.from()) == serialize(record.standby());
}

void set_restores(const pb::RestoreRecord& restores, pb::MarkRecord& record) {
  record.clear_standby();
  pb::RestoreRecord& kept = *record.mutable_restores() = restores;
  kept.clear_jobs();
  for (const pb::RestoreJob& job : restores.jobs()) {
    if (job.id() == 0) {
      *record.mutable_standby() = as_of_level_6(job);
    } else {
      *kept.add_jobs() = job;
    }
  }
}

// The new fence also keeps a change that was made before the rescue from applying.
void drop_restores(Era rescue, pb::MarkRecord& record) {
  pb::RestoreRecord& restores = *record.mutable_restores();
  restores.clear_jobs();
  restores.set_last_fence(std::max(restores.last_fence(), least_fence_in(rescue)));
}

}  // namespace roamtree::group

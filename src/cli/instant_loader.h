// Stores the rows that a backup has for a job's range, or compares them with the cluster's.
//
// Unless the job replaces its range, a row is stored only if its key is absent at that moment, so
// no write is overwritten. Otherwise the keys that no row will overwrite are erased first.
#pragma once

#include "cli/checked_backup.h"
#include "cli/job_owner.h"

namespace roamtree::cli {

// The owner must have raised its fence. Keys in `done` are left alone. Returns what to print.
std::string load_instant(JobOwner& owner, CheckedBackup& backup, const KeyRanges& done);
void print_dry_run(Client& client, const pb::RestoreJob& job, CheckedBackup& backup,
                   const KeyRanges& done);
// The first key of the range whose row is not the backup's, or "".
std::string first_unsaved_key(Client& client, const KeyRange& range, CheckedBackup& backup);
Failure holds_key(std::string_view key);

}  // namespace roamtree::cli

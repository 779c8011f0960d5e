// A standby: a cluster that `restore --follow` keeps up to date from another's folder of instants.
// backup/restore_jobs.h tells which process may do that, and how all others are kept out.
//
// The standby's job has the last instant that it holds whole, and the one that it is being brought
// to. The feeder records those before and after it applies any changes. Changes are whole rows, so
// applying them again does no harm. Whoever comes next therefore applies all that follows the first
// of those instants, up to the second at least. To *take over* is to do that once more, and to end
// the job. An instant is known by its series, number and time together, since two followers may
// have gone on from copies of one folder.
//
// A standby may have the only copy of writes that the other cluster has lost. So it is never
// brought past a *rollback*, which the follower notes in the folder after a rescue there.
#pragma once

#include "cli/backup_folder.h"
#include "cli/job_owner.h"

namespace roamtree::cli {

inline constexpr std::string_view kHowToBeginAgain =
    "to discard what it holds and begin again, restore once with --replace --new-standby";

// Raises the fence of a process that finds the first instant stored.
void fence_standby(JobOwner& owner, const BackupFolder& folder);
// Applies each new instant until SIGTERM or SIGINT.
void feed_standby(JobOwner& owner, const std::string& folder);
// Returns the time of the instant that a takeover would reach. Throws a Failure if it would fail.
uint64_t check_takeover(pb::RestoreJob standby, const BackupFolder& folder);
// Without `catches_up`, the standby stays at its instant, which must be whole.
void take_over(JobOwner& owner, const BackupFolder& folder, bool catches_up);

}  // namespace roamtree::cli

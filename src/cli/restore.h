// The restore command (docs/backups.md). It works in four steps:
//
//  1. It asks the cluster which restores are under way, and plans (backup/restore_jobs.h).
//  2. It reads all the files that the plan needs, and stops if any is unsound.
//  3. It claims its job, fences the range, and bars the backup's request IDs there (job_owner.h).
//  4. It stores the rows (instant_loader.h), and ends the job.
//
// A cluster that is a standby of the folder is given only what has changed (standby.h).
#pragma once

#include "cli/backup.h"

namespace roamtree::cli {

struct RestoreRequest : BackupRequest {
  // It is off because it undoes every write to the range since the backup. Turn it on to go back
  // to the backup on purpose (journal/bugs/restore-undid-later-sales.md).
  bool replace = false;
  // Skips step 2. It is off because it brings back keys that were erased since the backup. Turn it
  // on to refill a range that a rescue has lost in part (the same journal entry).
  bool only_absent = false;
  // It is off because it stores nothing. Turn it on to test a backup, or before using `replace`.
  bool dry_run = false;
  // Makes the cluster a standby, even one that has been that before. It is off because it undoes a
  // takeover. Turn it on once, by hand, to begin again (journal/a-standby-keeps-the-good-copy.md).
  bool new_standby = false;
  // The latest instant up to this time is wanted.
  std::optional<uint64_t> at_ms;
};

// `client` must have its own thread.
void restore(Client& client, const RestoreRequest& request);
// A dry run with no cluster.
void check_backup(const RestoreRequest& request);

}  // namespace roamtree::cli

// `backup --follow`: stores an instant in a folder every few seconds (backup_folder.h).
//
// An instant is reported only once its file is durable under its own name. That file also says
// where the reading of changes had got to, so a follower that is started again goes on from there.
// If the servers no longer have those changes, the next file holds those keys' rows afresh.
#pragma once

#include "cli/backup.h"
#include "cli/capture_runner.h"

namespace roamtree::cli {

// At SIGTERM or SIGINT it stores an instant that is later than the signal, and returns. It throws a
// Failure if it cannot.
void follow_into_folder(CaptureRunner& runner, const NewBackupRequest& request);

}  // namespace roamtree::cli

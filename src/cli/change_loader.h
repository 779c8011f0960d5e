// Applies files of changes to a cluster that nobody else writes to.
#pragma once

#include "cli/checked_backup.h"

namespace roamtree::cli {

// If it throws a Failure, some of the changes may have been made. `client` must have its own
// thread.
void load_changes(Client& client, CheckedBackup& changes, const KeyRange& range);

}  // namespace roamtree::cli

// The writes across groups that were under way when a group's servers were lost.
//
// Such a write is confirmed while its changes are still pins (group/intents.h), and only its
// deciding group knows whether it has committed. If that group survived, no orphan can tell. So:
//
//  1. A rescue collects the intents that the frozen groups have committed, and group 0 keeps them.
//  2. `backup-orphans` puts the pins that it cannot decide in its file's header.
//  3. `restore` adds those that group 0 lists to the file's rows, and names the others.
#pragma once

#include <set>
#include <string>

#include "cli/checked_backup.h"
#include "cli/job_owner.h"

namespace roamtree::cli {

// What the pin would do, and how to tell whether it did, as the end of a line about "a write".
std::string describe_pin(const pb::Pin& pin);
// These two are step 3.
std::set<uint64_t> find_rescued_commits(const JobOwner& cluster);
void apply_committed_pins(const std::set<uint64_t>& committed, CheckedBackup& backup);

}  // namespace roamtree::cli

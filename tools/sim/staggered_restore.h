// The disaster of the runs of the kind `staggered-restore` (docs/simulation.md).
#pragma once

#include "sim/nemesis.h"

namespace roamtree::sim {

// Backs up the servers of one group, moves some of its keys to other servers, and writes them
// there. Then it cuts the power of all, puts the backups back, and has each server start again at
// some time. No write is made to a disk that goes back, so every later answer can be right.
void restore_one_groups_servers(Nemesis& nemesis);

}  // namespace roamtree::sim

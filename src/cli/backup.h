// The backup and restore commands. In both, a path of "-" is the standard stream.
#pragma once

#include <string>

#include "roamtree/client.h"

namespace roamtree::cli {

// One scan of a live index, so not a point in time. A file is replaced only by a whole backup.
void backup(Client& client, const std::string& path);
// Stores nothing unless the whole file is sound. Keys that it does not hold are left alone. No
// request ID that had been run before the backup is run afterwards.
void restore(Client& client, const std::string& path);

}  // namespace roamtree::cli

// A server's snapshot in Prometheus's text format. docs/monitoring.md lists what is there.
#pragma once

#include <string>

#include "monitor/server_snapshot.h"

namespace roamtree::monitor {

// Also asks the kernel about this process, and about the disk that holds `directory`.
std::string metrics_of(const ServerSnapshot& snapshot, const std::string& directory);

}  // namespace roamtree::monitor

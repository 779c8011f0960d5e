// A server's snapshot in Prometheus's text format. docs/monitoring.md lists what is there.
#pragma once

#include <string>

#include "monitor/exposition.h"
#include "monitor/server_snapshot.h"

namespace roamtree::monitor {

// Also asks the kernel about the disk that holds `directory`.
void add_server(const ServerSnapshot& snapshot, const std::string& directory, Exposition& out);

}  // namespace roamtree::monitor

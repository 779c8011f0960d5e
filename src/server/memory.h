// Divides the operator's one memory budget among everything that a server keeps in memory.
//
// The budget is for the process's own memory. The kernel's page cache, which makes most reads of
// cold nodes quick, uses what the machine or the container has beyond it. journal/memory.md adds up
// the shares, and names the little that lies outside them.
#pragma once

#include <cstddef>

#include "net/quotas.h"
#include "server/server.h"
#include "store/directory.h"

namespace roamtree::server {

// The default settings add up to this budget.
inline constexpr size_t kUsualMemoryBytes = size_t{1} << 30;
inline constexpr size_t kLeastMemoryBytes = 192 << 20;

// Below the usual budget, every bound shrinks in proportion. Anything above it goes to clean
// and dirty nodes. This also sets how many replicas the planner may give the server.
void fit_in_memory(size_t bytes, ServerSettings& settings);
// The same for what callers can make the server's links hold.
void fit_in_memory(size_t bytes, net::QuotaSettings& quotas);
// Gives the node stores their shares of the replicas' bounds, which must have been fitted, and as
// many threads as the memory and the cores can keep busy.
void fit_disk_work(size_t bytes, size_t cores, replica::Settings& replica,
                   store::DirectorySettings& directory);

}  // namespace roamtree::server

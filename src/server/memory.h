// Divides one figure, the operator's, among all that a server keeps in memory.
//
// The figure is for the process's own memory. The kernel's page cache, which makes most reads of
// cold nodes quick, uses what the machine or the container has beyond it.
// journal/memory.md adds up the shares, and names the little that lies outside them.
#pragma once

#include <cstddef>

#include "server/server.h"

namespace roamtree::server {

// The settings' defaults add up to this.
inline constexpr size_t kUsualMemoryBytes = size_t{1} << 30;
inline constexpr size_t kLeastMemoryBytes = 192 << 20;

// With less than the usual, every bound shrinks in proportion. More all goes to cached nodes.
void fit_in_memory(size_t bytes, ServerSettings& settings);

}  // namespace roamtree::server

// What the servers spent between two moments, from the counters in their status or, for
// --server-pids, from the kernel.
#pragma once

#include <future>

#include "bench/settings.h"
#include "traffic/tally.h"

namespace roamtree::bench {

// Blocks until `end`, or until cut short. Leaves out a server that was down at either moment, or
// whose CPU time fell.
Costs measure_servers(const Settings& settings, Instant start, Instant end,
                      const std::future<void>& cut_short);

}  // namespace roamtree::bench

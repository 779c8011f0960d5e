// What the servers spent between two moments, from the counters in their status or, for
// --server-pids, from the kernel.
#pragma once

#include <future>

#include "bench/settings.h"
#include "traffic/tally.h"

namespace roamtree::bench {

struct ServerCosts {
  Costs spent;
  // Those that were not heard at one of the two moments, or that restarted in between.
  uint32_t servers_left_out = 0;
};

// Each server's totals since it started, by its name.
using Counters = std::map<std::string, Costs>;

// A server has restarted if any of its totals fell.
ServerCosts growth_between(const Counters& before, const Counters& after);

// Blocks until `end`, or until cut short.
ServerCosts measure_servers(const Settings& settings, Instant start, Instant end,
                            const std::future<void>& cut_short);

}  // namespace roamtree::bench

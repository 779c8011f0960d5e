#pragma once

#include <cstdint>

namespace roamtree::walk {

struct WalkerCounters {
  uint64_t ships = 0;
  // Whole nodes received.
  uint64_t fetches = 0;
  // Requests sent. One may be about many leaves, and serve many reads.
  uint64_t version_checks = 0;
  uint64_t patches = 0;
  uint64_t leased_reads = 0;
  uint64_t back_ups = 0;
  // Continuations that a client sent through a relay, or that a server relayed.
  uint64_t relayed = 0;
  // Reads that a relay answered from a copy.
  uint64_t shared_reads = 0;
};

}  // namespace roamtree::walk

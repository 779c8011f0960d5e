// What the homes on one server have done since it started, for metrics and for measuring load.
#pragma once

#include <cstdint>

namespace roamtree::home {

struct Counters {
  uint64_t lookups = 0;
  uint64_t scans = 0;
  uint64_t writes = 0;
  uint64_t fetches = 0;
  uint64_t checks = 0;
  // Continuations and fetches that reached the top branch's home.
  uint64_t top_visits = 0;
  uint64_t rejected = 0;
  uint64_t moves = 0;
  // Continuations that homes have taken.
};

}  // namespace roamtree::home

// Looks for an order of one key's accesses that respects real time and gives each what it needs.
// The search is exact: its short cuts skip only orders that are no better than one that it tries.
#pragma once

#include <cstdint>
#include <vector>

#include "check/access.h"

namespace roamtree::check {

enum class Answer { kPossible, kImpossible, kGaveUp };

struct SearchResult {
  Answer answer;
  // Unless possible: the end of the access that no order tried got past.
  Instant stuck_at;
  // In a search over several keys: those that were to blame there, the likeliest first.
  std::vector<uint32_t> suspects;
};

// States are remembered by hash. A collision could report a false violation, never hide a true one.
inline uint64_t scramble(uint64_t x) {
  x = (x + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 29)) * 0x94d049bb133111eb;
  return (x ^ (x >> 32)) * 0xd6e8feb86659fd93;
}

// Enough to pass a history with no backtracking, several times over.
inline constexpr uint64_t kStepsPerAccess = 8;

// Enough spare steps for a history that needs only local backtracking.
inline constexpr uint64_t kQuickSearchSteps = 50'000;

// Gives up after a few steps for each access and `spare_steps` more.
SearchResult find_order(KeyHistory key, uint64_t spare_steps);

}  // namespace roamtree::check

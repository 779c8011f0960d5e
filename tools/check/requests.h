// The writes of a history that may have run. Calls that share a request ID and its key are one
// request, which takes effect between the first call's start and the first answer.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "check/checker.h"

namespace roamtree::check {

struct Request {
  Instant start;
  // kNever if no call was answered.
  Instant end;
  // Indexes into History::calls: the call that began it and the one that told its result.
  uint32_t first_call = 0;
  uint32_t call = 0;
  bool retried = false;
  // Unless zero, different requests were made with one ID and none was answered. They have this
  // number, and at most one of them takes effect.
  uint32_t rivalry = 0;
  // If no call was answered: the later ones, which repeated `call`.
  std::vector<uint32_t> repeats;
};

// Uses the calls with these indexes. Adds a violation wherever the calls that share a request ID
// contradict each other.
std::vector<Request> requests_in(const History& history, std::span<const uint32_t> calls,
                                 std::vector<Violation>& violations);

// When a row may be gone that was given `ttl` by a request that began at `start`.
Instant earliest_expiry(const History& history, Instant start,
                        std::optional<std::chrono::milliseconds> ttl);

}  // namespace roamtree::check

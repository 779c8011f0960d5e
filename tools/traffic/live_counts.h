// One client's totals so far, which may be read while it runs, from another process if they are in
// shared memory. Only the client writes them.
#pragma once

#include <array>
#include <atomic>

#include "traffic/tally.h"

namespace roamtree::traffic {

struct alignas(64) LiveCounts {
  std::atomic<uint64_t> served;
  std::atomic<uint64_t> slow;
  std::atomic<uint64_t> errors;
  std::atomic<uint64_t> wrong_answers;
  std::atomic<uint64_t> in_flight;
  // The operations that a capacity is judged by.
  std::array<std::atomic<uint64_t>, kCategoryNames.size()> judged;
  std::array<std::atomic<uint64_t>, kCategoryNames.size()> judged_slow;
  std::atomic<uint64_t> judged_errors;
  // The reader sets this one, to end the stage early.
  std::atomic<bool> dismissed;
};

}  // namespace roamtree::traffic

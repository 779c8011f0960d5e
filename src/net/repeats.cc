#include "net/repeats.h"

#include <algorithm>

namespace roamtree::net {

bool Repeats::is_new(uint64_t number) {
  if (number <= highest_) return missing_.erase(number) != 0;
  const uint64_t oldest = number - std::min(number, kMemory) + 1;
  missing_.erase(missing_.begin(), missing_.lower_bound(oldest));
  for (uint64_t skipped = std::max(highest_ + 1, oldest); skipped < number; skipped++) {
    missing_.insert(skipped);
  }
  highest_ = number;
  return true;
}

}  // namespace roamtree::net

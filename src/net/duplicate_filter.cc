#include "net/duplicate_filter.h"

#include <algorithm>

#include "base/bound.h"

namespace roamtree::net {
namespace {

const Bound kNumbersKept{"packets that may overtake another", DuplicateFilter::kMemory,
                         /*least=*/1};

}  // namespace

bool DuplicateFilter::is_new(uint64_t number) {
  if (number <= highest_) return missing_.erase(number) != 0;
  const uint64_t oldest = number - std::min<uint64_t>(number, kNumbersKept.value()) + 1;
  kNumbersKept.note_use(number - (missing_.empty() ? highest_ + 1 : *missing_.begin()));
  missing_.erase(missing_.begin(), missing_.lower_bound(oldest));
  for (uint64_t skipped = std::max(highest_ + 1, oldest); skipped < number; skipped++) {
    missing_.insert(skipped);
  }
  highest_ = number;
  return true;
}

}  // namespace roamtree::net

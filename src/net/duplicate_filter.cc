#include "net/duplicate_filter.h"

#include <algorithm>

#include "base/bound.h"

namespace roamtree::net {
namespace {

const Bound kNumbersKept{"packets that may overtake another", DuplicateFilter::kMemory,
                         /*least=*/1};

}  // namespace

bool DuplicateFilter::is_new(uint64_t number) {
  if (number <= highest_) {
    const uint64_t behind = highest_ - number;
    if (kNumbersKept.is_reached_by(behind) || seen_[behind]) return false;
    seen_[behind] = true;
    return true;
  }
  kNumbersKept.note_use(number - highest_ - 1);
  seen_ <<= std::min(number - highest_, kMemory);
  seen_[0] = true;
  highest_ = number;
  return true;
}

}  // namespace roamtree::net

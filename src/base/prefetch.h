// Asks the processor for memory that will soon be needed.
#pragma once

#include <cstddef>

namespace roamtree {

template <size_t kBytes>
[[gnu::always_inline]] inline void prefetch(const void* start) {
  constexpr size_t kCacheLineBytes = 64;
#pragma GCC unroll 8
  for (size_t offset = 0; offset < kBytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset);
  }
}

}  // namespace roamtree

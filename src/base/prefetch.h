// Asks the processor for memory that will soon be needed.
//
// GCC takes a function that only prefetches to have no effect, and silently drops every call of it.
// So each of these includes an empty `asm volatile`, which keeps all its callers too.
#pragma once

#include <cstddef>
#include <string_view>

namespace roamtree {

inline constexpr size_t kCacheLineBytes = 64;

template <size_t kBytes>
[[gnu::always_inline]] inline void prefetch(const void* start) {
#pragma GCC unroll 8
  for (size_t offset = 0; offset < kBytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset);
  }
  asm volatile("");
}

[[gnu::always_inline]] inline void prefetch(std::string_view bytes) {
  for (size_t at = 0; at < bytes.size(); at += kCacheLineBytes) __builtin_prefetch(&bytes[at]);
  __builtin_prefetch(bytes.end());
  asm volatile("");
}

// For a key's place in one of Abseil's hash tables, whose own function must be inlined to survive.
template <typename Table, typename Key>
[[gnu::flatten]] void prefetch_key(const Table& table, const Key& key) {
  table.prefetch(key);
  asm volatile("");
}

}  // namespace roamtree

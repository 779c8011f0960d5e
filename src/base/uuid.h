// The time in a UUID of version 7, such as a request ID: its first 48 bits, in Unix milliseconds.
#pragma once

#include <cstddef>
#include <cstdint>
#include <ranges>
#include <span>

namespace roamtree {

inline constexpr size_t kUuidTimeBytes = 6;
// A request ID dated further ahead is refused, since it would have to be remembered for too long.
inline constexpr uint64_t kMostFutureMs = 10 * 60 * 1000;

// Safe on any range of bytes, however short.
uint64_t uuid_time_ms(const auto& bytes) {
  uint64_t ms = 0;
  for (const uint8_t byte : std::views::take(bytes, kUuidTimeBytes)) ms = ms << 8 | byte;
  return ms;
}

inline void set_uuid_time_ms(std::span<uint8_t> bytes, uint64_t ms) {
  for (size_t i = 0; i < kUuidTimeBytes; i++) bytes[i] = ms >> (8 * (kUuidTimeBytes - 1 - i));
}

}  // namespace roamtree

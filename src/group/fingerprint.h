// Hashes of what a write asks for. A retry record holds one, so that the record never answers a
// different request that happens to carry the same ID (see retry_records.h).
//
// Fingerprints are saved and sent between groups, so these functions must never change.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

#include "group/logged_write.h"

namespace roamtree::group {

inline uint64_t hash_with_seed(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// Covers what the write asks for, but not how it travels: a retry may come under another policy.
inline uint64_t fingerprint(const LoggedWrite& write) {
  const uint64_t options =
      write.ttl_ms << 5 | uint64_t{write.return_previous} << 4 | uint64_t{write.if_present} << 3 |
      uint64_t{static_cast<uint32_t>(write.kind)} << 1 | uint64_t{write.if_value.has_value()};
  return hash_with_seed(write.if_value.value_or(""), hash_with_seed(write.value, options));
}

// For a write with a session ID. Its record is not filed by key or by date, so the fingerprint
// covers those too. It is never zero.
inline uint64_t session_fingerprint(const LoggedWrite& write) {
  return hash_with_seed(write.key, fingerprint(write) ^ write.session_id.created_ms) | 1;
}

}  // namespace roamtree::group

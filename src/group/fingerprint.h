// Hashes of what a write asks for. A retry record holds one, so that the record never answers a
// different request that happens to carry the same ID (see retry_records.h).
//
// Fingerprints are saved and sent between groups, so these functions must never change.
#pragma once

#include <xxhash.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "base/features.h"
#include "group/logged_write.h"
#include "tree/rows.h"

namespace roamtree::group {

inline uint64_t hash_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

inline uint64_t hash_of(uint64_t first, uint64_t second, uint64_t third) {
  std::array<char, 3 * sizeof(uint64_t)> bytes{};
  tree::put_fixed(bytes.data(), first);
  tree::put_fixed(bytes.data() + sizeof(uint64_t), second);
  tree::put_fixed(bytes.data() + 2 * sizeof(uint64_t), third);
  return XXH3_64bits(bytes.data(), bytes.size());
}

// XXH3 mixes its seed with a short input by little more than XOR. So two seeds that are close give
// one hash for two inputs that are close, and a seed must itself be a hash.
inline uint64_t hash_with_seed(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// Covers what the write asks for, but not how it travels: a retry may come under another policy.
// `level` is that of the group when it made the record.
inline uint64_t fingerprint(const LoggedWrite& write, FeatureLevel level) {
  const uint64_t kind = static_cast<uint32_t>(write.kind);
  const uint64_t flags = write.ttl_ms << 5 | uint64_t{write.return_previous} << 4 |
                         uint64_t{write.if_present} << 3 | uint64_t{write.if_value.has_value()};
  const std::string_view if_value = write.if_value.value_or("");
  if (write.kind > pb::Write::BAR_DATES) {
    return hash_of(kind, hash_of(flags, hash_of(write.value), hash_of(if_value)), 0);
  }
  // The first five kinds share a word with the flags, in which later ones would collide.
  const uint64_t options = flags | kind << 1;
  if (level < kUnseededFingerprints) {
    return hash_with_seed(if_value, hash_with_seed(write.value, options));
  }
  return hash_of(options, hash_of(write.value), hash_of(if_value));
}

// For a write with a session ID. Its record is not filed by key or by date, so the fingerprint
// covers those too. It also covers the nonce, which two copies of a client draw differently. It is
// odd.
inline uint64_t session_fingerprint(const LoggedWrite& write, FeatureLevel level) {
  const uint64_t request = fingerprint(write, level);
  const uint64_t date_ms = write.session_id.created_ms;
  if (level < kUnseededFingerprints) return hash_with_seed(write.key, request ^ date_ms) | 1;
  const uint64_t without_nonce = hash_of(request, hash_of(write.key), date_ms);
  return (write.nonce == 0 ? without_nonce : hash_of(without_nonce, write.nonce, 0)) | 1;
}

// For the cancellation of a write with a session ID. It is even, and so no write's. A claim or a
// take may be cancelled at several keys of one group, and a move may part those, so each needs a
// record of its own.
inline uint64_t cancellation_fingerprint(std::string_view key, FeatureLevel level) {
  return (level < kCancellationsByKey ? 0 : hash_of(key) << 2) | 2;
}

// A record does not say at which level it was made, and it may have come from another group. So a
// search tries a level for each kind of fingerprint.
inline constexpr std::array kFingerprintLevels{kUnseededFingerprints, kFirstFeatureLevel};

}  // namespace roamtree::group

// Hashes of what a write asks for. A retry record holds one, so that the record never answers a
// different request that happens to carry the same ID (see retry_records.h).
//
// Fingerprints are saved and sent between groups, so these functions must never change.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/features.h"
#include "group/logged_write.h"

namespace roamtree::group {

uint64_t hash_of(std::string_view bytes);

// XXH3 mixes its seed with a short input by little more than XOR. So two seeds that are close give
// one hash for two inputs that are close, and a seed must itself be a hash.
uint64_t hash_with_seed(std::string_view bytes, uint64_t seed);

// Covers what the write asks for, but not how it travels: a retry may come under another policy.
// `level` is that of the group when it made the record.
uint64_t fingerprint(const LoggedWrite& write, FeatureLevel level);

// For a write with a session ID. Its record is not filed by key or by date, so the fingerprint
// covers those too. It also covers the nonce, which two copies of a client draw differently. It is
// odd.
uint64_t session_fingerprint(const LoggedWrite& write, FeatureLevel level);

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

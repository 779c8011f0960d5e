#include "group/fingerprint.h"

// Most inputs have a size that is known here, and their hashes then take a few instructions.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace roamtree::group {
namespace {

uint64_t hash_of_words(uint64_t first, uint64_t second, uint64_t third) {
  const std::array words{first, second, third};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace

uint64_t hash_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

uint64_t hash_with_seed(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

[[gnu::flatten]] uint64_t fingerprint(const LoggedWrite& write, FeatureLevel level) {
  const uint64_t kind = static_cast<uint32_t>(write.kind);
  const uint64_t flags = write.ttl_ms << 5 | uint64_t{write.return_previous} << 4 |
                         uint64_t{write.if_present} << 3 | uint64_t{write.if_value.has_value()};
  const std::string_view if_value = write.if_value.value_or("");
  if (write.kind > pb::Write::BAR_DATES) {
    return hash_of_words(kind, hash_of_words(flags, hash_of(write.value), hash_of(if_value)), 0);
  }
  // The first five kinds share a word with the flags, in which later ones would collide.
  const uint64_t options = flags | kind << 1;
  if (level < kUnseededFingerprints) {
    return hash_with_seed(if_value, hash_with_seed(write.value, options));
  }
  return hash_of_words(options, hash_of(write.value), hash_of(if_value));
}

[[gnu::flatten]] uint64_t session_fingerprint(const LoggedWrite& write, FeatureLevel level) {
  const uint64_t request = fingerprint(write, level);
  const uint64_t date_ms = write.session_id.created_ms;
  if (level < kUnseededFingerprints) return hash_with_seed(write.key, request ^ date_ms) | 1;
  const uint64_t without_nonce = hash_of_words(request, hash_of(write.key), date_ms);
  return (write.nonce == 0 ? without_nonce : hash_of_words(without_nonce, write.nonce, 0)) | 1;
}

}  // namespace roamtree::group

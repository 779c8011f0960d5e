// A watch's queries about marks have a tag in their nonces (home/marks/backup_instant.h). Servers
// below the feature level kMarkHistory would close the link at a field that said the same.
#pragma once

#include <cstdint>

namespace roamtree {

inline constexpr uint64_t kWatchNonceMask = 0xffff'ff00'0000'0000;
inline constexpr uint64_t kWatchNonceTag = 0x9d3a'c500'0000'0000;

constexpr uint64_t as_watch_nonce(uint64_t random) {
  return (random & ~kWatchNonceMask) | kWatchNonceTag;
}
constexpr bool is_watch_nonce(uint64_t nonce) { return nonce == as_watch_nonce(nonce); }

}  // namespace roamtree

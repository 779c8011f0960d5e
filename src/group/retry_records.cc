#include "group/retry_records.h"

#include <xxhash.h>

#include "base/keys.h"

namespace roamtree::group {
namespace {

// A session may hold what is free, divided by this. One that is alone gets a fifth of the limit.
constexpr uint64_t kShareDivisor = 4;

uint64_t hash_of(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace

uint64_t fingerprint(const pb::Write& write) {
  const uint64_t options = write.ttl_ms() << 5 | uint64_t{write.return_previous()} << 4 |
                           uint64_t{write.if_present()} << 3 |
                           uint64_t{static_cast<uint32_t>(write.kind())} << 1 |
                           uint64_t{write.has_if_value()};
  return hash_of(write.if_value(), hash_of(write.value(), options));
}

uint64_t fingerprint(std::string_view key, const pb::Write& write) {
  return hash_of(key, fingerprint(write) ^ write.session_id().created_ms()) | 1;
}

bool has_room_for_session(Usage all_sessions, uint64_t bytes) {
  return bytes <= all_sessions.free() / kShareDivisor;
}

bool has_room_in_request_id_table(Usage request_id_table, uint64_t value_bytes) {
  return request_id_table.free() > request_id_table.limit / 2 * value_bytes / kMaxValueBytes;
}

}  // namespace roamtree::group

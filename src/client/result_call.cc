#include "client/result_call.h"

#include <fmt/format.h>

#include "base/keys.h"

namespace roamtree::client {

std::string key_error(std::string_view key) {
  if (is_key(key)) return "";
  return fmt::format("The key is {} bytes long; use a key of 1 to {} bytes.", key.size(),
                     kMaxKeyBytes);
}

std::string row_error(std::string_view key, std::string_view value) {
  if (value.size() <= kMaxValueBytes) return key_error(key);
  return fmt::format("The value is {} bytes long; use a value of at most {} bytes.", value.size(),
                     kMaxValueBytes);
}

// A bound may be a byte longer than a key, so that a caller can begin just after the longest.
std::string range_error(std::string_view from, std::string_view to) {
  if (std::max(from.size(), to.size()) <= kMaxKeyBytes + 1) return "";
  return fmt::format("A bound of the range is too long; use at most {} bytes.", kMaxKeyBytes);
}

std::string ttl_error(std::optional<std::chrono::milliseconds> ttl) {
  if (!ttl || (*ttl >= 1ms && *ttl <= kMaxTtl)) return "";
  return "The time to live is out of range; use one from a millisecond to a hundred years.";
}

}  // namespace roamtree::client

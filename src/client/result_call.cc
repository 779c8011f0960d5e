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

std::string ttl_error(std::optional<std::chrono::milliseconds> ttl) {
  if (!ttl || (*ttl >= 1ms && *ttl <= kMaxTtl)) return "";
  return "The time to live is out of range; use one from a millisecond to a hundred years.";
}

}  // namespace roamtree::client

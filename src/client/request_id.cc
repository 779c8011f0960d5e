// UUIDs of version 7, as in RFC 9562: 48 bits of Unix milliseconds, then random bits.
#include "client/request_id.h"

#include <fmt/format.h>
#include <sys/random.h>

#include <charconv>

#include "base/check.h"
#include "base/uuid.h"
#include "net/system_clock.h"

namespace roamtree {
namespace {

constexpr size_t kVersionByte = 6;
constexpr size_t kVariantByte = 8;
constexpr uint8_t kVersion = 0x70;
constexpr uint8_t kVersionMask = 0xf0;
constexpr uint8_t kVariant = 0x80;
constexpr uint8_t kVariantMask = 0xc0;
constexpr size_t kTextLength = 36;

bool follows_hyphen(size_t byte) { return byte == 4 || byte == 6 || byte == 8 || byte == 10; }

// Makes a UUID of random bytes.
RequestId stamped(RequestId id, WallTime created) {
  set_uuid_time_ms(id.bytes, to_unix_ms(created));
  id.bytes[kVersionByte] = (id.bytes[kVersionByte] & ~kVersionMask) | kVersion;
  id.bytes[kVariantByte] = (id.bytes[kVariantByte] & ~kVariantMask) | kVariant;
  return id;
}

}  // namespace

RequestId client::make_request_id(WallTime created, Random& random) {
  RequestId id;
  for (uint8_t& byte : id.bytes) byte = static_cast<uint8_t>(random.next());
  return stamped(id, created);
}

WallTime client::created_at(const RequestId& id) { return from_unix_ms(uuid_time_ms(id.bytes)); }

RequestId RequestId::generate() {
  RequestId id;
  RT_CHECK(getentropy(id.bytes.data(), id.bytes.size()) == 0);
  return stamped(id, net::SystemClock().wall());
}

std::optional<RequestId> RequestId::parse(std::string_view text) {
  if (text.size() != kTextLength) return std::nullopt;
  RequestId id;
  const char* next = text.data();
  for (size_t i = 0; i < id.bytes.size(); i++, next += 2) {
    if (follows_hyphen(i) && *next++ != '-') return std::nullopt;
    if (std::from_chars(next, next + 2, id.bytes[i], 16).ptr != next + 2) return std::nullopt;
  }
  if ((id.bytes[kVersionByte] & kVersionMask) != kVersion) return std::nullopt;
  if ((id.bytes[kVariantByte] & kVariantMask) != kVariant) return std::nullopt;
  return id;
}

std::string RequestId::to_string() const {
  std::string text;
  for (size_t i = 0; i < bytes.size(); i++) {
    text += fmt::format("{}{:02x}", follows_hyphen(i) ? "-" : "", bytes[i]);
  }
  return text;
}

}  // namespace roamtree

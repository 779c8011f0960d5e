#include "traffic/records.h"

#include <endian.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <cstring>

namespace roamtree::traffic {
namespace {

constexpr std::string_view kWideTemplate = "bookings/0000000000000000/seats/0000000000000000";
constexpr size_t kWideMajorAt = 9;
constexpr size_t kWideMinorAt = 32;
constexpr size_t kHexDigits = 16;

void write_hex(uint64_t number, char* digits) {
  for (size_t i = kHexDigits; number != 0; number >>= 4) {
    digits[--i] = "0123456789abcdef"[number & 15];
  }
}

bool read_hex(const char* digits, uint64_t& number) {
  return std::from_chars(digits, digits + kHexDigits, number, 16).ptr == digits + kHexDigits;
}

template <typename Number>
Number load(const char* from) {
  Number number;
  std::memcpy(&number, from, sizeof number);
  return number;
}

template <typename Number>
void store(Number number, char* to) {
  std::memcpy(to, &number, sizeof number);
}

// Over all of the value but its last four bytes, where the checksum goes.
uint32_t checksum(Key key, std::string_view value) {
  return htole32(XXH3_64bits_withSeed(value.data(), value.size() - sizeof(uint32_t), key.hash()));
}

}  // namespace

std::string Records::encode(Key key) const {
  if (shape_ == Shape::kWide) {
    std::string text(kWideTemplate);
    write_hex(key.major, &text[kWideMajorAt]);
    write_hex(key.minor, &text[kWideMinorAt]);
    return text;
  }
  std::string bytes(key_bytes(), '\0');
  store(htobe64(key.major), &bytes[0]);
  store(htobe64(key.minor), &bytes[8]);
  return bytes;
}

std::optional<Key> Records::decode(std::string_view bytes) const {
  if (bytes.size() != key_bytes()) return std::nullopt;
  if (shape_ == Shape::kSmall) {
    return Key{be64toh(load<uint64_t>(&bytes[0])), be64toh(load<uint64_t>(&bytes[8]))};
  }
  const auto as_in_template = [&](size_t from, size_t to) {
    return bytes.substr(from, to - from) == kWideTemplate.substr(from, to - from);
  };
  Key key;
  const bool valid = as_in_template(0, kWideMajorAt) && read_hex(&bytes[kWideMajorAt], key.major) &&
                     as_in_template(kWideMajorAt + kHexDigits, kWideMinorAt) &&
                     read_hex(&bytes[kWideMinorAt], key.minor);
  return valid ? std::optional(key) : std::nullopt;
}

std::string Records::make_value(Key key, uint32_t writer, uint64_t nonce) const {
  std::string value(value_bytes(), '\0');
  store(htole32(writer), &value[0]);
  // Both sizes leave room for whole words. The checksum overwrites half of the last.
  for (size_t at = sizeof writer; at < value.size(); at += sizeof nonce) {
    nonce = mix(nonce);
    store(htole64(nonce), &value[at]);
  }
  store(checksum(key, value), &value[value.size() - sizeof(uint32_t)]);
  return value;
}

std::optional<uint32_t> Records::writer_of(Key key, std::string_view value) const {
  if (value.size() != value_bytes() ||
      load<uint32_t>(&value[value.size() - sizeof(uint32_t)]) != checksum(key, value)) {
    return std::nullopt;
  }
  return le32toh(load<uint32_t>(&value[0]));
}

}  // namespace roamtree::traffic

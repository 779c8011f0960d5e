#include "traffic/records.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

namespace roamtree::traffic {
namespace {

constexpr std::string_view kWideTemplate = "bookings/0000000000000000/seats/0000000000000000";
constexpr size_t kWideMajorAt = 9;
constexpr size_t kWideMinorAt = 32;
constexpr size_t kHexDigits = 16;
constexpr size_t kMaxRecordedValueBytes = 100;

void write_hex(uint64_t number, char* digits) {
  for (size_t i = kHexDigits; number != 0; number >>= 4) {
    digits[--i] = "0123456789abcdef"[number & 15];
  }
}

bool read_hex(const char* digits, uint64_t& number) {
  return std::from_chars(digits, digits + kHexDigits, number, 16).ptr == digits + kHexDigits;
}

template <typename Number>
void store(Number number, char* to) {
  std::memcpy(to, &number, sizeof number);
}

// Calls `visit(index, byte)` for each byte of a value that is too short to be unique.
void visit_short_value(Key key, size_t size, const auto& visit) {
  uint64_t word = size == 0 ? 0 : mix(key.hash(), size);
  for (size_t at = 0; at < size; ++at) {
    if (at == sizeof word) word = mix(word);
    visit(at, static_cast<char>(word >> at % sizeof word * 8));
  }
}

}  // namespace

Records::Records(Format format)
    : format_(format),
      key_bytes_(format == Format::kSmall ? kSmallKeyBytes : 48),
      value_bytes_(format == Format::kSmall ? Sizes{20, 20} : Sizes{100, 100}) {}

Records::Records(const Shape& shape, uint64_t seats)
    : drawn_keys_(std::make_shared<DrawnKeys>(shape.keys, seats)),
      key_bytes_(shape.keys.bytes.most),
      value_bytes_(shape.value_bytes) {}

std::string Records::encode(Key key) const {
  if (drawn_keys_) return drawn_keys_->encode(key);
  if (format_ == Format::kWide) {
    std::string text(kWideTemplate);
    write_hex(key.major, &text[kWideMajorAt]);
    write_hex(key.minor, &text[kWideMinorAt]);
    return text;
  }
  std::array<char, kSmallKeyBytes> bytes;
  store(htobe64(key.major), &bytes[0]);
  store(htobe64(key.minor), &bytes[8]);
  return {bytes.data(), bytes.size()};
}

std::optional<Key> Records::decode_text_or_drawn(std::string_view bytes) const {
  if (drawn_keys_) return drawn_keys_->decode(bytes);
  if (bytes.size() != key_bytes()) return std::nullopt;
  const auto as_in_template = [&](size_t from, size_t to) {
    return bytes.substr(from, to - from) == kWideTemplate.substr(from, to - from);
  };
  Key key;
  const bool valid = as_in_template(0, kWideMajorAt) && read_hex(&bytes[kWideMajorAt], key.major) &&
                     as_in_template(kWideMajorAt + kHexDigits, kWideMinorAt) &&
                     read_hex(&bytes[kWideMinorAt], key.minor);
  return valid ? std::optional(key) : std::nullopt;
}

std::string Records::make_value(Key key, uint32_t writer, uint64_t nonce, bool recorded) const {
  size_t size = size_of_value(nonce);
  if (recorded) size = std::clamp(size, kUniqueValueBytes, kMaxRecordedValueBytes);
  std::string value(size, '\0');
  if (size < kUniqueValueBytes) {
    visit_short_value(key, size, [&](size_t at, char byte) { value[at] = byte; });
    return value;
  }
  store(htole32(writer), &value[0]);
  for (size_t at = sizeof writer; at < size; at += sizeof nonce) {
    nonce = mix(nonce);
    store(htole64(nonce), &value[std::min(at, size - sizeof nonce)]);
  }
  store(checksum(key, value), &value[size - sizeof(uint32_t)]);
  return value;
}

bool Records::is_short_value_of(Key key, std::string_view value) const {
  bool is_valid = value.size() >= value_bytes_.least && value.size() <= value_bytes_.most;
  visit_short_value(key, value.size(),
                    [&](size_t at, char byte) { is_valid &= value[at] == byte; });
  return is_valid;
}

}  // namespace roamtree::traffic

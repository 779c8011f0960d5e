// Fixed layouts in bytes that need not be aligned, and packet fields whose length is filled in
// last.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/check.h"
#include "net/fields.h"

namespace roamtree::net {

static_assert(std::endian::native == std::endian::little);

// A type with no padding, so that all its bytes are defined.
template <typename Type>
concept Flat = std::has_unique_object_representations_v<Type>;

// These take from the start of `from`, or return false if it is too short.
[[gnu::always_inline]] inline bool take_flat(std::string_view& from, Flat auto& value) {
  if (from.size() < sizeof value) return false;
  std::memcpy(&value, from.data(), sizeof value);
  from.remove_prefix(sizeof value);
  return true;
}

[[gnu::always_inline]] inline bool take_view(std::string_view& from, size_t size,
                                             std::string_view& view) {
  if (from.size() < size) return false;
  view = {from.data(), size};
  from.remove_prefix(size);
  return true;
}

std::string_view bytes_of(const Flat auto& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// A field's tag and length, always in six bytes. Protocol Buffers allows a number to be spelled
// with more bytes than it needs.
struct FieldStart {
  FieldStart(int number, size_t size) {
    RT_CHECK(size < size_t{1} << 28);
    const uint32_t tag = bytes_tag(number);
    bytes[0] = static_cast<uint8_t>(tag | 0x80);
    bytes[1] = static_cast<uint8_t>(tag >> 7);
    bytes[2] = static_cast<uint8_t>(size | 0x80);
    bytes[3] = static_cast<uint8_t>(size >> 7 | 0x80);
    bytes[4] = static_cast<uint8_t>(size >> 14 | 0x80);
    bytes[5] = static_cast<uint8_t>(size >> 21);
  }

  uint8_t bytes[6];
};

}  // namespace roamtree::net

// The integers and limits that nodes and packed rows share.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace roamtree::tree {

// Well above what users may store, since retry records wrap a key and a value, and low enough that
// a row and two fences always fit in a node.
inline constexpr size_t kMaxRowKeyBytes = 4096;
inline constexpr size_t kMaxRowValueBytes = 32768;

static_assert(std::endian::native == std::endian::little, "the formats are little-endian");

template <typename T>
T load(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

// Each `put` returns the end of what it wrote.
template <typename T>
char* put_fixed(char* to, T value) {
  std::memcpy(to, &value, sizeof value);
  return to + sizeof value;
}

inline char* put_bytes(char* to, std::string_view bytes) {
  return std::copy_n(bytes.data(), bytes.size(), to);
}

// Seven bits a byte, the lowest first.
inline constexpr size_t kMaxVarintBytes = 10;

constexpr size_t varint_size(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

inline char* put_varint(char* to, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *to++ = static_cast<char>(value | 0x80);
  *to++ = static_cast<char>(value);
  return to;
}

// Removes a varint from the front of `from`. False if it is cut short or too long.
inline bool take_varint(std::string_view& from, uint64_t& value) {
  value = 0;
  for (int shift = 0; shift < 64 && !from.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(from.front());
    from.remove_prefix(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return true;
  }
  return false;
}

// The size as a varint, and then the bytes.
inline char* put_sized(char* to, std::string_view bytes) {
  return put_bytes(put_varint(to, bytes.size()), bytes);
}

// Each of these removes something from the front of `from`, and returns false if it is not there.
inline bool take_bytes(std::string_view& from, uint64_t size, std::string_view& bytes) {
  if (size > from.size()) return false;
  bytes = {from.data(), size};
  from.remove_prefix(size);
  return true;
}

inline bool take_sized(std::string_view& from, size_t most, std::string_view& bytes) {
  uint64_t size = 0;
  return take_varint(from, size) && size <= most && take_bytes(from, size, bytes);
}

template <typename T>
bool take_fixed(std::string_view& from, T& value) {
  if (sizeof(T) > from.size()) return false;
  value = load<T>(from.data());
  from.remove_prefix(sizeof(T));
  return true;
}

// Reads a varint without checks, from bytes that take_varint has already accepted.
inline uint64_t read_sound_varint(const char*& from) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = static_cast<uint8_t>(*from++);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) [[likely]] {
      return value;
    }
  }
}

// Where a row's expiry time came from. It is stored as so many needless bytes at the end of that
// time's varint, which earlier releases read past. Only the row's own group has a use for it, and
// kUnknown is never wrong.
enum class Origin : uint8_t {
  // It may have been loaded, or have been changed since it was given.
  kUnknown,
  // From a time to live. It is still the time that was given (group/given_ends.h).
  kGiven,
  // From a time to live, but changed since.
  kMoved,
  // As kUnknown, but moved ahead since any load (group/loaded_ends.h).
  kLoadedAndMoved,
};
inline constexpr Origin kLastOrigin = Origin::kLoadedAndMoved;

constexpr size_t expiry_size(uint64_t expiry, Origin origin) {
  const size_t size = varint_size(expiry) + static_cast<size_t>(origin);
  return size <= kMaxVarintBytes ? size : varint_size(expiry);
}

inline char* put_expiry(char* to, uint64_t expiry, Origin origin) {
  char* const end = to + expiry_size(expiry, origin);
  for (to = put_varint(to, expiry); to != end; *to++ = 0) to[-1] |= static_cast<char>(0x80);
  return end;
}

// `size` is that of the varint from which the time was read.
constexpr Origin origin_of(uint64_t expiry, size_t size) {
  const size_t needless = size - varint_size(expiry);
  return needless <= static_cast<size_t>(kLastOrigin) ? static_cast<Origin>(needless)
                                                      : Origin::kUnknown;
}

// As `text.starts_with(start)`. Keys are short, so a call to memcmp would cost more than its work.
[[gnu::always_inline]] inline bool begins_with(std::string_view text, std::string_view start) {
  const size_t size = start.size();
  if (size > text.size()) return false;
  if (size < 8 || size > 24) return text.starts_with(start);
  const auto difference = [&](size_t at) {
    return load<uint64_t>(&text[at]) ^ load<uint64_t>(&start[at]);
  };
  return (difference(0) | difference(size / 2 - 4) | difference(size - 8)) == 0;
}

// Up to eight bytes from `at` on, filled up with zeros, as a number that is ordered as they are.
[[gnu::always_inline]] inline uint64_t word_at(std::string_view bytes, size_t at) {
  if (at >= bytes.size()) return 0;
  if (bytes.size() >= 8) [[likely]] {
    const size_t from = std::min(at, bytes.size() - 8);
    return __builtin_bswap64(load<uint64_t>(&bytes[from])) << 8 * (at - from);
  }
  uint64_t word = 0;
  for (size_t index = at; index < bytes.size(); index++) {
    word |= uint64_t{static_cast<uint8_t>(bytes[index])} << (56 - 8 * (index - at));
  }
  return word;
}

inline size_t shared_prefix_size(std::string_view a, std::string_view b) {
  const size_t most = std::min(a.size(), b.size());
  size_t size = 0;
  if (most < 8) {
    while (size < most && a[size] == b[size]) ++size;
    return size;
  }
  // The last word may overlap the one before.
  for (;; size = std::min(size + 8, most - 8)) {
    const uint64_t difference = load<uint64_t>(&a[size]) ^ load<uint64_t>(&b[size]);
    if (difference != 0) return size + std::countr_zero(difference) / 8;
    if (size + 8 == most) return most;
  }
}

}  // namespace roamtree::tree

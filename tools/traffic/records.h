// The bytes of the benchmark's keys and values. Any client can tell whether a value is one that
// some client wrote to that key, without having seen the write.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace roamtree::traffic {

// Spreads a number's bits, the same way on every machine (SplitMix64).
constexpr uint64_t mix(uint64_t x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}
constexpr uint64_t mix(uint64_t a, uint64_t b) { return mix(mix(a) ^ b); }

// An event and a seat; or, for an appended key, a time and its writer. Ordered as its bytes are.
struct Key {
  uint64_t major = 0;
  uint64_t minor = 0;

  auto operator<=>(const Key&) const = default;
  Key next() const { return {major + (minor + 1 == 0), minor + 1}; }
  uint64_t hash() const { return mix(major, minor); }
};

// Clients are writers 1 and up.
inline constexpr uint32_t kLoader = 0;

enum class Shape {
  // A 16-byte binary key and a 20-byte value.
  kSmall,
  // A 48-byte text key and a 100-byte value.
  kWide,
};

class Records {
 public:
  explicit Records(Shape shape) : shape_(shape) {}

  size_t key_bytes() const { return shape_ == Shape::kSmall ? 16 : 48; }
  size_t value_bytes() const { return shape_ == Shape::kSmall ? 20 : 100; }

  std::string encode(Key key) const;
  std::optional<Key> decode(std::string_view bytes) const;

  // The writer, random bytes drawn from `nonce`, and a checksum over those and the key.
  std::string make_value(Key key, uint32_t writer, uint64_t nonce) const;
  // Empty unless `value` was made for this key.
  std::optional<uint32_t> writer_of(Key key, std::string_view value) const;

 private:
  Shape shape_;
};

}  // namespace roamtree::traffic

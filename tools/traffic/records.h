// The bytes of the workloads' keys and values. Any client can tell whether a value is one that some
// client wrote to that key, without having seen the write.
//
// A value holds its writer, random bytes, and a checksum over those and the key. One that is too
// short for all that is nothing but a checksum of the key, and so is the same whoever wrote it.
#pragma once

// Every row of every scan is checked, so that code is inline.
#define XXH_INLINE_ALL
#include <endian.h>
#include <xxhash.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "traffic/drawn_keys.h"
#include "traffic/key.h"
#include "traffic/shape.h"
#include "tree/encoding.h"

namespace roamtree::traffic {

// Clients are writers 1 and up.
inline constexpr uint32_t kLoader = 0;
// Set in the writer of a value that is stored with a time to live, so that any reader can tell
// whether the row should have an expiry time.
inline constexpr uint32_t kHoldWriter = 1U << 31;
// From this size a value names its writer, and no two writes have the same.
inline constexpr size_t kUniqueValueBytes = 16;

enum class Format {
  // A 16-byte binary key and a 20-byte value.
  kSmall,
  // A 48-byte text key and a 100-byte value.
  kWide,
};

class Records {
 public:
  explicit Records(Format format);
  // For an index of so many seats.
  Records(const Shape& shape, uint64_t seats);

  // The most that they may have.
  size_t key_bytes() const { return key_bytes_; }
  size_t value_bytes() const { return value_bytes_.most; }

  std::string encode(Key key) const;
  std::optional<Key> decode(std::string_view bytes) const {
    return has_small_keys() ? decode_small(bytes) : decode_text_or_drawn(bytes);
  }
  bool has_small_keys() const { return !drawn_keys_ && format_ == Format::kSmall; }
  static std::optional<Key> decode_small(std::string_view bytes) {
    if (bytes.size() != kSmallKeyBytes) return std::nullopt;
    return Key{be64toh(tree::load<uint64_t>(bytes.data())),
               be64toh(tree::load<uint64_t>(&bytes[8]))};
  }

  // The size and the random bytes are drawn from `nonce`. A value that is `recorded` goes into a
  // history, so whatever the shape it is long enough to be unique, and not much longer.
  std::string make_value(Key key, uint32_t writer, uint64_t nonce, bool recorded = false) const;
  size_t size_of_value(uint64_t nonce) const { return value_bytes_.pick(mix(~nonce)); }
  // Empty unless `value` was made for this key. A short value counts as the loader's.
  std::optional<uint32_t> writer_of(Key key, std::string_view value) const {
    if (value.size() < kUniqueValueBytes) {
      return is_short_value_of(key, value) ? std::optional(kLoader) : std::nullopt;
    }
    if (tree::load<uint32_t>(&value[value.size() - sizeof(uint32_t)]) != checksum(key, value)) {
      return std::nullopt;
    }
    return le32toh(tree::load<uint32_t>(value.data()));
  }

 private:
  static constexpr size_t kSmallKeyBytes = 16;

  // Over all of the value but its last four bytes, where the checksum goes.
  static uint32_t checksum(Key key, std::string_view value) {
    return htole32(XXH3_64bits_withSeed(value.data(), value.size() - sizeof(uint32_t), key.hash()));
  }
  std::optional<Key> decode_text_or_drawn(std::string_view bytes) const;
  bool is_short_value_of(Key key, std::string_view value) const;

  Format format_ = Format::kSmall;
  // If set, it takes the place of the format.
  std::shared_ptr<const DrawnKeys> drawn_keys_;
  size_t key_bytes_;
  Sizes value_bytes_;
};

}  // namespace roamtree::traffic

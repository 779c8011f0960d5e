// The bytes of the workloads' keys and values. Any client can tell whether a value is one that some
// client wrote to that key, without having seen the write.
//
// A value holds its writer, random bytes, and a checksum over those and the key. One that is too
// short for all that is nothing but a checksum of the key, and so is the same whoever wrote it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "traffic/drawn_keys.h"
#include "traffic/key.h"
#include "traffic/shape.h"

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
  std::optional<Key> decode(std::string_view bytes) const;

  // The size and the random bytes are drawn from `nonce`. A value that is `recorded` goes into a
  // history, so whatever the shape it is long enough to be unique, and not much longer.
  std::string make_value(Key key, uint32_t writer, uint64_t nonce, bool recorded = false) const;
  size_t size_of_value(uint64_t nonce) const { return value_bytes_.pick(mix(~nonce)); }
  // Empty unless `value` was made for this key. A short value counts as the loader's.
  std::optional<uint32_t> writer_of(Key key, std::string_view value) const;

 private:
  Format format_ = Format::kSmall;
  // If set, it takes the place of the format.
  std::shared_ptr<const DrawnKeys> drawn_keys_;
  size_t key_bytes_;
  Sizes value_bytes_;
};

}  // namespace roamtree::traffic

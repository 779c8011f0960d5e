// Packed rows: how scan replies, bulk loads and moves carry rows (docs/formats/node.md).
//
// Each key is stored as its difference from the one before, so rows may be in any order but can be
// read only from the start. Two packed strings, one appended to the other, are a packed string.
#pragma once

#include <array>
#include <cstddef>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "tree/node.h"

namespace roamtree::tree {

enum class Direction { kForwards, kBackwards };

inline constexpr size_t kAllRows = std::numeric_limits<size_t>::max();

class RowWriter {
 public:
  // Only rows that go from one group's tree to another's keep their origins (encoding.h).
  enum class Origins { kDropped, kKept };

  // Appends to `out`, which must outlive the writer.
  explicit RowWriter(std::string& out, Origins origins = Origins::kDropped)
      : out_(out), origins_(origins) {}

  // The row must be within kMaxRowKeyBytes and kMaxRowValueBytes.
  void add(const Row& row);
  // Adds up to `limit` of the leaf's rows in [low, high), in the order given by `direction`.
  // Returns false if the limit left some out.
  bool add_leaf(const Node& leaf, std::string_view low, std::string_view high, Direction direction,
                size_t limit = kAllRows) {
    return add_leaf(leaf, leaf.lower_bound(low), high, direction, limit);
  }
  // The same, for a caller that has the lower bound of `low`.
  bool add_leaf(const Node& leaf, size_t begin, std::string_view high, Direction direction,
                size_t limit);

  // The number of rows that this writer has added, and the key of the latest.
  size_t count() const { return count_; }
  std::string_view last_key() const { return {key_.data(), key_size_}; }

 private:
  // The last key becomes its own first `shared` bytes, and then `suffix`.
  void remember(size_t shared, std::string_view suffix);

  std::string& out_;
  Origins origins_;
  size_t count_ = 0;
  size_t key_size_ = 0;
  std::array<char, kMaxRowKeyBytes> key_;
};

// Reads rows as they are packed, for a caller that puts the keys together itself. Safe on any
// bytes.
class PackedRowReader {
 public:
  struct Packed {
    // The key is so many of the previous key's first bytes, and then the suffix.
    uint64_t shared = 0;
    uint64_t suffix_size = 0;
    std::string_view suffix_and_value;
    uint64_t expiry = kNoExpiry;
    Origin origin = Origin::kUnknown;
  };

  explicit PackedRowReader(std::string_view packed) : rest_(packed) {}

  // False at the end, or at the first malformed row.
  [[gnu::always_inline]] bool next(Packed& row) {
    if (take_short(row)) [[likely]] {
      return true;
    }
    if (rest_.empty() || malformed_) return false;
    uint64_t tag = 0;
    uint64_t value_size = 0;
    row.expiry = kNoExpiry;
    row.origin = Origin::kUnknown;
    const bool complete = take_size(row.shared) && take_size(tag) && take_size(value_size) &&
                          ((tag & 1) == 0 || take_expiry(row));
    row.suffix_size = tag >> 1;
    malformed_ = !complete || row.shared > key_size_ ||
                 row.suffix_size > kMaxRowKeyBytes - row.shared || value_size > kMaxRowValueBytes ||
                 !take_bytes(rest_, row.suffix_size + value_size, row.suffix_and_value);
    key_size_ = row.shared + row.suffix_size;
    return !malformed_;
  }

  bool malformed() const { return malformed_; }

 private:
  // Takes a sound row whose three sizes are one byte each, and which does not expire.
  [[gnu::always_inline]] bool take_short(Packed& row) {
    if (rest_.size() < sizeof(uint32_t) || malformed_) return false;
    const auto sizes = load<uint32_t>(rest_.data());
    const size_t shared = sizes & 0xff;
    const size_t suffix_size = sizes >> 9 & 0x7f;
    const size_t size = suffix_size + (sizes >> 16 & 0xff);
    if ((sizes & 0x808180) != 0 || shared > key_size_ || 3 + size > rest_.size()) return false;
    row = {shared, suffix_size, {rest_.data() + 3, size}};
    rest_.remove_prefix(3 + size);
    key_size_ = shared + suffix_size;
    return true;
  }

  // Most are one byte long.
  [[gnu::always_inline, gnu::flatten]] bool take_size(uint64_t& size) {
    if (rest_.empty() || (rest_.front() & 0x80) != 0) [[unlikely]] {
      return take_varint(rest_, size);
    }
    size = static_cast<uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    return true;
  }

  [[gnu::always_inline]] bool take_expiry(Packed& row) {
    const size_t before = rest_.size();
    if (!take_size(row.expiry)) return false;
    row.origin = origin_of(row.expiry, before - rest_.size());
    return true;
  }

  std::string_view rest_;
  bool malformed_ = false;
  size_t key_size_ = 0;
};

// Safe on any bytes, and never allocates:
//   for (RowReader reader(packed); auto row = reader.next();) use(*row);
class RowReader {
 public:
  explicit RowReader(std::string_view packed) : packed_(packed) {}

  // Empty at the end, or at the first malformed row. The key is valid until the next call, and the
  // value as long as the packed bytes.
  std::optional<Row> next();
  bool malformed() const { return packed_.malformed(); }

 private:
  PackedRowReader packed_;
  std::array<char, kMaxRowKeyBytes> key_;
};

// The number of rows, if they are well formed and their keys strictly ascend.
std::optional<size_t> count_sorted_rows(std::string_view packed);

}  // namespace roamtree::tree

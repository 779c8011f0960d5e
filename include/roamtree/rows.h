// Rows, as a load takes them and as a scan returns them. Included by roamtree/client.h.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace roamtree {

// A moment by the servers' clocks.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

struct Row {
  std::string key;
  std::string value;
  // Empty if the row is permanent. `load` stores this time as it is given.
  std::optional<WallTime> expires_at;

  bool operator==(const Row&) const = default;
};

// A row whose bytes belong to something else. To keep it, write `Row(view)`. That conversion is
// explicit, since a `const Row&` would otherwise bind to a temporary copy, and soon dangle.
struct RowView {
  std::string_view key;
  std::string_view value;
  std::optional<WallTime> expires_at;

  explicit operator Row() const { return {std::string(key), std::string(value), expires_at}; }
  bool operator==(const RowView&) const = default;
  bool operator==(const Row& row) const {
    return *this == RowView{row.key, row.value, row.expires_at};
  }
};

// A sequence of rows whose bytes share one buffer, so that a row costs no allocation of its own.
// A RowView from it is valid until it is changed or destroyed, and stays valid if it is moved.
class Rows {
 public:
  class const_iterator;
  using value_type = RowView;

  Rows() = default;
  Rows(const std::vector<Row>& rows) {
    for (const Row& row : rows) push_back({row.key, row.value, row.expires_at});
  }
  Rows(std::initializer_list<Row> rows) : Rows(std::vector<Row>(rows)) {}
  explicit operator std::vector<Row>() const;

  size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }
  RowView operator[](size_t index) const& {
    const Entry& entry = entries_[index];
    const char* key = reinterpret_cast<const char*>(bytes_.data()) + entry.offset;
    RowView row{{key, entry.key_size}, {key + entry.key_size, entry.value_size}, std::nullopt};
    if (entry.expiry_ms != Entry::kPermanent) {
      row.expires_at = WallTime(std::chrono::milliseconds(entry.expiry_ms));
    }
    return row;
  }
  RowView front() const& { return (*this)[0]; }
  RowView back() const& { return (*this)[size() - 1]; }
  // A view into a temporary would dangle. Give the Result a name first.
  RowView operator[](size_t index) const&& = delete;
  RowView front() const&& = delete;
  RowView back() const&& = delete;
  const_iterator begin() const;
  const_iterator end() const;

  // Makes room for `rows` rows in all, whose keys and values come to `bytes`.
  void reserve(size_t rows, size_t bytes) {
    entries_.reserve(rows);
    if (bytes > bytes_.size()) bytes_.resize(bytes);
  }

  // Copies the row, which must not be one of these.
  void push_back(const RowView& row) {
    const size_t offset = empty() ? 0 : entries_.back().end();
    const Entry entry{offset, static_cast<uint32_t>(row.key.size()),
                      static_cast<uint32_t>(row.value.size()), Entry::expiry_of(row.expires_at)};
    if (entry.end() > bytes_.size()) bytes_.resize(entry.end());
    char* value = std::copy(row.key.begin(), row.key.end(), start() + offset);
    std::copy(row.value.begin(), row.value.end(), value);
    entries_.push_back(entry);
  }

  bool operator==(const Rows& other) const;

 private:
  friend struct RowUnpacker;

  struct Entry {
    static constexpr int64_t kPermanent = INT64_MIN;

    size_t offset;
    uint32_t key_size;
    uint32_t value_size;
    int64_t expiry_ms;

    size_t end() const { return offset + key_size + value_size; }
    static int64_t expiry_of(std::optional<WallTime> time) {
      return time ? std::max<int64_t>(time->time_since_epoch().count(), kPermanent + 1) : kPermanent;
    }
  };
  // A vector of these grows without being filled with zeros.
  struct Byte {
    Byte() {}  // NOLINT(modernize-use-equals-default)
    unsigned char value;
  };

  char* start() { return reinterpret_cast<char*>(bytes_.data()); }

  // Each row's key and then its value, followed by room for more.
  std::vector<Byte> bytes_;
  std::vector<Entry> entries_;
};

class Rows::const_iterator {
 public:
  using iterator_category = std::input_iterator_tag;
  using iterator_concept = std::forward_iterator_tag;
  using value_type = RowView;
  using difference_type = std::ptrdiff_t;

  const_iterator() = default;
  const_iterator(const Rows& rows, size_t index) : rows_(&rows), index_(index) {}

  RowView operator*() const { return (*rows_)[index_]; }
  const_iterator& operator++() {
    index_++;
    return *this;
  }
  const_iterator operator++(int) { return {*rows_, index_++}; }
  bool operator==(const const_iterator&) const = default;

 private:
  const Rows* rows_ = nullptr;
  size_t index_ = 0;
};

inline Rows::const_iterator Rows::begin() const { return {*this, 0}; }
inline Rows::const_iterator Rows::end() const { return {*this, size()}; }
inline Rows::operator std::vector<Row>() const { return {begin(), end()}; }
inline bool Rows::operator==(const Rows& other) const { return std::ranges::equal(*this, other); }

}  // namespace roamtree

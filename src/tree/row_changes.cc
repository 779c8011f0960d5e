#include "tree/row_changes.h"

#include <algorithm>
#include <array>

#include "base/bound.h"

namespace roamtree::tree {
namespace {

// A change begins with a tag: the size of its key, above this many bits for its kind.
constexpr int kKindBits = 3;
constexpr uint64_t kKindMask = (1 << kKindBits) - 1;
// Several times what a chunk of the client library's loads makes.
const Bound kMostListedBytes{"bytes of a command's changes", 1 << 20, /*least=*/1};

}  // namespace

bool is_full(std::string_view list) { return kMostListedBytes.is_reached_by(list.size()); }

void make_full(std::string& list) { list.resize(std::max(list.size(), kMostListedBytes.value())); }

void append_change(std::string& list, const RowChange& change) {
  std::array<char, 3 * kMaxVarintBytes> sizes;
  const Row& row = change.row;
  const bool is_put = change.kind == RowChange::Kind::kPut;
  char* end = put_varint(sizes.data(), row.key.size() << kKindBits | raw(change.kind));
  if (is_put) end = put_varint(put_varint(end, row.value.size()), row.expiry);
  list.append(sizes.data(), end - sizes.data()).append(row.key);
  if (is_put) list.append(row.value);
}

std::optional<RowChange> take_change(std::string_view& list) {
  std::string_view rest = list;
  uint64_t tag = 0;
  if (!take_varint(rest, tag) || (tag & kKindMask) > raw(RowChange::Kind::kExpire)) {
    return std::nullopt;
  }
  RowChange change{.kind = static_cast<RowChange::Kind>(tag & kKindMask)};
  uint64_t value_size = 0;
  if (change.kind == RowChange::Kind::kPut &&
      !(take_varint(rest, value_size) && take_varint(rest, change.row.expiry))) {
    return std::nullopt;
  }
  const uint64_t key_size = tag >> kKindBits;
  if (key_size > kMaxRowKeyBytes || value_size > kMaxRowValueBytes ||
      key_size + value_size > rest.size()) {
    return std::nullopt;
  }
  change.row.key = rest.substr(0, key_size);
  change.row.value = rest.substr(key_size, value_size);
  list = rest.substr(key_size + value_size);
  return change;
}

}  // namespace roamtree::tree

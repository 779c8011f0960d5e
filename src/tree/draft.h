// A draft is a list of decoded entries with whole keys, from which new nodes are built. A
// split or a merge gathers its entries in a draft and writes them out again.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "tree/node.h"

namespace roamtree::tree {

// A node as its parent records it: a row whose key is the node's low fence, and whose expiry time
// is the earliest in the node. This lets the same code build, split and merge leaves and inner
// nodes.
class ChildRow {
 public:
  explicit ChildRow(const Node& child);
  Row row() const {
    return {child_.low(), {value_.data(), value_size_}, child_.summary().earliest_expiry};
  }

 private:
  const Node& child_;
  std::array<char, sizeof(NodeId) + 2 * kMaxVarintBytes> value_;
  size_t value_size_;
};

// As `put_bytes`, where Node::kSlackBytes beyond both the bytes and their place may be touched.
// Most keys and values are short, and then a call to memcpy would cost more than its work.
[[gnu::always_inline]] inline char* put_with_slack(char* to, std::string_view bytes) {
  if (bytes.size() > Node::kSlackBytes) return put_bytes(to, bytes);
  std::memcpy(to, bytes.data(), Node::kSlackBytes);
  return to + bytes.size();
}

// Holds its own copies of the entries, which should be added in order of key.
class Draft {
 public:
  Draft();

  void add(const Row& row);
  // The node's entries in [begin, end).
  void add(const Node& node, size_t begin, size_t end);
  void add_children(std::span<const Node* const> children);

  size_t count() const { return slots_.size(); }
  // Valid until the next `add`. As in a node, Node::kSlackBytes may be read beyond its key or
  // value.
  Row operator[](size_t index) const {
    const Slot& slot = slots_[index];
    const char* key = bytes_.get() + slot.at;
    return {{key, slot.key_size}, {key + slot.key_size, slot.value_size}, slot.expiry, slot.origin};
  }
  // The size of the entries in [begin, end) once encoded, if they shared no prefix.
  size_t encoded_size(size_t begin, size_t end) const {
    return encoded_before(end) - encoded_before(begin);
  }

  // An entry is a tag, its key less the node's prefix, its expiry if any, and its value.
  static uint64_t tag(size_t key_size, uint64_t expiry) {
    return key_size << 1 | (expiry != kNoExpiry ? 1 : 0);
  }
  static size_t encoded_size(const Row& row);

 private:
  struct Slot {
    size_t at;
    uint32_t key_size;
    uint32_t value_size;
    uint64_t expiry;
    Origin origin;
    // The total for this entry and all before it.
    size_t encoded_size;
  };

  // For an entry whose key and value have just been put at the end of the bytes.
  void add_slot(size_t key_size, const Node::Entry& entry);
  size_t encoded_before(size_t index) const {
    return index == 0 ? 0 : slots_[index - 1].encoded_size;
  }

  // Makes room for so many more bytes, and for a node's slack beyond them.
  void reserve(size_t bytes);

  std::unique_ptr<char[]> bytes_;
  size_t size_ = 0;
  size_t capacity_ = 0;
  std::vector<Slot> slots_;
};

}  // namespace roamtree::tree

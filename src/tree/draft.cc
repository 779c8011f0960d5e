#include "tree/draft.h"

#include "base/check.h"

namespace roamtree::tree {

ChildRow::ChildRow(const Node& child) : child_(child) {
  char* end = put_fixed(value_.data(), child.id());
  end = put_varint(end, child.summary().nodes);
  end = put_varint(end, child.summary().pages);
  value_size_ = end - value_.data();
}

Draft::Draft() {
  // Enough for one node of small rows, which is what most drafts hold.
  reserve(2 * kPageBytes - Node::kSlackBytes);
  slots_.reserve(kPageBytes / 16);
}

size_t Draft::encoded_size(const Row& row) {
  RT_CHECK(row.key.size() <= kMaxRowKeyBytes && row.value.size() <= kMaxRowValueBytes);
  return varint_size(tag(row.key.size(), row.expiry)) + row.key.size() +
         (row.expiry != kNoExpiry ? expiry_size(row.expiry, row.origin) : 0) + row.value.size();
}

void Draft::reserve(size_t bytes) {
  const size_t needed = size_ + bytes + Node::kSlackBytes;
  if (needed <= capacity_) return;
  capacity_ = std::max(needed, 2 * capacity_);
  auto larger = std::make_unique_for_overwrite<char[]>(capacity_);
  std::copy_n(bytes_.get(), size_, larger.get());
  bytes_ = std::move(larger);
}

[[gnu::always_inline]] inline void Draft::add_slot(size_t key_size, const Node::Entry& entry) {
  const Row row{{bytes_.get() + size_, key_size}, entry.value, entry.expiry, entry.origin};
  slots_.push_back({.at = size_,
                    .key_size = static_cast<uint32_t>(key_size),
                    .value_size = static_cast<uint32_t>(entry.value.size()),
                    .expiry = entry.expiry,
                    .origin = entry.origin,
                    .encoded_size = encoded_before(count()) + encoded_size(row)});
  size_ += key_size + entry.value.size();
}

void Draft::add(const Row& row) {
  reserve(row.key.size() + row.value.size());
  put_bytes(put_bytes(bytes_.get() + size_, row.key), row.value);
  add_slot(row.key.size(), {"", row.value, row.expiry, row.origin});
}

void Draft::add(const Node& node, size_t begin, size_t end) {
  if (begin >= end) return;
  const std::string_view prefix = node.prefix();
  const Node::Entries entries = node.all_entries();
  reserve(node.entry_bytes(begin, end) + (end - begin) * prefix.size());
  for (size_t index = begin; index < end; ++index) {
    const Node::Entry entry = entries[index];
    char* const key = bytes_.get() + size_;
    put_with_slack(put_with_slack(put_with_slack(key, prefix), entry.suffix), entry.value);
    add_slot(prefix.size() + entry.suffix.size(), entry);
  }
}

void Draft::add_children(std::span<const Node* const> children) {
  for (const Node* child : children) add(ChildRow(*child).row());
}

}  // namespace roamtree::tree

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
  bytes_.reserve(2 * kPageBytes);
  slots_.reserve(kPageBytes / 16);
}

size_t Draft::encoded_size(const Row& row) {
  RT_CHECK(row.key.size() <= kMaxRowKeyBytes && row.value.size() <= kMaxRowValueBytes);
  return varint_size(tag(row.key.size(), row.expiry)) + row.key.size() +
         (row.expiry != kNoExpiry ? expiry_size(row.expiry, row.origin) : 0) + row.value.size();
}

void Draft::add(std::string_view prefix, const Node::Entry& entry) {
  const size_t index = count();
  slots_.push_back({.at = bytes_.size(),
                    .key_size = static_cast<uint32_t>(prefix.size() + entry.suffix.size()),
                    .value_size = static_cast<uint32_t>(entry.value.size()),
                    .expiry = entry.expiry,
                    .origin = entry.origin});
  bytes_.append(prefix).append(entry.suffix).append(entry.value);
  slots_[index].encoded_size = encoded_before(index) + encoded_size((*this)[index]);
}

void Draft::add(const Node& node, size_t begin, size_t end) {
  for (size_t index = begin; index < end; ++index) add(node.prefix(), node.entry_at(index));
}

void Draft::add_children(std::span<const Node* const> children) {
  for (const Node* child : children) add(ChildRow(*child).row());
}

}  // namespace roamtree::tree

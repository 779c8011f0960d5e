#include "tree/node_builder.h"

namespace roamtree::tree {
namespace {

// Keys are in order, so what the first and the last share, all do.
std::string_view common_prefix(const Draft& draft, size_t begin, size_t end) {
  if (begin == end) return "";
  const std::string_view first = draft[begin].key;
  return first.substr(0, shared_prefix_size(first, draft[end - 1].key));
}

// `put` is `put_bytes` or `put_with_slack`.
template <auto put>
char* put_entry(char* to, const Row& row, size_t prefix_size) {
  to = put_varint(to, Draft::tag(row.key.size(), row.expiry));
  to = put(to, row.key.substr(prefix_size));
  if (row.expiry != kNoExpiry) to = put_expiry(to, row.expiry, row.origin);
  return put(to, row.value);
}

// Adds `shift` to each of a table of offsets. No result leaves 16 bits, so nothing carries between
// neighbours and one addition moves four.
void shift_offsets(char* table, size_t count, int64_t shift) {
  const uint64_t four_shifts = static_cast<uint64_t>(shift) * 0x0001'0001'0001'0001;
  for (; count >= 4; count -= 4) {
    table = put_fixed<uint64_t>(table, load<uint64_t>(table) + four_shifts);
  }
  for (; count > 0; --count) table = put_fixed<uint16_t>(table, load<uint16_t>(table) + shift);
}

void slide(std::string_view bytes, ptrdiff_t by) {
  if (by != 0) std::memmove(const_cast<char*>(bytes.data()) + by, bytes.data(), bytes.size());
}

// A node that is copied for a change is given the rest of an allocation of a multiple of this size,
// to grow into. Allocators round nodes of the usual sizes up by about as much anyway.
constexpr size_t kAllocationStepBytes = 512;

}  // namespace

size_t NodeBuilder::size(const Frame& frame, const Draft& draft, size_t begin, size_t end) {
  const size_t count = end - begin;
  const size_t prefix_size = common_prefix(draft, begin, end).size();
  return Node::kHeaderBytes + frame.low.size() + frame.high.size() + prefix_size +
         (count + 1) * Node::kOffsetBytes + draft.encoded_size(begin, end) - count * prefix_size +
         Node::kChecksumBytes;
}

NodeRef NodeBuilder::build(const Frame& frame, const Draft& draft, size_t begin, size_t end) {
  const std::string_view prefix = common_prefix(draft, begin, end);
  Node* node = Node::allocate(size(frame, draft, begin, end));
  char* const header = node->data();
  put_fixed(header, Node::kFormat);
  put_fixed<uint8_t>(header + Node::kLevelAt, frame.level);
  put_fixed<uint16_t>(header + Node::kCountAt, end - begin);
  put_fixed<uint16_t>(header + Node::kLowSizeAt, frame.low.size());
  put_fixed<uint16_t>(header + Node::kHighSizeAt, frame.high.size());
  put_fixed(header + Node::kIdAt, frame.id);
  put_fixed(header + Node::kVersionAt, frame.version);
  put_fixed(header + Node::kRightAt, frame.right);
  put_fixed<uint16_t>(header + Node::kPrefixSizeAt, prefix.size());

  char* table = header + Node::kHeaderBytes;
  for (const std::string_view key : {frame.low, frame.high, prefix}) table = put_bytes(table, key);
  char* const entries = table + (end - begin + 1) * Node::kOffsetBytes;
  char* next = entries;
  for (size_t index = begin; index < end; ++index) {
    table = put_fixed<uint16_t>(table, next - entries);
    next = put_entry<put_with_slack>(next, draft[index], prefix.size());
  }
  put_fixed<uint16_t>(table, next - entries);
  node->summary_ = node->summarise();
  node->store_checksum();
  return NodeRef(node);
}

std::optional<size_t> NodeBuilder::size_after(const Node& node, const Splice& change) {
  size_t size = node.size();
  if (change.removes) size -= node.entry_bytes(change.index, change.index + 1);
  if (!change.adds) return size;
  if (!change.adds->key.starts_with(node.prefix())) return std::nullopt;
  return size + Node::kOffsetBytes + Draft::encoded_size(*change.adds) - node.prefix().size();
}

bool NodeBuilder::removes_earliest(const Node& node, const Splice& change) {
  const uint64_t earliest = node.summary().earliest_expiry;
  return change.removes && earliest != kNoExpiry && node.expiry_at(change.index) == earliest;
}

void NodeBuilder::splice(NodeRef& reference, const Splice& change, uint64_t version) {
  const size_t size = size_after(*reference, change).value();
  Node& node = make_writable(reference, size);
  const bool loses_earliest = removes_earliest(node, change);
  const Summary removed = change.removes ? node.summary_of(change.index) : Summary();
  const uint64_t old_pages = node.pages();
  move_entries(node, change, size);
  if (change.adds) {
    char* const place = const_cast<char*>(node.entries()) + node.offset(change.index);
    put_entry<put_bytes>(place, *change.adds, node.prefix().size());
  }
  put_fixed(node.data() + Node::kVersionAt, version);
  node.checksum_is_stale_ = true;

  const Summary added = change.adds ? node.summary_of(change.index) : Summary();
  Summary& summary = node.summary_;
  summary.nodes += added.nodes - removed.nodes;
  summary.pages += added.pages - removed.pages + node.pages() - old_pages;
  summary.earliest_expiry = loses_earliest
                                ? node.find_earliest_expiry()
                                : earlier_expiry(summary.earliest_expiry, added.earliest_expiry);
}

NodeRef NodeBuilder::without(const Node& leaf, std::span<const uint16_t> erased, uint64_t version) {
  size_t size = leaf.size();
  for (const size_t index : erased) size -= leaf.entry_bytes(index, index + 1);
  Node* node = Node::allocate(size);
  const size_t count = leaf.count() - erased.size();
  char* table = put_bytes(node->data(), {leaf.data(), leaf.offsets()});
  put_fixed<uint16_t>(node->data() + Node::kCountAt, count);
  put_fixed(node->data() + Node::kVersionAt, version);

  char* const entries = table + (count + 1) * Node::kOffsetBytes;
  char* next = entries;
  size_t begin = 0;
  const auto keep_until = [&](size_t end) {
    const size_t table_bytes = (end - begin) * Node::kOffsetBytes;
    std::memcpy(table, leaf.offsets() + begin * Node::kOffsetBytes, table_bytes);
    shift_offsets(table, end - begin, next - entries - static_cast<ptrdiff_t>(leaf.offset(begin)));
    table += table_bytes;
    next = put_bytes(next, leaf.raw_entries(begin, end));
    begin = end + 1;
  };
  for (const size_t index : erased) keep_until(index);
  keep_until(leaf.count());
  put_fixed<uint16_t>(table, next - entries);
  node->summary_ = {1, node->pages(), node->find_earliest_expiry()};
  node->store_checksum();
  return NodeRef(node);
}

Node& NodeBuilder::make_writable(NodeRef& node, size_t new_size) {
  // The load acquires, because the last other reference may have been another thread's.
  if (node->references_.load(std::memory_order_acquire) > 1 || new_size > node->capacity_) {
    constexpr size_t kExtra = sizeof(Node) + Node::kSlackBytes;
    const size_t needed = kExtra + std::max(new_size, node->size());
    const size_t steps = (needed + kAllocationStepBytes - 1) / kAllocationStepBytes;
    const size_t capacity = std::min(steps * kAllocationStepBytes - kExtra, kMaxNodeBytes);
    Node* copy = Node::allocate(node->size(), capacity);
    put_bytes(copy->data(), {node->data(), node->size()});
    copy->summary_ = node->summary_;
    node = NodeRef(copy);
  }
  return const_cast<Node&>(*node);
}

// Closes the gap of the entry that is removed, and opens one for the entry that is added.
void NodeBuilder::move_entries(Node& node, const Splice& change, size_t new_size) {
  // The entries before `change.index` are kept, and so are those from `resume` on.
  const size_t resume = change.index + (change.removes ? 1 : 0);
  const ptrdiff_t added = (change.adds ? 1 : 0) - (change.removes ? 1 : 0);
  const ptrdiff_t table_growth = added * ptrdiff_t{Node::kOffsetBytes};
  const auto growth = static_cast<ptrdiff_t>(new_size - node.size());
  const std::string_view later_offsets{node.offsets() + resume * Node::kOffsetBytes,
                                       node.entries()};
  const std::string_view earlier = node.raw_entries(0, change.index);
  const std::string_view later = node.raw_entries(resume, node.count());

  // Each part moves only once its neighbour is out of the way.
  if (added > 0) {
    slide(later, growth);
    slide(earlier, table_growth);
    slide(later_offsets, table_growth);
  } else {
    slide(later_offsets, table_growth);
    slide(earlier, table_growth);
    slide(later, growth);
  }
  shift_offsets(const_cast<char*>(later_offsets.data()) + table_growth,
                later_offsets.size() / Node::kOffsetBytes, growth - table_growth);
  put_fixed<uint16_t>(node.data() + Node::kCountAt, node.count() + added);
  node.size_ = new_size;
}

NodeRef Node::lone_leaf(const KeyRange& fences, std::span<const Row> rows, NodeId id,
                        uint64_t version) {
  if (std::max(fences.low.size(), fences.high.size()) > kMaxRowKeyBytes) return {};
  if (!is_below(fences.low, fences.high)) return {};
  Draft draft;
  for (const Row& row : rows) {
    if (row.key.size() > kMaxRowKeyBytes || row.value.size() > kMaxRowValueBytes) return {};
    if (!fences.contains(row.key)) return {};
    if (draft.count() > 0 && draft[draft.count() - 1].key >= row.key) return {};
    draft.add(row);
  }
  const Frame frame{.id = id, .version = version, .low = fences.low, .high = fences.high};
  if (NodeBuilder::size(frame, draft, 0, draft.count()) > kMaxNodeBytes) return {};
  return NodeBuilder::build(frame, draft, 0, draft.count());
}

}  // namespace roamtree::tree

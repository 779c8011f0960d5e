#include "tree/rows.h"

#include "base/check.h"

namespace roamtree::tree {
namespace {

using Origins = RowWriter::Origins;

// The most bytes that a row's three sizes take: those of its shared prefix, its suffix and its
// value.
constexpr size_t kMaxSizesBytes = 3 + 3 + 3;

// All that comes before a row's key. `row.suffix` is the part that follows the `shared` bytes.
[[gnu::always_inline]] inline char* put_sizes(char* to, size_t shared, const Node::Entry& row,
                                              Origins origins) {
  const bool expires = row.expiry != kNoExpiry;
  const size_t tag = row.suffix.size() << 1 | (expires ? 1 : 0);
  if ((shared | tag | row.value.size()) < 0x80) [[likely]] {
    *to++ = static_cast<char>(shared);
    *to++ = static_cast<char>(tag);
    *to++ = static_cast<char>(row.value.size());
  } else {
    to = put_varint(put_varint(put_varint(to, shared), tag), row.value.size());
  }
  if (!expires) return to;
  return origins == Origins::kKept ? put_expiry(to, row.expiry, row.origin)
                                   : put_varint(to, row.expiry);
}

char* put_row(char* to, size_t shared, const Node::Entry& row, Origins origins) {
  return put_bytes(put_bytes(put_sizes(to, shared, row, origins), row.suffix), row.value);
}

// The next two functions take bytes of a node, and may read into its slack (Node::kSlackBytes),
// because a call to memcpy would cost more than the copying. This one may write as far beyond the
// end as it reads.
char* put_node_bytes(char* to, std::string_view bytes) {
  if (bytes.size() > Node::kSlackBytes) [[unlikely]] {
    return put_bytes(to, bytes);
  }
  std::memcpy(to, bytes.data(), Node::kSlackBytes);
  return to + bytes.size();
}

size_t shared_in_node(std::string_view a, std::string_view b) {
  const uint64_t difference = load<uint64_t>(a.data()) ^ load<uint64_t>(b.data());
  if (difference == 0) [[unlikely]] {
    return shared_prefix_size(a, b);
  }
  return std::min({a.size(), b.size(), static_cast<size_t>(std::countr_zero(difference)) / 8});
}

// Writes the entries that follow `start`, in whichever direction leads to `last`.
char* put_following_rows(char* to, Node::Entries entries, size_t start, size_t last,
                         Origins origins) {
  const size_t step = last < start ? SIZE_MAX : 1;
  std::string_view previous = entries[start].suffix;
  for (size_t index = start; index != last;) {
    index += step;
    Node::Entry entry = entries[index];
    const size_t shared = shared_in_node(previous, entry.suffix);
    previous = entry.suffix;
    entry.suffix.remove_prefix(shared);
    to = put_sizes(to, entries.prefix_size + shared, entry, origins);
    // Unless an expiry lies between them, the key and the value are one run of bytes.
    to = entry.suffix.end() == entry.value.begin()
             ? put_node_bytes(to, {entry.suffix.begin(), entry.value.end()})
             : put_node_bytes(put_node_bytes(to, entry.suffix), entry.value);
  }
  return to;
}

// Returns where to write up to `bytes` more. `trim` gives back what was not used.
char* extend(std::string& out, size_t bytes) {
  const size_t size = out.size();
  out.resize(size + bytes);
  return out.data() + size;
}

void trim(std::string& out, const char* end) { out.resize(end - out.data()); }

}  // namespace

void RowWriter::add(const Row& row) {
  RT_CHECK(row.key.size() <= kMaxRowKeyBytes && row.value.size() <= kMaxRowValueBytes);
  const size_t shared = shared_prefix_size(last_key(), row.key);
  const std::string_view suffix = row.key.substr(shared);
  char* to = extend(out_, kMaxSizesBytes + kMaxVarintBytes + suffix.size() + row.value.size());
  trim(out_, put_row(to, shared, {suffix, row.value, row.expiry, row.origin}, origins_));
  remember(shared, suffix);
  ++count_;
}

bool RowWriter::add_leaf(const Node& leaf, size_t begin, std::string_view high, Direction direction,
                         size_t limit) {
  const size_t end = high == leaf.high() ? leaf.count() : std::max(begin, leaf.count_below(high));
  const size_t count = std::min(end - begin, limit);
  if (count == 0) return begin == end;
  const bool forwards = direction == Direction::kForwards;
  const size_t lowest = forwards ? begin : end - count;
  const size_t start = forwards ? begin : end - 1;
  const size_t last = forwards ? begin + count - 1 : lowest;

  // The first row spells out what it does not share of the leaf's prefix. The rest share all of it.
  const std::string_view prefix = leaf.prefix();
  const size_t known = shared_prefix_size(last_key(), prefix);
  const Node::Entry entry = leaf.entry_at(start);
  remember(known, prefix.substr(known));
  remember(prefix.size(), entry.suffix);
  char* to = extend(out_, prefix.size() + leaf.entry_bytes(lowest, lowest + count) +
                              count * kMaxSizesBytes + Node::kSlackBytes);
  to = put_row(to, known, {last_key().substr(known), entry.value, entry.expiry, entry.origin},
               origins_);
  trim(out_, put_following_rows(to, leaf.all_entries(), start, last, origins_));
  remember(prefix.size(), leaf.entry_at(last).suffix);
  count_ += count;
  return count == end - begin;
}

void RowWriter::remember(size_t shared, std::string_view suffix) {
  put_bytes(key_.data() + shared, suffix);
  key_size_ = shared + suffix.size();
}

std::optional<Row> RowReader::next() {
  PackedRowReader::Packed row;
  if (!packed_.next(row)) return std::nullopt;
  put_bytes(key_.data() + row.shared, row.suffix_and_value.substr(0, row.suffix_size));
  return Row{{key_.data(), row.shared + row.suffix_size},
             row.suffix_and_value.substr(row.suffix_size),
             row.expiry,
             row.origin};
}

std::optional<size_t> count_sorted_rows(std::string_view packed) {
  RowReader reader(packed);
  std::string previous;
  size_t count = 0;
  for (; const auto row = reader.next(); ++count) {
    if (count > 0 && row->key <= previous) return std::nullopt;
    previous = row->key;
  }
  if (reader.malformed()) return std::nullopt;
  return count;
}

}  // namespace roamtree::tree

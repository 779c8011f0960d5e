#include "client/row_unpacker.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "client/call.h"
#include "tree/rows.h"

namespace roamtree {
namespace {

// Room is made for at most this many rows at a time, since their number is a guess.
constexpr size_t kMostRowsToReserve = 256;

// Copies from `kBytes` to twice as many, as two pieces that may overlap.
template <size_t kBytes>
void copy_ends(char* to, const char* from, size_t size) {
  std::memcpy(to, from, kBytes);
  std::memcpy(to + size - kBytes, from + size - kBytes, kBytes);
}

// For a few bytes, a call to memcpy costs more than the copying.
[[gnu::always_inline]] inline void copy(char* to, const char* from, size_t size) {
  if (size >= 16 && size <= 32) return copy_ends<16>(to, from, size);
  if (size >= 8 && size < 16) return copy_ends<8>(to, from, size);
  std::copy_n(from, size, to);
}

// Most of what a long scan costs is touching new memory, and each move to a larger buffer touches
// all of it again. Room that is only reserved costs nothing, so the buffer grows in long steps.
void grow(std::vector<char>& bytes, size_t size) {
  constexpr size_t kLongScanBytes = 128 << 10;
  constexpr size_t kGrowth = 8;
  constexpr size_t kLongestStepBytes = 32 << 20;
  if (bytes.size() >= kLongScanBytes && size > bytes.capacity() && size < kLongestStepBytes) {
    bytes.reserve(std::min(size * kGrowth, size + kLongestStepBytes));
  }
  bytes.resize(size);
}

}  // namespace

void RowUnpacker::append(std::string_view packed, size_t most, Rows& rows) {
  size_t offset = rows.empty() ? 0 : rows.entries_.back().end();
  size_t previous = offset;
  tree::PackedRowReader reader(packed);
  for (tree::PackedRowReader::Packed row; most > 0 && reader.next(row); most--) {
    const std::string_view tail = row.suffix_and_value;
    const size_t key_size = row.shared + row.suffix_size;
    const size_t value_size = tail.size() - row.suffix_size;
    const size_t end = offset + row.shared + tail.size();
    if (end > rows.bytes_.size()) [[unlikely]] {
      // The rows that follow are probably like this one, with three bytes for their sizes.
      const size_t unread = packed.data() + packed.size() - (tail.data() + tail.size());
      const size_t likely_rows =
          std::min({most, kMostRowsToReserve, 1 + unread / (value_size + 3)});
      rows.entries_.reserve(likely_rows);
      grow(rows.bytes_, end + unread + (likely_rows - 1) * key_size);
    }
    char* const bytes = rows.bytes_.data();
    copy(bytes + offset, bytes + previous, row.shared);
    copy(bytes + offset + row.shared, tail.data(), tail.size());
    Rows::Entry& entry = rows.entries_.emplace_back();
    entry.offset = offset;
    entry.key_size = key_size;
    entry.value_size = value_size;
    if (row.expiry != tree::kNoExpiry) entry.expires_at = client::expires_at(row.expiry);
    previous = std::exchange(offset, end);
  }
}

}  // namespace roamtree

#include "client/row_unpacker.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "client/call.h"
#include "tree/rows.h"

namespace roamtree {
namespace {

// Room is made for at most this many rows at a time, since their number is a guess.
constexpr size_t kMostRowsToReserve = 256;

// So many rows are listed on the stack, and then added at once.
constexpr size_t kRowsPerRun = 64;
// For a few bytes, a call to memcpy costs more than the copying. So where there is room, this many
// are copied whatever the true number is.
constexpr size_t kShortBytes = 32;

[[gnu::always_inline]] inline void copy_short(char* to, const char* from) {
  std::array<char, kShortBytes> bytes;
  std::memcpy(bytes.data(), from, kShortBytes);
  std::memcpy(to, bytes.data(), kShortBytes);
}

// Most of what a long scan costs is touching new memory, and each move to a larger buffer touches
// all of it again. Room that is only reserved costs nothing, so the buffer grows in long steps.
void grow(auto& bytes, size_t size) {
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
  char* bytes = rows.start();
  size_t room = rows.bytes_.size();
  std::array<Rows::Entry, kRowsPerRun> run;
  size_t count = 0;
  tree::PackedRowReader reader(packed);
  for (tree::PackedRowReader::Packed row; most > 0 && reader.next(row); most--) {
    const std::string_view tail = row.suffix_and_value;
    const size_t key_size = row.shared + row.suffix_size;
    const size_t value_size = tail.size() - row.suffix_size;
    const size_t end = offset + row.shared + tail.size();
    const size_t unread = packed.data() + packed.size() - tail.data();
    if (end + kShortBytes > room) [[unlikely]] {
      // The rows that follow are probably like this one, with three bytes for their sizes.
      const size_t likely_rows = std::min({most, kMostRowsToReserve, unread / (value_size + 3)});
      room = end + kShortBytes + unread + likely_rows * key_size;
      grow(rows.bytes_, room);
      bytes = rows.start();
    }
    if (std::max<size_t>(row.shared, tail.size()) <= kShortBytes && unread >= kShortBytes) {
      copy_short(bytes + offset, bytes + previous);
      copy_short(bytes + offset + row.shared, tail.data());
    } else {
      std::memcpy(bytes + offset, bytes + previous, row.shared);
      std::memcpy(bytes + offset + row.shared, tail.data(), tail.size());
    }
    run[count++] = {offset, static_cast<uint32_t>(key_size), static_cast<uint32_t>(value_size),
                    Rows::Entry::expiry_of(client::expires_at(row.expiry))};
    previous = std::exchange(offset, end);
    if (count < run.size()) continue;
    rows.entries_.insert(rows.entries_.end(), run.begin(), run.end());
    count = 0;
  }
  rows.entries_.insert(rows.entries_.end(), run.begin(), run.begin() + count);
}

}  // namespace roamtree

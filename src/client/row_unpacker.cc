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

// The first kShortBytes of the latest row. They are kept in registers, because a processor cannot
// read back quickly what it has just written in several pieces.
class RowStart {
 public:
  void load(const char* row) {
    low_ = tree::load<Bytes>(row);
    high_ = tree::load<Bytes>(row + sizeof low_);
  }

  // Keeps `shared` bytes, and takes the rest from the same places after `from`.
  void replace(size_t shared, const char* from) {
    constexpr Bytes kPlaces = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    const auto kept = static_cast<int8_t>(shared);
    low_ = kPlaces < kept ? low_ : tree::load<Bytes>(from);
    high_ = kPlaces + int8_t{sizeof low_} < kept ? high_ : tree::load<Bytes>(from + sizeof low_);
  }

  void store(char* to) const {
    std::memcpy(to, &low_, sizeof low_);
    std::memcpy(to + sizeof low_, &high_, sizeof high_);
  }

 private:
  using Bytes [[gnu::vector_size(kShortBytes / 2)]] = int8_t;

  Bytes low_{};
  Bytes high_{};
};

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
  RowStart start;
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
    if (std::max<size_t>(row.shared, tail.size()) <= kShortBytes && unread >= kShortBytes &&
        row.shared + unread <= packed.size()) {
      start.replace(row.shared, tail.data() - row.shared);
      start.store(bytes + offset);
      std::memcpy(bytes + offset + row.shared, tail.data(), kShortBytes);
    } else {
      std::memcpy(bytes + offset, bytes + previous, row.shared);
      std::memcpy(bytes + offset + row.shared, tail.data(), tail.size());
      start.load(bytes + offset);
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

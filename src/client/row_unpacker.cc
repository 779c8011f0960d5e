#include "client/row_unpacker.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "client/call.h"
#include "tree/rows.h"

namespace roamtree {
namespace {

// At first keys get as much room as the packed rows take, up to this.
constexpr size_t kMostKeyBytesGuessed = 4 << 10;
// So many rows are listed on the stack, and then added at once.
constexpr size_t kRowsPerRun = 64;
// For a few bytes, a call to memcpy costs more than the copying. So where there is room, this many
// are copied whatever the true number is.
constexpr size_t kShortBytes = 32;

// The first kShortBytes of the latest key. They are kept in registers, because a processor cannot
// read back quickly what it has just written in several pieces.
class KeyStart {
 public:
  void load(const char* key) {
    low_ = tree::load<Bytes>(key);
    high_ = tree::load<Bytes>(key + sizeof low_);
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

// The packed bytes are copied whole, and the values stay where they are in that copy. Only the keys
// are put together, after it.
void RowUnpacker::append(std::string_view packed, size_t most, Rows& rows) {
  if (packed.empty()) return;
  const size_t copy_at = rows.used();
  size_t key_at = copy_at + packed.size();
  size_t previous_at = key_at;
  size_t room = key_at + std::min(packed.size(), kMostKeyBytesGuessed) + kShortBytes;
  grow(rows.bytes_, room);
  char* bytes = rows.start();
  std::memcpy(bytes + copy_at, packed.data(), packed.size());

  std::array<Rows::Entry, kRowsPerRun> run;
  tree::PackedRowReader reader(packed);
  tree::PackedRowReader::Packed row;
  KeyStart start;
  for (Rows::Entry* entry = run.end(); entry == run.end() && most > 0;) {
    const Rows::Entry* const end = run.begin() + std::min(most, run.size());
    for (entry = run.begin(); entry != end && reader.next(row); ++entry) {
      const size_t key_size = row.shared + row.suffix_size;
      const size_t suffix_at = copy_at + (row.suffix_and_value.data() - packed.data());
      if (key_at + key_size + kShortBytes > room) [[unlikely]] {
        room = key_at + std::max(key_size, key_at - copy_at) + kShortBytes;
        grow(rows.bytes_, room);
        bytes = rows.start();
      }
      if (key_size <= kShortBytes) [[likely]] {
        // The copy has each shared byte somewhere before the suffix, so this reads within it.
        start.replace(row.shared, bytes + suffix_at - row.shared);
        start.store(bytes + key_at);
      } else {
        std::memcpy(bytes + key_at, bytes + previous_at, row.shared);
        std::memcpy(bytes + key_at + row.shared, bytes + suffix_at, row.suffix_size);
        start.load(bytes + key_at);
      }
      *entry = {key_at, suffix_at + row.suffix_size, static_cast<uint32_t>(key_size),
                static_cast<uint32_t>(row.suffix_and_value.size() - row.suffix_size),
                Rows::Entry::expiry_of(client::expires_at(row.expiry))};
      previous_at = std::exchange(key_at, key_at + key_size);
    }
    rows.entries_.insert(rows.entries_.end(), run.begin(), entry);
    most -= entry - run.begin();
  }
}

}  // namespace roamtree

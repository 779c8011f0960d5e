// An even sample of a stream of keys, however long the stream turns out to be.
//
// One key in each stride is kept. When the sample is full, every other one goes and the stride
// doubles. So a million keys cost a thousand copies, and the rest only an addition and a test.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace roamtree::balance {

// How an operation met its leaf. The numbers are part of the wire format.
enum class Way : uint8_t {
  // Read from a copy, which the home sent or confirmed.
  kFetched,
  kShippedRead,
  kShippedWrite,
  kRelayedRead,
  kRelayedWrite,
};
inline constexpr int kWays = 5;

constexpr Way shipped_way(bool is_write, bool is_relayed) {
  if (is_write) return is_relayed ? Way::kRelayedWrite : Way::kShippedWrite;
  return is_relayed ? Way::kRelayedRead : Way::kShippedRead;
}

struct SampledKey {
  Way way;
  std::string_view key;

  bool operator==(const SampledKey&) const = default;
};

class KeySample {
 public:
  // A sample has up to this many keys, and at least half as many if the stream had.
  static constexpr size_t kMostKeys = 192;
  // Only the start of a longer key is kept.
  static constexpr size_t kMostKeyBytes = 64;

  void note(Way way, std::string_view key, uint32_t times = 1) {
    passed_ += times;
    while (passed_ >= stride_) keep(way, key);
  }
  // Returns the sample, and begins a new one. Each key is packed as a byte for its Way, a byte for
  // its length, and the key itself.
  std::string take();

 private:
  void keep(Way way, std::string_view key);

  std::string packed_;
  size_t kept_ = 0;
  uint64_t stride_ = 1;
  uint64_t passed_ = 0;
};

// Stops at anything malformed. The keys point into `packed`.
std::vector<SampledKey> unpack(std::string_view packed);
// A packed sample of at most `most` of the keys in `packed`, evenly chosen.
std::string thin_out(std::string_view packed, size_t most);

}  // namespace roamtree::balance

// Keys, ranges of keys and positions between keys. Keys are byte strings, ordered as unsigned
// bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace roamtree {

inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr size_t kMaxValueBytes = 16384;
// The latest time that a UUIDv7 can hold, in the year 10889. It is low enough that no sum of times
// overflows.
inline constexpr uint64_t kLatestExpiryMs = (uint64_t{1} << 48) - 1;

// Whether a user may store a row under this key.
inline bool is_key(std::string_view key) { return !key.empty() && key.size() <= kMaxKeyBytes; }

// No user's key is empty. So "" as a lower bound is before every key, and as an upper bound it
// stands for the end of the key space.
inline bool is_below(std::string_view key, std::string_view high) {
  return high.empty() || key < high;
}

// The lesser of two upper bounds.
inline std::string_view lower_high(std::string_view a, std::string_view b) {
  return !a.empty() && is_below(a, b) ? a : b;
}

// The least key above `key`. It is a byte longer, so it may serve only as a bound.
std::string successor_of(std::string_view key);
// The upper bound of the keys that begin with `prefix`.
std::string end_of_prefix(std::string prefix);

// A place in the key space: a key, or the gap just before one, which is where a reverse scan
// resumes. The gap before "" is the end of the key space.
struct Position {
  std::string_view key;
  bool before = false;

  // Whether this place is in [low, high).
  bool within(std::string_view low, std::string_view high) const {
    if (!before) return low <= key && is_below(key, high);
    return is_below(low, key) && lower_high(key, high) == key;
  }
};

// The keys in [low, high). The default holds every key.
struct KeyRange {
  std::string low;
  std::string high;

  bool contains(Position at) const { return at.within(low, high); }
  bool contains(std::string_view key) const { return contains(Position{key}); }
  bool overlaps(const KeyRange& other) const {
    return is_below(low, other.high) && is_below(other.low, high);
  }
  bool operator==(const KeyRange&) const = default;
};

// Leaves printable ASCII as it is, and writes any other byte, and the backslash, as \xNN.
std::string escape(std::string_view bytes);
// The reverse. Empty if a backslash does not begin a \xNN.
std::optional<std::string> unescape(std::string_view text);

}  // namespace roamtree

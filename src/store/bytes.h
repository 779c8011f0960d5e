// Little-endian fields and checksums, for the formats in this folder.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "store/status.h"
#include "tree/encoding.h"

namespace roamtree::store {

// The version of every format in a data directory. The second only added to the first, which is
// therefore still read.
inline constexpr uint16_t kFormatVersion = 2;
// The record of a node store that saves its fingerprints has this version instead. So a program
// that does not know of those stops, and does not take them for damage.
inline constexpr uint16_t kVersionWithFingerprints = 3;
// That of a page file's meta (store/pages/version.h).
inline constexpr uint16_t kVersionOfPageFiles = 4;

// The error for `what`, which is in a later format than this program reads.
Status newer_format(std::string_view what, uint16_t version, uint16_t newest = kFormatVersion);

inline uint64_t checksum(std::string_view bytes, uint64_t seed = 0) { return xxh3_of(bytes, seed); }

template <typename T>
void put(std::string& to, const T& value) {
  to.append(reinterpret_cast<const char*>(&value), sizeof value);
}

inline void put_sized(std::string& to, std::string_view bytes) {
  put(to, static_cast<uint32_t>(bytes.size()));
  to.append(bytes);
}

// Each `take` removes a field from the front of `from`, and is false if it is cut short.
template <typename T>
bool take(std::string_view& from, T& value) {
  if (from.size() < sizeof value) return false;
  value = tree::load<T>(from.data());
  from.remove_prefix(sizeof value);
  return true;
}

inline bool take_sized(std::string_view& from, std::string_view& bytes) {
  uint32_t size = 0;
  if (!take(from, size) || from.size() < size) return false;
  bytes = from.substr(0, size);
  from.remove_prefix(size);
  return true;
}

// Returns `contents` behind a checksum and the format's version.
std::string seal(std::string_view contents, uint16_t version = kFormatVersion);
// Returns a view of the contents, or else kDamaged or kFatal with a sentence about `what`.
Result<std::string_view> unseal(std::string_view sealed, std::string_view what,
                                uint16_t newest = kFormatVersion);

}  // namespace roamtree::store

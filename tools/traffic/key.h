// A key of the workloads, before it is turned into bytes. Keys are ordered as their bytes are.
#pragma once

#include <compare>
#include <cstdint>

namespace roamtree::traffic {

// Spreads a number's bits, the same way on every machine (SplitMix64).
constexpr uint64_t mix(uint64_t x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}
constexpr uint64_t mix(uint64_t a, uint64_t b) { return mix(mix(a) ^ b); }

struct Key {
  // An event and a seat; or, for an appended key, a time and its writer.
  uint64_t major = 0;
  uint64_t minor = 0;
  // Unless it is zero, the key is an item: one of any number that lie between this seat and the
  // next. Only `random` has items. They let a queue or a fill begin anywhere in the index.
  uint64_t item = 0;

  auto operator<=>(const Key&) const = default;
  Key next_seat() const { return {major + (minor + 1 == 0), minor + 1}; }
  // The least key above this one.
  Key successor() const { return {major, minor, item + 1}; }
  uint64_t hash() const { return mix(major, minor) ^ (item == 0 ? 0 : mix(item)); }
};

}  // namespace roamtree::traffic

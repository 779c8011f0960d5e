// The only source of randomness for the logic. The same seed gives the same draws on every machine.
#pragma once

#include <cstdint>
#include <random>

#include "base/clock.h"

namespace roamtree {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}
  static Random from_entropy() {
    std::random_device device;
    return Random(uint64_t{device()} << 32 | device());
  }

  uint64_t next() { return engine_(); }
  // For an ID or a nonce, where zero means none.
  uint64_t nonzero() { return next() | 1; }
  // In [0, bound).
  uint64_t below(uint64_t bound) { return next() % bound; }
  // In [0, 1).
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  // In [low, high].
  Duration between(Duration low, Duration high) {
    return low + Duration(below((high - low).count() + 1));
  }
  // One element of a non-empty, indexable collection.
  template <typename Collection>
  decltype(auto) pick(Collection& from) {
    return from[below(from.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace roamtree

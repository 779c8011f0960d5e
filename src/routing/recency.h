// How lately a copy got some keys. Of two copies, the greater has the newer rows.
#pragma once

#include <compare>
#include <cstdint>
#include <tuple>

#include "base/era.h"

namespace roamtree::routing {

struct Recency {
  // The epoch decides only between keys that have not moved since feature level 8.
  std::strong_ordering operator<=>(const Recency& other) const {
    return std::tuple(era_of(epoch), stamp, epoch) <=>
           std::tuple(era_of(other.epoch), other.stamp, other.epoch);
  }
  bool operator==(const Recency&) const = default;

  uint64_t epoch = 0;
  // See group/move_clock.h.
  uint64_t stamp = 0;
};

}  // namespace roamtree::routing

// Callers' request IDs, for tests and benchmarks.
#pragma once

#include <array>
#include <string>

#include "base/random.h"
#include "base/uuid.h"

namespace roamtree::group {

inline std::string make_uuid(uint64_t date_ms, Random& random) {
  std::array<uint8_t, 16> bytes{};
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.below(256));
  set_uuid_time_ms(bytes, date_ms);
  return {bytes.begin(), bytes.end()};
}

}  // namespace roamtree::group

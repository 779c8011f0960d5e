// Eras. A cluster begins in era 0, and each rescue, by which the operator revives groups that have
// lost their majority, begins another (journal/lost-majority.md).
//
// A rescue forgets the end of some logs, and with it the latest terms, epochs, move numbers and
// directory versions. Each of those numbers holds its era in its high 32 bits, so the first number
// of a new era is above all that were forgotten.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace roamtree {

enum class Era : uint32_t {};

constexpr uint64_t first_of(Era era) { return uint64_t{raw(era)} << 32; }
constexpr Era era_of(uint64_t number) { return static_cast<Era>(number >> 32); }

}  // namespace roamtree

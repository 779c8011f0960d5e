// Turns packed rows (tree/rows.h) into the Rows that a caller gets.
#pragma once

#include <string_view>

#include "roamtree/rows.h"

namespace roamtree {

struct RowUnpacker {
  // Appends at most `most` rows, and stops at one that is malformed.
  static void append(std::string_view packed, size_t most, Rows& rows);
};

}  // namespace roamtree

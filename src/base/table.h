// Formats text in aligned columns, for people to read.
#pragma once

#include <string>
#include <vector>

namespace roamtree {

// The first row is the heading. No row is empty, or has more cells than the heading.
using Table = std::vector<std::vector<std::string>>;

// A line for each row, with each column as wide as its longest cell.
std::string aligned(const Table& table);

}  // namespace roamtree

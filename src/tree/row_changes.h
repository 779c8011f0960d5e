// A list of changes to rows, in the order in which they were made (docs/formats/node.md). A home
// keeps such lists of what its group has applied, and a mirror replays them on its own leaves.
//
// Each change stands alone, so two lists, one appended to the other, are a list, and a list can be
// read from the start of any change.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tree/node.h"

namespace roamtree::tree {

struct RowChange {
  enum class Kind : uint8_t { kPut, kDelete, kExpire };

  Kind kind = Kind::kPut;
  // Only a put has a value or an expiry time.
  Row row;

  bool operator==(const RowChange&) const = default;
};

void append_change(std::string& list, const RowChange& change);
// Whether a list of one command's changes may take no more, and so may lack some. A change spells
// out its whole key, so a command on keys with a long prefix could list hundreds of times its size.
bool is_full(std::string_view list);
// For a command whose changes are not worth listing. The list can then no longer be read.
void make_full(std::string& list);
// Removes the first change from the list, and returns it as views into the list's bytes. Safe on
// any bytes: returns nothing, and leaves the list as it was, if it is empty or begins with no
// change.
std::optional<RowChange> take_change(std::string_view& list);

}  // namespace roamtree::tree

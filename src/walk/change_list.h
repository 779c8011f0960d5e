// The records of the stream of changes (group/change_stream.h), and their packed form
// (docs/formats/node.md).
//
// Each record stands alone, so two lists, one appended to the other, are a list.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/keys.h"
#include "tree/node.h"

namespace roamtree::walk {

// Its strings are views.
struct Change {
  enum class Kind : uint8_t {
    kPut,
    kDelete,
    kExpire,
    // The row is as it was, but the time at which it ends may have been relabelled
    // (group/hold_shift.h).
    kRetime,
    // The rest are about a range. This one is a part of a delete-range.
    kEraseRange,
    // These two never leave a ChangeReader. Another group has adopted the keys, or some of their
    // changes are not in the stream.
    kMovedAway,
    kGap,
    // This one never leaves a server. It stands for the retimes in its attachment
    // (group/change_log.h). If it has none, it is a gap for those who read retimes.
    kRetimedRange,
  };

  Kind kind = Kind::kPut;
  // The number of the first mark after the entry that decided the change.
  uint64_t label = 0;
  // The whole row for a put or a retime, and otherwise only its key, or the low end of the range.
  tree::Row row;
  // The row that a put replaced, or that was deleted or expired.
  std::optional<tree::Row> previous;
  // The high end of the range.
  std::string_view high;
  // For kMovedAway: the new owner, and the number of the move.
  GroupId target{};
  uint64_t move = 0;

  bool is_of_range() const { return kind >= Kind::kEraseRange; }
  KeyRange range() const { return {std::string(row.key), std::string(high)}; }
  bool touches(const KeyRange& keys) const {
    return is_below(row.key, keys.high) &&
           (is_of_range() ? is_below(keys.low, high) : row.key >= keys.low);
  }
  bool operator==(const Change&) const = default;
};

void append_change(std::string& list, const Change& change);
// Removes the first change from the list, and returns it as views into the list's bytes. Safe on
// any bytes: returns nothing, and leaves the list as it was, if it is empty or begins with no
// change.
std::optional<Change> take_change(std::string_view& list);
// Whether the list begins with a change to one row that is not in the range. This is quicker than
// taking it.
bool is_row_outside(std::string_view list, const KeyRange& range);

}  // namespace roamtree::walk

#include "walk/change_list.h"

#include <array>

#include "tree/encoding.h"

namespace roamtree::walk {
namespace {

using Kind = Change::Kind;

// A record begins with a tag: its kind, and this bit if a previous row follows.
constexpr uint64_t kHasPrevious = 8;

bool has_value(Kind kind) { return kind == Kind::kPut || kind == Kind::kRetime; }

void append_number(std::string& list, uint64_t number) {
  std::array<char, tree::kMaxVarintBytes> bytes{};
  list.append(bytes.data(), tree::put_varint(bytes.data(), number) - bytes.data());
}

void append_sized(std::string& list, std::string_view bytes) {
  append_number(list, bytes.size());
  list.append(bytes);
}

void append_value(std::string& list, const tree::Row& row) {
  append_sized(list, row.value);
  append_number(list, row.expiry);
}

bool take_value(std::string_view& list, tree::Row& row) {
  return tree::take_sized(list, tree::kMaxRowValueBytes, row.value) &&
         tree::take_varint(list, row.expiry);
}

}  // namespace

void append_change(std::string& list, const Change& change) {
  append_number(list, raw(change.kind) | (change.previous ? kHasPrevious : 0));
  append_sized(list, change.row.key);
  append_number(list, change.label);
  if (has_value(change.kind)) append_value(list, change.row);
  if (change.previous) append_value(list, *change.previous);
  if (change.is_of_range()) append_sized(list, change.high);
  if (change.kind != Kind::kMovedAway) return;
  append_number(list, raw(change.target));
  append_number(list, change.move);
}

[[gnu::flatten]] bool is_row_outside(std::string_view list, const KeyRange& range) {
  uint64_t tag = 0;
  std::string_view key;
  return tree::take_varint(list, tag) && (tag & ~kHasPrevious) < raw(Kind::kEraseRange) &&
         tree::take_sized(list, tree::kMaxRowKeyBytes, key) && !range.contains(key);
}

std::optional<Change> take_change(std::string_view& list) {
  std::string_view rest = list;
  uint64_t tag = 0;
  if (!tree::take_varint(rest, tag) || (tag & ~kHasPrevious) > raw(Kind::kRetimedRange)) {
    return std::nullopt;
  }
  Change change{.kind = static_cast<Kind>(tag & ~kHasPrevious)};
  bool is_whole = tree::take_sized(rest, tree::kMaxRowKeyBytes, change.row.key) &&
                  tree::take_varint(rest, change.label);
  if (has_value(change.kind)) is_whole &= take_value(rest, change.row);
  if ((tag & kHasPrevious) != 0) {
    is_whole &= take_value(rest, change.previous.emplace(tree::Row{.key = change.row.key}));
  }
  if (change.is_of_range()) is_whole &= tree::take_sized(rest, tree::kMaxRowKeyBytes, change.high);
  if (change.kind == Kind::kMovedAway) {
    uint64_t target = 0;
    is_whole &= tree::take_varint(rest, target) && tree::take_varint(rest, change.move);
    change.target = static_cast<GroupId>(target);
  }
  if (!is_whole) return std::nullopt;
  list = rest;
  return change;
}

}  // namespace roamtree::walk

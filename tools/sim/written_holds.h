// What a history's writes say about which rows are holds, and which are permanent.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "check/history.h"

namespace roamtree::sim {

class WrittenHolds {
 public:
  explicit WrittenHolds(const check::History& history);

  // Whether some call could have given the row an expiry time if it has one, or none if it has not.
  bool explains_expiry_of(const RowView& row) const;
  // Whether a touch or an add names the key, so that one value there may have several ends.
  bool is_retimed(std::string_view key) const {
    return made_holds_.contains(key) || made_permanent_.contains(key);
  }
  // Give the first each row before the time of all holds passes, and ask the second afterwards.
  void note_before_the_end(const RowView& row) {
    if (row.expires_at && !is_retimed(row.key)) ending_.emplace(row.value);
  }
  // A claim gives one value to several keys, of which a touch may keep just one.
  bool should_have_ended(const RowView& row) const {
    return ending_.contains(row.value) && !is_retimed(row.key);
  }

 private:
  using Strings = std::set<std::string, std::less<>>;

  // The values that were written with a time to live, and those of them that are about to end.
  Strings values_;
  Strings ending_;
  // The keys that a touch or an add named with a time to live, and without.
  Strings made_holds_;
  Strings made_permanent_;
};

}  // namespace roamtree::sim

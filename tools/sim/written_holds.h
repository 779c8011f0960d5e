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

 private:
  using Strings = std::set<std::string, std::less<>>;

  // The values that were written with a time to live.
  Strings values_;
  // The keys that a touch or an add named with a time to live, and without.
  Strings made_holds_;
  Strings made_permanent_;
};

}  // namespace roamtree::sim

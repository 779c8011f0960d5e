// Where in the key space a server's work has fallen lately, and which keys its scans have crossed.
#pragma once

#include <string>
#include <vector>

#include "base/keys.h"

namespace roamtree::balance {

// So small a share of a server's time is no reason either to spread a range or to keep it in place.
inline constexpr float kNegligibleWork = 0.02F;

class Heat {
 public:
  // Adds an operation. If it is a scan, it would cross a boundary at any key in `crossed`.
  void add(std::string key, float work) { work_.add(std::move(key), work); }
  void add_crossing(KeyRange crossed, float work);
  // Call this after the last addition, and before the first question.
  void finish();

  float work_within(const KeyRange& range) const;
  // The narrowest part of the range that has all of its work. Without any, the range itself.
  KeyRange span_within(const KeyRange& range) const { return work_.span_within(range); }
  // The work that a boundary at this key would add, for the scans that would cross it.
  float work_crossing(const std::string& key) const;

 private:
  // Amounts at keys, and the sum of those below any key.
  class Sums {
   public:
    void add(std::string key, float amount) { entries_.push_back({std::move(key), amount}); }
    void finish();
    // "" stands for the end of the key space.
    double below(std::string_view high) const;
    KeyRange span_within(const KeyRange& range) const;

   private:
    struct Entry {
      std::string key;
      // Once finished, this includes the amounts of all earlier entries.
      double amount = 0;
    };
    std::vector<Entry> entries_;
  };

  Sums work_;
  // Rises where a scan's range begins, and falls where it ends.
  Sums crossing_;
};

}  // namespace roamtree::balance

// Follows keys that are being appended, from the samples of a home's work (balance/heat.h).
//
// Their heat has moved on by the time that a slice could follow it. So a move there spreads
// nothing, holds up whoever is a little late, and leaves every caller with a stale route. The tail
// stays where it is, and its home gives away everything else. See journal/tail.md.
#pragma once

#include <deque>
#include <span>
#include <string>

#include "base/keys.h"

namespace roamtree::balance {

class Tail {
 public:
  // The sorted samples of the round that has just ended, and of the one before it.
  void follow(std::span<const std::string> before, std::span<const std::string> now);

  // Whether a tail has lately passed over any of these keys. Only a home's busiest is followed.
  bool overlaps(const KeyRange& range) const;
  // Or is passing over this one now.
  bool contains(std::string_view key) const;

 private:
  struct Advance {
    uint64_t round = 0;
    std::string from;
  };

  uint64_t round_ = 0;
  // The keys that were new in its latest advance. The next begins among them.
  KeyRange edge_;
  std::deque<Advance> advances_;
};

}  // namespace roamtree::balance

// A set of request IDs' dates, in milliseconds, kept as a few disjoint intervals.
//
// The set only grows, and may contain more dates than were added, because it fills in gaps to stay
// small. It keeps the gaps that are wide for their age: a jump of the clocks leaves such a gap
// behind, and the right time may still lie inside it. group_time.h tells how the sets are used.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "proto/move.pb.h"

namespace roamtree::group {

class DateSet {
 public:
  DateSet() = default;
  DateSet(const pb::DateSet& saved, size_t max_intervals);
  void save(pb::DateSet& saved) const;

  // Adds the dates from `first_ms` to `last_ms`, inclusive.
  void add(uint64_t first_ms, uint64_t last_ms, size_t max_intervals);
  void add(const DateSet& other, size_t max_intervals);

  bool contains(uint64_t date_ms) const { return first_absent_from(date_ms) != date_ms; }
  // The earliest date, at or after this one, that is not in the set.
  uint64_t first_absent_from(uint64_t date_ms) const;
  // Zero if the set is empty.
  uint64_t last_ms() const { return intervals_.empty() ? 0 : intervals_.back().last_ms; }
  bool has_any_after(uint64_t date_ms) const { return last_ms() > date_ms; }
  // The dates up to and including this one.
  DateSet through(uint64_t date_ms) const;

 private:
  struct Interval {
    uint64_t first_ms;
    uint64_t last_ms;
  };

  void fill_least_gap();

  // In ascending order.
  std::vector<Interval> intervals_;
};

}  // namespace roamtree::group

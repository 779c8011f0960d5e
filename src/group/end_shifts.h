// Notes of how far some holds' ends have moved from their given ends (given_ends.h).
//
// Several notes may cover one end, since holds with that end may have moved differently. Each is a
// *reading* of it, and one of the readings is right. Notes of different shifts are kept apart, so
// two shifts never stand for all that lie between them, unless there are over kMostShifts.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "group/end_spans.h"

namespace roamtree::group {

class EndShifts {
 public:
  using Span = EndSpans::Span;
  static constexpr size_t kMostShifts = 16;

  // The bound is for each shift.
  explicit EndShifts(size_t most_spans) : most_spans_(most_spans) {}

  // The notes, cut down to the ends from the first to the last.
  std::vector<Span> within(uint64_t first_ms, uint64_t last_ms = UINT64_MAX) const;
  // The readings of holds that have such ends, and that origin. There is at least one.
  std::vector<Span> readings_of(uint64_t first_ms, uint64_t last_ms, tree::Origin origin) const;
  void add(const std::vector<Span>& spans);
  void move_by(int64_t by_ms);
  void drop_before(uint64_t end_ms);
  void save(EndSpans::Saved& saved) const;

 private:
  // The least and the most.
  using Shift = std::pair<int64_t, int64_t>;

  void add(Shift shift, std::vector<Span> spans);
  void join_closest_shifts();

  size_t most_spans_;
  std::map<Shift, EndSpans> by_shift_;
};

}  // namespace roamtree::group

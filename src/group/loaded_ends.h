// Notes of a group's loaded holds: their ends, and how far those have moved ahead since the load.
//
// Invariants:
//
//  1. Every loaded hold has a note at its end whose least distance is no more than its own.
//  2. If its origin is kLoadedAndMoved, that note is one that says that some hold has moved ahead.
//     Those notes are never joined with the others, so a later load does not lower them.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "group/end_spans.h"

namespace roamtree::group {

class LoadedEnds {
 public:
  using Span = EndSpans::Span;
  // For each kind of note. That is about 50 KiB in a checkpoint.
  static constexpr size_t kMostSpans = 4096;

  std::vector<Span> all() const;
  // The notes that may be of a hold with this end and origin, cut down to that end.
  std::vector<Span> readings_of(uint64_t end_ms, tree::Origin origin) const;
  // The least of their distances, if there are any.
  std::optional<int64_t> least_distance_ms(uint64_t end_ms, tree::Origin origin) const;
  void add(const std::vector<Span>& spans);
  void add(const EndSpans::Saved& saved) { add(EndSpans::parse(saved)); }
  void save(EndSpans::Saved& saved) const;
  // Saves only what concerns these packed rows.
  void save_for(std::string_view rows, EndSpans::Saved& saved) const;
  void drop_before(uint64_t end_ms);

 private:
  EndSpans moved_ahead_{kMostSpans};
  EndSpans others_{kMostSpans};
};

}  // namespace roamtree::group

#include "group/loaded_ends.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "tree/rows.h"

namespace roamtree::group {

std::vector<LoadedEnds::Span> LoadedEnds::all() const {
  std::vector<Span> spans = moved_ahead_.all();
  std::ranges::copy(others_.all(), std::back_inserter(spans));
  return spans;
}

std::vector<LoadedEnds::Span> LoadedEnds::readings_of(uint64_t end_ms, tree::Origin origin) const {
  std::vector<Span> readings;
  if (const Span* span = moved_ahead_.find(end_ms)) readings.push_back(span->only(end_ms));
  if (origin == tree::Origin::kLoadedAndMoved && !readings.empty()) return readings;
  if (const Span* span = others_.find(end_ms)) readings.push_back(span->only(end_ms));
  return readings;
}

std::optional<int64_t> LoadedEnds::least_distance_ms(uint64_t end_ms, tree::Origin origin) const {
  const std::vector<Span> readings = readings_of(end_ms, origin);
  if (readings.empty()) return std::nullopt;
  return std::ranges::min(readings, {}, &Span::least_ms).least_ms;
}

void LoadedEnds::add(const std::vector<Span>& spans) {
  std::vector<Span> moved_ahead;
  std::vector<Span> others;
  for (const Span& span : spans) (span.most_ms > 0 ? moved_ahead : others).push_back(span);
  moved_ahead_.add(std::move(moved_ahead));
  others_.add(std::move(others));
}

void LoadedEnds::save(EndSpans::Saved& saved) const {
  moved_ahead_.save(saved);
  others_.append_to(saved);
}

void LoadedEnds::save_for(std::string_view rows, EndSpans::Saved& saved) const {
  if (moved_ahead_.all().empty() && others_.all().empty()) return;
  std::vector<Span> ends;
  for (tree::RowReader reader(rows); const std::optional<tree::Row> row = reader.next();) {
    std::ranges::copy(readings_of(row->expiry, row->origin), std::back_inserter(ends));
  }
  LoadedEnds of_rows;
  of_rows.add(ends);
  of_rows.save(saved);
}

void LoadedEnds::drop_before(uint64_t end_ms) {
  moved_ahead_.drop_before(end_ms);
  others_.drop_before(end_ms);
}

}  // namespace roamtree::group

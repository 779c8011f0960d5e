#include "group/end_shifts.h"

#include <algorithm>
#include <iterator>

namespace roamtree::group {

std::vector<EndShifts::Span> EndShifts::within(uint64_t first_ms, uint64_t last_ms) const {
  std::vector<Span> found;
  for (const auto& [shift, spans] : by_shift_) {
    auto span = std::ranges::lower_bound(spans.all(), first_ms, {}, &Span::last_ms);
    for (; span != spans.all().end() && span->first_ms <= last_ms; ++span) {
      found.push_back({std::max(span->first_ms, first_ms), std::min(span->last_ms, last_ms),
                       shift.first, shift.second});
    }
  }
  return found;
}

std::vector<EndShifts::Span> EndShifts::readings_of(uint64_t first_ms, uint64_t last_ms,
                                                    tree::Origin origin) const {
  std::vector<Span> readings;
  if (origin != tree::Origin::kGiven) readings = within(first_ms, last_ms);
  if (origin != tree::Origin::kMoved || readings.empty()) readings.push_back({first_ms, last_ms});
  return readings;
}

void EndShifts::add(const std::vector<Span>& spans) {
  std::map<Shift, std::vector<Span>> sorted;
  for (const Span& span : spans) {
    const int64_t most_ms = bounded_distance(span.most_ms);
    sorted[{std::min(bounded_distance(span.least_ms), most_ms), most_ms}].push_back(span);
  }
  for (auto& [shift, alike] : sorted) {
    add(shift, std::move(alike));
    if (by_shift_.size() > kMostShifts) join_closest_shifts();
  }
}

void EndShifts::add(Shift shift, std::vector<Span> spans) {
  for (Span& span : spans) span = {span.first_ms, span.last_ms, shift.first, shift.second};
  by_shift_.try_emplace(shift, most_spans_).first->second.add(std::move(spans));
}

void EndShifts::join_closest_shifts() {
  const auto joined = [](auto lower) {
    return Shift{lower->first.first, std::max(lower->first.second, std::next(lower)->first.second)};
  };
  const auto width_ms = [&](auto lower) { return joined(lower).second - joined(lower).first; };
  auto best = by_shift_.begin();
  for (auto lower = best; std::next(lower) != by_shift_.end(); ++lower) {
    if (width_ms(lower) < width_ms(best)) best = lower;
  }
  const Shift shift = joined(best);
  std::vector<Span> spans = best->second.all();
  std::ranges::copy(std::next(best)->second.all(), std::back_inserter(spans));
  by_shift_.erase(best, std::next(best, 2));
  add(shift, std::move(spans));
}

void EndShifts::move_by(int64_t by_ms) {
  std::vector<Span> spans = within(0);
  for (Span& span : spans) span = span.moved_by(by_ms);
  by_shift_.clear();
  add(spans);
}

void EndShifts::drop_before(uint64_t end_ms) {
  for (auto& [shift, spans] : by_shift_) spans.drop_before(end_ms);
  std::erase_if(by_shift_, [](const auto& entry) { return entry.second.all().empty(); });
}

void EndShifts::save(EndSpans::Saved& saved) const {
  saved.Clear();
  for (const auto& [shift, spans] : by_shift_) spans.append_to(saved);
}

}  // namespace roamtree::group

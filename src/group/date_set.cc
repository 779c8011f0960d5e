#include "group/date_set.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::group {
namespace {

// A gap this narrow is filled at once, so that a busy group only ever extends one interval.
constexpr uint64_t kNarrowGapMs = 1000;
// Beyond any real date, and low enough that no sum overflows.
constexpr uint64_t kLastDateMs = uint64_t{1} << 62;

}  // namespace

DateSet::DateSet(const pb::DateSet& saved, size_t max_intervals) {
  for (const pb::DateSet::Interval& interval : saved.intervals()) {
    add(interval.first_ms(), interval.last_ms(), max_intervals);
  }
}

void DateSet::save(pb::DateSet& saved) const {
  for (const Interval& interval : intervals_) {
    pb::DateSet::Interval& entry = *saved.add_intervals();
    entry.set_first_ms(interval.first_ms);
    entry.set_last_ms(interval.last_ms);
  }
}

void DateSet::add(uint64_t first_ms, uint64_t last_ms, size_t max_intervals) {
  if (first_ms > last_ms || last_ms > kLastDateMs) return;
  // The intervals in [begin, end) touch the new one, or nearly. The search starts from the back,
  // since the new interval is usually the latest.
  auto end = intervals_.end();
  while (end != intervals_.begin() && end[-1].first_ms > last_ms + kNarrowGapMs) --end;
  auto begin = end;
  while (begin != intervals_.begin() && begin[-1].last_ms + kNarrowGapMs >= first_ms) --begin;
  if (begin == end) {
    intervals_.insert(begin, {first_ms, last_ms});
    if (intervals_.size() > max_intervals) fill_least_gap();
  } else {
    *begin = {std::min(first_ms, begin->first_ms), std::max(last_ms, end[-1].last_ms)};
    intervals_.erase(begin + 1, end);
  }
}

void DateSet::add(const DateSet& other, size_t max_intervals) {
  for (const Interval& interval : other.intervals_) {
    add(interval.first_ms, interval.last_ms, max_intervals);
  }
}

void DateSet::fill_least_gap() {
  RT_REACHED("time: a set of dates filled a gap to stay small");
  const auto width_for_age = [&](size_t gap) {
    const uint64_t start_ms = intervals_[gap].last_ms;
    return static_cast<double>(intervals_[gap + 1].first_ms - start_ms) /
           static_cast<double>(intervals_.back().last_ms - start_ms);
  };
  size_t least = 0;
  for (size_t gap = 1; gap + 1 < intervals_.size(); gap++) {
    if (width_for_age(gap) < width_for_age(least)) least = gap;
  }
  intervals_[least + 1].first_ms = intervals_[least].first_ms;
  intervals_.erase(intervals_.begin() + static_cast<ptrdiff_t>(least));
}

uint64_t DateSet::first_absent_from(uint64_t date_ms) const {
  const auto found = std::ranges::lower_bound(intervals_, date_ms, {}, &Interval::last_ms);
  return found != intervals_.end() && found->first_ms <= date_ms ? found->last_ms + 1 : date_ms;
}

DateSet DateSet::through(uint64_t date_ms) const {
  DateSet part;
  for (const Interval& interval : intervals_) {
    if (interval.first_ms > date_ms) break;
    part.intervals_.push_back({interval.first_ms, std::min(interval.last_ms, date_ms)});
  }
  return part;
}

}  // namespace roamtree::group

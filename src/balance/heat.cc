#include "balance/heat.h"

#include <algorithm>

namespace roamtree::balance {

void Heat::add_crossing(KeyRange crossed, float work) {
  if (!is_below(crossed.low, crossed.high)) return;
  crossing_.add(std::move(crossed.low), work);
  if (!crossed.high.empty()) crossing_.add(std::move(crossed.high), -work);
}

void Heat::finish() {
  work_.finish();
  crossing_.finish();
}

float Heat::work_within(const KeyRange& range) const {
  return static_cast<float>(work_.below(range.high) -
                            (range.low.empty() ? 0 : work_.below(range.low)));
}

float Heat::work_crossing(const std::string& key) const {
  return key.empty() ? 0 : static_cast<float>(crossing_.below(successor_of(key)));
}

void Heat::Sums::finish() {
  std::ranges::stable_sort(entries_, {}, &Entry::key);
  double sum = 0;
  for (Entry& entry : entries_) entry.amount = sum += entry.amount;
}

double Heat::Sums::below(std::string_view high) const {
  const auto end = std::ranges::partition_point(
      entries_, [&](const Entry& entry) { return is_below(entry.key, high); });
  return end == entries_.begin() ? 0 : std::prev(end)->amount;
}

KeyRange Heat::Sums::span_within(const KeyRange& range) const {
  const auto first = std::ranges::lower_bound(entries_, range.low, {}, &Entry::key);
  const auto end = std::partition_point(
      first, entries_.end(), [&](const Entry& entry) { return is_below(entry.key, range.high); });
  if (first == end) return range;
  return {first->key, successor_of(std::prev(end)->key)};
}

}  // namespace roamtree::balance

#include "backup/overlay.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

namespace roamtree::backup {

void Overlay::add(const pb::Patch& patch) {
  Span span{.step = ++steps_, .bytes = patch.rows().size()};
  for (const pb::Route& range : patch.cleared()) {
    clearings_.add({range.low(), range.high()}, span.step);
  }
  for (tree::RowReader rows(patch.rows()); const std::optional<tree::Row> row = rows.next();) {
    if (span.first_key.empty()) span.first_key = row->key;
    span.last_key = row->key;
  }
  if (!span.first_key.empty()) spans_.push_back(std::move(span));
}

std::vector<const Overlay::Span*> Overlay::spans_in(const KeyRange& range) const {
  std::vector<const Span*> found;
  for (const Span& span : spans_) {
    if (span.last_key >= range.low && is_below(span.first_key, range.high)) found.push_back(&span);
  }
  std::ranges::sort(found, std::greater<>(), &Span::first_key);
  return found;
}

Overlay::Size Overlay::size_of(const KeyRange& range) const {
  Size size;
  // The bytes of the patches that are held, by their last keys.
  std::multimap<std::string_view, uint64_t> held;
  uint64_t held_bytes = 0;
  const std::vector<const Span*> spans = spans_in(range);
  for (const Span* span : std::views::reverse(spans)) {
    for (; !held.empty() && held.begin()->first < span->first_key; held.erase(held.begin())) {
      held_bytes -= held.begin()->second;
    }
    held.emplace(span->last_key, span->bytes);
    held_bytes += span->bytes;
    size.bytes += span->bytes;
    size.most_bytes_at_once = std::max(size.most_bytes_at_once, held_bytes);
  }
  return size;
}

std::vector<KeyRange> Overlay::divide(const KeyRange& range, uint64_t part_bytes) const {
  std::vector<KeyRange> parts{range};
  uint64_t bytes = 0;
  const std::vector<const Span*> spans = spans_in(range);
  for (const Span* span : std::views::reverse(spans)) {
    if (bytes >= parts.size() * part_bytes && span->first_key > parts.back().low) {
      parts.back().high = span->first_key;
      parts.push_back({span->first_key, range.high});
    }
    bytes += span->bytes;
  }
  return parts;
}

Overlay::Reading::Reading(const Overlay& overlay, KeyRange range, Loader load)
    : overlay_(overlay),
      range_(std::move(range)),
      load_(std::move(load)),
      unopened_(overlay.spans_in(range_)) {}

std::optional<tree::Row> Overlay::Reading::next() {
  while (true) {
    if (given_ != nullptr) advance(std::exchange(given_, nullptr));
    open_due_spans();
    if (heap_.empty()) return std::nullopt;
    given_ = take_least();
    const std::string_view key = given_->row.key;
    while (!heap_.empty() && heap_.front()->row.key == key) advance(take_least());
    if (range_.contains(key) && given_->step >= overlay_.clearings_.last_step_at(key)) {
      return given_->row;
    }
  }
}

// Of the rows with one key, that of the latest patch comes first.
bool Overlay::Reading::comes_after(const Open& one, const Open& other) {
  const int order = one->row.key.compare(other->row.key);
  return order != 0 ? order > 0 : one->step < other->step;
}

void Overlay::Reading::open_due_spans() {
  while (!unopened_.empty() &&
         (heap_.empty() || unopened_.back()->first_key <= heap_.front()->row.key)) {
    const uint64_t step = unopened_.back()->step;
    unopened_.pop_back();
    advance(std::make_unique<Cursor>(step, load_(step - 1)));
  }
}

void Overlay::Reading::advance(Open cursor) {
  const std::optional<tree::Row> row = cursor->reader.next();
  if (!row) return;
  cursor->row = *row;
  heap_.push_back(std::move(cursor));
  std::ranges::push_heap(heap_, comes_after);
}

Overlay::Reading::Open Overlay::Reading::take_least() {
  std::ranges::pop_heap(heap_, comes_after);
  Open least = std::move(heap_.back());
  heap_.pop_back();
  return least;
}

}  // namespace roamtree::backup

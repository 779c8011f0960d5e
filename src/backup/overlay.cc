#include "backup/overlay.h"

#include <algorithm>
#include <utility>

namespace roamtree::backup {

void Overlay::add(const pb::Patch& patch) {
  Span span{.step = ++steps_};
  for (const pb::Route& range : patch.cleared()) {
    clearings_.add({range.low(), range.high()}, span.step);
  }
  for (tree::RowReader rows(patch.rows()); const std::optional<tree::Row> row = rows.next();) {
    if (span.first_key.empty()) span.first_key = row->key;
    span.last_key = row->key;
  }
  if (!span.first_key.empty()) spans_.push_back(std::move(span));
}

Overlay::Reading::Reading(const Overlay& overlay, KeyRange range, Loader load)
    : overlay_(overlay), range_(std::move(range)), load_(std::move(load)) {
  for (const Span& span : overlay.spans_) {
    if (span.last_key >= range_.low && is_below(span.first_key, range_.high)) {
      unopened_.push_back(&span);
    }
  }
  std::ranges::sort(unopened_, std::greater<>(), &Span::first_key);
}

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

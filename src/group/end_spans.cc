#include "group/end_spans.h"

#include <algorithm>
#include <utility>

#include "base/keys.h"

namespace roamtree::group {

// A loaded row may have any expiry time, and none may become permanent, or too late for a backup
// of it to be loaded.
uint64_t shifted(uint64_t expiry, int64_t by_ms) {
  if (by_ms < 0) return expiry - std::min<uint64_t>(-by_ms, expiry - 1);
  return std::min(expiry + by_ms, kLatestExpiryMs);
}

int64_t bounded_distance(int64_t distance_ms) {
  constexpr auto kFarthestMs = static_cast<int64_t>(kLatestExpiryMs);
  return std::clamp(distance_ms, -kFarthestMs, kFarthestMs);
}

EndSpans::Span EndSpans::Span::moved_by(int64_t by_ms) const {
  return {shifted(first_ms, by_ms), shifted(last_ms, by_ms), bounded_distance(least_ms + by_ms),
          bounded_distance(most_ms + by_ms)};
}

const EndSpans::Span* EndSpans::find(uint64_t end_ms) const {
  const auto found = std::ranges::lower_bound(spans_, end_ms, {}, &Span::last_ms);
  return found != spans_.end() && found->first_ms <= end_ms ? &*found : nullptr;
}

void EndSpans::add(std::vector<Span> spans) {
  if (spans.empty()) return;
  for (Span& span : spans) {
    span.first_ms = std::clamp<uint64_t>(span.first_ms, 1, kLatestExpiryMs);
    span.last_ms = std::clamp(span.last_ms, span.first_ms, kLatestExpiryMs);
    span.least_ms = bounded_distance(span.least_ms);
    span.most_ms = bounded_distance(span.most_ms);
  }
  std::ranges::sort(spans, {}, &Span::first_ms);
  const auto added = spans_.insert(spans_.end(), spans.begin(), spans.end());
  std::ranges::inplace_merge(spans_, added, {}, &Span::first_ms);
  join(/*gap_ms=*/1, /*equal_gaps=*/0);
  if (spans_.size() <= most_spans_) return;

  std::vector<uint64_t> gaps_ms;
  for (size_t index = 1; index < spans_.size(); index++) {
    gaps_ms.push_back(spans_[index].first_ms - spans_[index - 1].last_ms);
  }
  const auto widest = gaps_ms.end() - static_cast<ptrdiff_t>(most_spans_);
  std::ranges::nth_element(gaps_ms, widest);
  join(*widest, std::count(gaps_ms.begin(), widest + 1, *widest));
}

void EndSpans::join(uint64_t gap_ms, int64_t equal_gaps) {
  size_t kept = 0;
  for (size_t index = 1; index < spans_.size(); index++) {
    Span& last = spans_[kept];
    const Span next = spans_[index];
    const uint64_t reach_ms = last.last_ms + gap_ms;
    if (next.first_ms < reach_ms || (next.first_ms == reach_ms && equal_gaps-- > 0)) {
      last = {last.first_ms, std::max(last.last_ms, next.last_ms),
              std::min(last.least_ms, next.least_ms), std::max(last.most_ms, next.most_ms)};
    } else {
      spans_[++kept] = next;
    }
  }
  spans_.resize(kept + 1);
}

std::vector<EndSpans::Span> EndSpans::parse(const Saved& saved) {
  std::vector<Span> spans;
  for (const pb::EndSpan& span : saved) {
    spans.push_back(
        {span.first_ms(), span.first_ms() + span.length_ms(), span.least_ms(), span.most_ms()});
  }
  return spans;
}

void EndSpans::save(Saved& saved) const {
  saved.Clear();
  append_to(saved);
}

void EndSpans::append_to(Saved& saved) const {
  for (const Span& span : spans_) {
    pb::EndSpan& copy = *saved.Add();
    copy.set_first_ms(span.first_ms);
    copy.set_length_ms(span.last_ms - span.first_ms);
    copy.set_least_ms(span.least_ms);
    copy.set_most_ms(span.most_ms);
  }
}

void EndSpans::drop_before(uint64_t end_ms) {
  spans_.erase(spans_.begin(), std::ranges::lower_bound(spans_, end_ms, {}, &Span::last_ms));
}

}  // namespace roamtree::group

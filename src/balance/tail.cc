#include "balance/tail.h"

#include <algorithm>

namespace roamtree::balance {
namespace {

using Keys = std::span<const std::string>;

// A tail advances when so many of a round's samples lie just beyond its edge. Steady traffic leaves
// no such gap between one round's samples for the next to fill.
constexpr size_t kFewestFresh = 24;
// A range that turns hot does that once, or twice if it began as a round ended.
constexpr size_t kTellingAdvances = 3;
// A second's worth: an append that is later than that is no longer worth waiting for.
constexpr uint64_t kRoundsRemembered = 20;

// The most of `now` that lie between two neighbours in `before`, the first of them `within`.
Keys longest_fresh(Keys before, Keys now, const KeyRange& within) {
  Keys longest;
  auto end = now.begin();
  for (auto old = before.begin(); old != before.end(); ++old) {
    const auto begin = std::find_if(end, now.end(), [&](const auto& key) { return key > *old; });
    end = std::find_if(begin, now.end(),
                       [&](const auto& key) { return old + 1 != before.end() && key >= old[1]; });
    if (end - begin > std::ssize(longest) && within.contains(*old)) longest = {begin, end};
  }
  return longest;
}

}  // namespace

void Tail::follow(Keys before, Keys now) {
  round_++;
  while (!advances_.empty() && advances_.front().round + kRoundsRemembered <= round_) {
    advances_.pop_front();
  }
  Keys fresh = advances_.empty() ? Keys() : longest_fresh(before, now, edge_);
  if (fresh.size() < kFewestFresh && advances_.size() < kTellingAdvances) {
    advances_.clear();
    fresh = longest_fresh(before, now, KeyRange{});
  }
  if (fresh.size() >= kFewestFresh) {
    advances_.push_back({round_, fresh.front()});
    edge_ = {fresh.front(), successor_of(fresh.back())};
  } else if (!fresh.empty()) {
    // It has stalled, and will carry on from here.
    edge_.high = std::max(edge_.high, successor_of(fresh.back()));
  }
}

bool Tail::contains(std::string_view key) const {
  return advances_.size() >= kTellingAdvances && advances_.front().from <= key && key < edge_.high;
}

// The far end of its edge may be a neighbour's keys, which are not to be held back.
bool Tail::overlaps(const KeyRange& range) const {
  return advances_.size() >= kTellingAdvances && range.low <= advances_.back().from &&
         is_below(advances_.front().from, range.high);
}

}  // namespace roamtree::balance

#include "group/restore_fences.h"

#include <algorithm>

#include "base/fence.h"

namespace roamtree::group {
namespace {

// A job lists a few ranges for each branch. Beyond this no more keys are raised, and beyond twice
// this a load runs only if it continues a stored range.
constexpr size_t kMostListed = 4096;

KeyRange keys_of(const auto& message) { return {message.low(), message.high()}; }

pb::RestoreFences::Range with_keys(pb::RestoreFences::Range range, const KeyRange& keys) {
  range.set_low(keys.low);
  range.set_high(keys.high);
  return range;
}

bool overlaps(const pb::RestoreFences::Range& range, const KeyRanges& keys) {
  return std::ranges::any_of(keys, [&](const KeyRange& some) {
    return is_below(range.low(), some.high) && is_below(some.low, range.high());
  });
}

bool continues(const pb::RestoreFences::Range& left, const pb::RestoreFences::Range& right) {
  return left.high() == right.low() && left.fence() == right.fence() && left.job() == right.job() &&
         left.is_stored() == right.is_stored();
}

}  // namespace

void RestoreFences::add(uint64_t feeders_fence, const pb::RestoreFences& fences) {
  feeders_fence_ = std::max(feeders_fence_, feeders_fence);
  released_ = std::max(released_, fences.released());
  end_feeder(fences.ended_feeder());
  for (const Listed& range : fences.ranges()) {
    if (is_below(range.low(), range.high())) list(range);
  }
}

RestoreFences::SomeListed RestoreFences::listed_within(const KeyRange& keys) const {
  const auto first = std::ranges::partition_point(
      listed_, [&](const Listed& range) { return !is_below(keys.low, range.high()); });
  return {first, std::partition_point(first, listed_.end(), [&](const Listed& range) {
            return is_below(range.low(), keys.high);
          })};
}

void RestoreFences::forget(const KeyRange& keys) {
  const auto cut = listed_within(keys);
  std::vector<Listed> kept;
  for (const Listed& range : cut) {
    for (const KeyRange& left : difference_of({keys_of(range)}, {keys})) {
      kept.push_back(with_keys(range, left));
    }
  }
  listed_.insert(listed_.erase(cut.begin(), cut.end()), kept.begin(), kept.end());
}

void RestoreFences::list(const Listed& range) {
  forget(keys_of(range));
  auto added =
      listed_.insert(std::ranges::upper_bound(listed_, range.low(), {}, &Listed::low), range);
  if (added + 1 != listed_.end() && continues(*added, added[1])) {
    added->set_high(added[1].high());
    listed_.erase(added + 1);
  }
  if (added != listed_.begin() && continues(added[-1], *added)) {
    added[-1].set_high(added->high());
    listed_.erase(added);
  }
}

pb::RestoreFences RestoreFences::within(const KeyRange& keys) const {
  pb::RestoreFences fences;
  fences.set_released(released_);
  fences.set_ended_feeder(ended_feeder_);
  for (const Listed& range : listed_within(keys)) {
    for (const KeyRange& common : intersection_of({keys_of(range)}, {keys})) {
      *fences.add_ranges() = with_keys(range, common);
    }
  }
  return fences;
}

bool RestoreFences::lists_all(const KeyRanges& keys) const {
  KeyRanges all;
  for (const Listed& range : listed_) append(all, keys_of(range));
  return difference_of(keys, all).empty();
}

bool RestoreFences::excludes(const KeyRanges& keys) const {
  return std::ranges::any_of(
      listed_, [&](const Listed& range) { return range.is_exclusive() && overlaps(range, keys); });
}

bool RestoreFences::admits_write(uint64_t fence, const KeyRanges& keys, Era era) const {
  const auto is_anothers = [&](const Listed& range) {
    return range.fence() != fence && overlaps(range, keys);
  };
  if (fence < least_fence_in(era) || std::ranges::any_of(listed_, is_anothers)) return false;
  return fence == feeders_fence_ || fence > std::max(feeders_fence_, released_) || lists_all(keys);
}

bool RestoreFences::admits_bar(uint64_t fence, const pb::Restore& bar, const KeyRange& branch,
                               Era era) const {
  if (fence < least_fence_in(era)) return false;
  if (bar.job() == 0) return fence >= feeders_fence_;
  if (!is_below(bar.low(), bar.high())) return false;
  const KeyRanges keys = intersection_of({keys_of(bar)}, {branch});
  const auto is_later = [&](const Listed& range) {
    return range.fence() > fence && overlaps(range, keys);
  };
  if (std::ranges::any_of(listed_, is_later)) return false;
  return bar.finished() || lists_all(keys) || (fence > released_ && listed_.size() < kMostListed);
}

void RestoreFences::apply_bar(uint64_t fence, const pb::Restore& bar, const KeyRange& branch) {
  if (bar.job() == 0 || fence == 0) {
    feeders_fence_ = std::max(feeders_fence_, fence);
    return;
  }
  if (bar.is_exclusive()) {
    // A raise lists one branch at a time, so the others still need an old standby's gate.
    if (bar.finished() || !may_have_old_feeder()) end_feeder(fence + 1);
    feeders_fence_ = std::max(feeders_fence_, fence + 1);
  }
  for (const KeyRange& keys : intersection_of({keys_of(bar)}, {branch})) {
    if (bar.finished()) {
      forget(keys);
      released_ = std::max(released_, fence);
      continue;
    }
    const pb::RestoreFences before = within(keys);
    Listed raised;
    raised.set_fence(fence);
    raised.set_job(bar.job());
    raised.set_is_exclusive(bar.is_exclusive());
    list(with_keys(raised, keys));
    for (const Listed& range : before.ranges()) {
      if (range.is_stored() && range.job() == bar.job()) note_stored(fence, keys_of(range));
    }
  }
}

bool RestoreFences::has_room_to_note(std::string_view key) const {
  return listed_.size() < 2 * kMostListed || std::ranges::any_of(listed_, [&](const Listed& range) {
           return range.is_stored() && (range.high() == key || keys_of(range).contains(key));
         });
}

void RestoreFences::note_stored(uint64_t fence, const KeyRange& keys) {
  if (!is_below(keys.low, keys.high)) return;
  pb::RestoreFences found = within(keys);
  for (Listed& range : *found.mutable_ranges()) {
    range.set_is_stored(true);
    if (range.fence() == fence) list(range);
  }
}

}  // namespace roamtree::group

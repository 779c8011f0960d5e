#include "home/leases.h"

#include <algorithm>

#include "base/intervals.h"
#include "base/probes.h"

namespace roamtree::home {
namespace {

// A write that waits for a lease to run out may wait this much longer.
constexpr Duration kSweepInterval = 10ms;

constexpr auto high_of = [](const auto& range) { return std::string_view(range.high); };

}  // namespace

bool Leases::may_grant(Instant now) const {
  const size_t held = bytes_ + kLeaseBytes * banned_until_.size();
  return now >= closed_until_ && !RT_REACHED_IF("bound: leases", held >= settings_.max_bytes) &&
         writes_.per_second(now) <= settings_.max_writes_per_s;
}

Duration Leases::grant(PeerId holder, const KeyRange& range, Instant latest_end, Instant now) {
  const Instant end = std::min(now + settings_.length, latest_end);
  if (end <= now || !may_grant(now) || banned_until_.contains(holder)) return {};
  auto entry = first_overlapping(ranges_, range.low, high_of);
  if (entry == ranges_.end() || !is_below(entry->first, range.high)) {
    const size_t bytes = kLeaseBytes + range.low.size() + range.high.size();
    entry = ranges_.emplace(range.low, Range{.high = range.high, .bytes_per_holder = bytes}).first;
  } else if (entry->second.recall != 0 || entry->first != range.low ||
             entry->second.high != range.high) {
    return {};
  }
  const auto [lease, is_new] = entry->second.holders.emplace(holder, end);
  lease->second = std::max(lease->second, end);
  if (is_new) bytes_ += entry->second.bytes_per_holder;
  return duration_cast<Duration>((end - now) * (1 - drift_margin_));
}

bool Leases::recall(const KeyRange& range, Instant now) {
  bool none_left = true;
  auto entry = first_overlapping(ranges_, range.low, high_of);
  while (entry != ranges_.end() && is_below(entry->first, range.high)) {
    if (entry->second.recall == 0) {
      expire(entry->second, now);
      send_recalls(entry->first, entry->second);
    }
    const bool is_free = entry->second.holders.empty();
    none_left = none_left && is_free;
    entry = is_free ? ranges_.erase(entry) : std::next(entry);
  }
  return none_left;
}

bool Leases::drain(Instant now) {
  closed_until_ = now + settings_.ban;
  return recall({}, now);
}

void Leases::release(PeerId holder, const pb::Recall& recall) {
  if (recall.term() != term_) return;
  banned_until_.erase(holder);
  const auto entry = ranges_.find(recall.low());
  // An answer to an earlier recall says nothing of a later lease.
  if (entry == ranges_.end() || recall.number() == 0 || recall.number() != entry->second.recall) {
    return;
  }
  RT_REACHED("lease: a holder let go");
  bytes_ -= entry->second.holders.erase(holder) * entry->second.bytes_per_holder;
  if (entry->second.holders.empty()) ranges_.erase(entry);
}

Instant Leases::turn(Instant now) {
  if (now >= sweep_at_) {
    sweep_at_ = now + kSweepInterval;
    for (auto& [low, range] : ranges_) expire(range, now);
    absl::erase_if(ranges_, [](const auto& entry) { return entry.second.holders.empty(); });
    absl::erase_if(banned_until_, [&](const auto& ban) { return ban.second <= now; });
  }
  return ranges_.empty() ? kNever : sweep_at_;
}

// A recall is never repeated: if it is lost, the lease soon ends anyway.
void Leases::send_recalls(const std::string& low, Range& range) {
  range.recall = ++recalls_;
  for (const auto& [holder, end] : range.holders) {
    pb::Recall& recall = *transport_.to(holder).add_recalls();
    recall.set_group(raw(group_));
    recall.set_term(term_);
    recall.set_number(range.recall);
    recall.set_low(low);
    recall.set_high(range.high);
  }
}

void Leases::expire(Range& range, Instant now) {
  for (auto lease = range.holders.begin(); lease != range.holders.end();) {
    if (now < lease->second) {
      ++lease;
      continue;
    }
    if (range.recall != 0) {
      RT_REACHED("lease: a recalled lease ran out");
      banned_until_[lease->first] = now + settings_.ban;
    }
    lease = range.holders.erase(lease);
    bytes_ -= range.bytes_per_holder;
  }
}

}  // namespace roamtree::home

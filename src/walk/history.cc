#include "walk/history.h"

#include "base/bound.h"
#include "base/intervals.h"

namespace roamtree::walk {
namespace {

const Bound kMostLeaves{"leaves in a client's history", 4096, /*least=*/1};
// A home repeats its advice in every reply for as long as the advice is true.
constexpr Duration kAdviceLife = 500ms;
// A history that is younger than Rate::kMemory is trusted once it has this many reads. They are
// counted over at least this long, which is a few turns, so that one batch does not pass for a
// rate.
constexpr float kMinReadsForRate = 16;
constexpr Duration kMinTimeForRate = 10ms;
constexpr float kRoundTripsAveraged = 16;
// No check gathers reads for longer.
constexpr Duration kLongestRoundTrip = 8ms;

std::string_view high_of(const LeafHistory& leaf) { return leaf.range.high; }

}  // namespace

// A young history is divided by its own age. Otherwise a busy caller would go on shipping while its
// average caught up, which would overload the home and have the range spread over other servers.
float LeafHistory::own_reads_per_s(Instant now) const {
  const float reads = own_reads.recent(now);
  const std::chrono::duration<float> age = std::max(now - counted_since, kMinTimeForRate);
  return reads / (reads < kMinReadsForRate ? Rate::kMemory : std::min(age, Rate::kMemory)).count();
}

void History::advise(std::string_view low, std::string_view high, float writes_per_s, Instant now) {
  if (!is_below(low, high)) return;
  auto leaf = find_interval(leaves_, Position{low}, high_of);
  if (leaf == leaves_.end() || leaf->first != low || leaf->second.range.high != high) {
    KeyRange range{std::string(low), std::string(high)};
    erase_overlapping(leaves_, low, high, high_of, [](const LeafHistory&) {});
    if (kMostLeaves.is_reached_by(leaves_.size())) {
      // Any leaf may be evicted: one that is still read often comes back with its next reply.
      const auto neighbour = leaves_.upper_bound(range.low);
      leaves_.erase(neighbour != leaves_.end() ? neighbour : leaves_.begin());
    }
    leaf = leaves_.emplace(low, LeafHistory{.range = std::move(range), .counted_since = now}).first;
  }
  leaf->second.writes_per_s = writes_per_s;
  leaf->second.advised_at = now;
}

void History::forget(Position at) {
  const auto leaf = find_interval(leaves_, at, high_of);
  if (leaf != leaves_.end()) leaves_.erase(leaf);
}

const LeafHistory* History::note_read(Position at, Instant now) {
  const auto leaf = find_interval(leaves_, at, high_of);
  if (leaf == leaves_.end()) return nullptr;
  if (now - leaf->second.advised_at > kAdviceLife) {
    leaves_.erase(leaf);
    return nullptr;
  }
  leaf->second.own_reads.add(now);
  return &leaf->second;
}

void History::note_round_trip(Duration took) {
  const std::chrono::duration<float> sample = std::min(took, kLongestRoundTrip);
  round_trip_s_ += (sample.count() - round_trip_s_) / kRoundTripsAveraged;
}

}  // namespace roamtree::walk

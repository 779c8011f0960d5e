#include "balance/latencies.h"

#include <algorithm>
#include <numeric>

namespace roamtree::balance {
namespace {

// No list of counts is longer.
constexpr int kBuckets = kBounds.size() + 1;

void add(Counts& sum, const Counts& more) {
  for (int index = std::min(more.size(), kBuckets) - 1; index >= 0; index--) {
    count_at(sum, index) += more[index];
  }
}

}  // namespace

uint64_t& count_at(Counts& counts, int index) {
  if (index >= counts.size()) counts.Resize(index + 1, 0);
  return counts[index];
}

uint64_t count_at(const Counts& counts, int index) {
  return index < counts.size() ? counts[index] : 0;
}

void note(pb::Latencies& latencies, Duration took, uint64_t times) {
  const auto bucket = static_cast<int>(std::ranges::lower_bound(kBounds, took) - kBounds.begin());
  count_at(*latencies.mutable_counts(), bucket) += times;
  latencies.set_total_ns(latencies.total_ns() + times * took.count());
}

uint64_t count_of(const pb::Latencies& latencies) {
  return std::reduce(latencies.counts().begin(), latencies.counts().end());
}

Duration quantile(const pb::Latencies& latencies, double share) {
  double rank = share * static_cast<double>(count_of(latencies));
  if (rank == 0) return {};
  Duration low{};
  for (int bucket = 0; const Duration high : kBounds) {
    const auto count = static_cast<double>(count_at(latencies.counts(), bucket++));
    if (rank <= count) return low + std::chrono::round<Duration>((high - low) * (rank / count));
    rank -= count;
    low = high;
  }
  return low;
}

void add(pb::Latencies& sum, const pb::Latencies& more) {
  add(*sum.mutable_counts(), more.counts());
  sum.set_total_ns(sum.total_ns() + more.total_ns());
}

void add(pb::Calls& sum, const pb::Calls& more) {
  add(*sum.mutable_lookups(), more.lookups());
  add(*sum.mutable_scans(), more.scans());
  add(*sum.mutable_writes(), more.writes());
  sum.set_refused(sum.refused() + more.refused());
  sum.set_unknown(sum.unknown() + more.unknown());
}

void add(pb::Tally& sum, const pb::Tally& more) {
  add(*sum.mutable_operations(), more.operations());
  add(*sum.mutable_handovers(), more.handovers());
  if (more.has_calls()) add(*sum.mutable_calls(), more.calls());
  add(*sum.mutable_commits(), more.commits());
  add(*sum.mutable_turns(), more.turns());
}

}  // namespace roamtree::balance

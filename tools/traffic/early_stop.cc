#include "traffic/early_stop.h"

#include <algorithm>
#include <utility>

namespace roamtree::traffic {
namespace {

// The rule allows one in a hundred to be slow, and one second in twenty to be late.
constexpr uint64_t kSlowOneIn = 100;
constexpr uint64_t kLateOneIn = 20;
// One stall may fall in two of these seconds and in one of the rule's.
constexpr uint64_t kSpareSeconds = 2;

}  // namespace

bool EarlyStop::has_failed() {
  const Counts before = std::exchange(last_, count());
  bool failed = last_.errors > first_.errors;
  for (size_t kind = 0; kind < late_seconds_.size(); kind++) {
    const uint64_t judged = last_.judged[kind] - before.judged[kind];
    busiest_second_[kind] = std::max(busiest_second_[kind], judged);
    if ((last_.slow[kind] - before.slow[kind]) * kSlowOneIn > judged) late_seconds_[kind]++;
    failed |= late_seconds_[kind] > seconds_ / kLateOneIn + kSpareSeconds;
    const double most_in_trial = busiest_second_[kind] * seconds_ / first_share_;
    failed |= (last_.slow[kind] - first_.slow[kind]) * kSlowOneIn > most_in_trial;
  }
  return failed;
}

EarlyStop::Counts EarlyStop::count() const {
  Counts counts;
  for (const LiveCounts& client : clients_) {
    counts.errors += client.judged_errors;
    for (size_t kind = 0; kind < counts.judged.size(); kind++) {
      counts.judged[kind] += client.judged[kind];
      counts.slow[kind] += client.judged_slow[kind];
    }
  }
  return counts;
}

}  // namespace roamtree::traffic

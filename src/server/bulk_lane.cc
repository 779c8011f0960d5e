#include "server/bulk_lane.h"

#include <algorithm>
#include <utility>

#include "walk/continuation.h"

namespace roamtree::server {
namespace {

constexpr Duration kPeriod = 50ms;
// Calls that are further apart than this lose too little to be worth a slower load.
constexpr Duration kTimeBetweenCalls = 2ms;
// At this pace bulk work takes about a tenth of a server's time.
constexpr Duration kTimePerByte = 125ns;
constexpr Duration kTimePerPage = 4ms;
// At the pace above, this also bounds the lane's memory, to 2 MB.
constexpr Duration kLongestBacklog = 250ms;

Duration time_for(const pb::Continuation& bulk) {
  return static_cast<int64_t>(walk::footprint(bulk)) * kTimePerByte +
         (bulk.has_scan() ? kTimePerPage : 0ns);
}

}  // namespace

bool BulkLane::take_bulk(const pb::Continuation& continuation) {
  if (std::exchange(bulk_owner_, continuation.owner()) == 0) others_calls_ = 0;
  had_bulk_ = true;
  if (!is_shared_) return false;
  const Duration patience =
      std::min<Duration>(continuation.timeout_ms() * 1ms / 4, kLongestBacklog);
  if (backlog_ + time_for(continuation) > patience) return false;
  backlog_ += time_for(waiting_.emplace_back(continuation));
  return true;
}

Instant BulkLane::turn(Instant now, absl::FunctionRef<void(pb::Continuation&)> run) {
  if (const Duration length = now - period_began_; length >= kPeriod) {
    is_shared_ = had_bulk_ && std::cmp_greater(others_calls_, length / kTimeBetweenCalls);
    had_bulk_ = !waiting_.empty();
    others_calls_ = 0;
    period_began_ = now;
  }
  while (!waiting_.empty() && next_at_ <= now) {
    const Duration time = time_for(waiting_.front());
    backlog_ -= time;
    // Small ones that fell due during a turn leave together.
    next_at_ = std::max(next_at_, now - kTimeBetweenCalls) + time;
    run(waiting_.front());
    waiting_.pop_front();
  }
  return waiting_.empty() ? kNever : next_at_;
}

}  // namespace roamtree::server

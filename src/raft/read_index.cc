#include "raft/read_index.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::raft {
namespace {

// The usual time is an average over about this many rounds.
constexpr int kMemory = 8;

}  // namespace

ReadIndex::Ask ReadIndex::poll(Instant stamp, ReadTicket confirmed) {
  const Instant now = state_.now;
  if (timed_ && confirmed >= timed_->stamp) {
    usual_ += (std::min(now - timed_->began, state_.settings.max_hedge_delay) - usual_) / kMemory;
    timed_.reset();
  }
  if (!timed_ && confirmed < latest_.stamp) timed_ = latest_;
  if (now >= deadline()) {
    RT_REACHED("raft: a late confirmation called on the spares");
    ask_all_until_ = now + state_.settings.heartbeat;
    timed_.reset();
  } else if (wanted_ <= std::max(latest_.stamp, confirmed)) {
    return Ask::kNobody;
  }
  latest_ = {stamp, now, now < ask_all_until_ ? Ask::kAllVoters : Ask::kQuorum};
  if (!timed_) timed_ = latest_;
  return latest_.asked;
}

// Once all voters have been asked, later rounds and the heartbeats make up for what is lost.
Instant ReadIndex::deadline() const {
  return timed_ && timed_->asked == Ask::kQuorum ? timed_->began + timeout() : kNever;
}

Duration ReadIndex::timeout() const {
  return std::clamp(2 * usual_, state_.settings.min_hedge_delay, state_.settings.max_hedge_delay);
}

}  // namespace roamtree::raft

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
  if (round_ && confirmed >= round_->stamp) {
    usual_ += (std::min(now - round_->began, state_.settings.max_hedge_delay) - usual_) / kMemory;
    round_.reset();
  }
  if (round_) {
    if (now < deadline()) return Ask::kNobody;
    RT_REACHED("raft: a late confirmation called on the spares");
    ask_all_until_ = now + state_.settings.heartbeat;
  }
  if (confirmed >= wanted_) {
    round_.reset();
    return Ask::kNobody;
  }
  round_ = {stamp, now, now < ask_all_until_ ? Ask::kAllVoters : Ask::kQuorum};
  return round_->asked;
}

// Once all voters have been asked about every read, the heartbeats make up for what is lost.
Instant ReadIndex::deadline() const {
  if (!round_ || (round_->asked == Ask::kAllVoters && wanted_ <= round_->stamp)) return kNever;
  return round_->began + timeout();
}

Duration ReadIndex::timeout() const {
  return std::clamp(2 * usual_, state_.settings.min_hedge_delay, state_.settings.max_hedge_delay);
}

}  // namespace roamtree::raft

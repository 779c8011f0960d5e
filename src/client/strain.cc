#include "client/strain.h"

#include <algorithm>
#include <utility>

namespace roamtree::client {
namespace {

// Refusing empties the queues for a moment, which is no sign that the overload is over.
constexpr Duration kBackUpMemory = 100ms;
// Nor is anything less than this much calm.
constexpr Duration kCalm = 1s;
// A queue that keeps growing comes to make a call wait this long.
constexpr Duration kLongWait = 1s;
// The trouble is wide when this share of so many calls has had to queue.
constexpr float kWideShare = 0.2F;
constexpr float kCallsAveraged = 256;
// Narrow trouble gets this many times as long. So does a surge whose backlog is down by a third.
constexpr int kLenience = 3;

void advance(Duration& strain, Duration strained, Duration eased, Duration limit) {
  strain = std::max(std::min(strain + strained, limit + kCalm) - eased, Duration{});
}

}  // namespace

void Strain::note_call(bool had_to_queue) {
  queueing_share_ += (static_cast<float>(had_to_queue) - queueing_share_) / kCallsAveraged;
}

void Strain::note_backed_up(Duration waited, Instant now) {
  backed_up_at_ = now;
  if (waited > kLongWait && has_outlasted_a_surge()) is_overload_ = true;
}

void Strain::update(size_t queued, Instant now) {
  const Instant before = std::exchange(updated_at_, now);
  const Duration passed = now - before;
  const Duration strained = std::clamp(backed_up_at_ + kBackUpMemory, before, now) - before;
  const Duration widely = queueing_share_ >= kWideShare ? strained : 0ns;
  most_queued_ = wide_ == 0ns ? queued : std::max(most_queued_, queued);
  const bool is_gaining = wide_ <= surge_ && queued * 3 < most_queued_ * 2;
  advance(wide_, widely / (is_gaining ? kLenience : 1), passed - widely, surge_);
  advance(narrow_, strained, passed - strained, kLenience * surge_);
  // Or the last small queues of a long overload would be refused for seconds after it.
  if (wide_ > surge_) narrow_ = {};
  if (!has_outlasted_a_surge()) is_overload_ = false;
}

bool Strain::has_outlasted_a_surge() const {
  return wide_ > surge_ || narrow_ > kLenience * surge_;
}

}  // namespace roamtree::client

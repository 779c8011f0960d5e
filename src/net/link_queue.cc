#include "net/link_queue.h"

#include <algorithm>

namespace roamtree::net {
namespace {

// What may wait for a narrow link is what its server reads at once. Any other may be given what a
// gigabit carries in a sixth of kQueueTime.
constexpr size_t kNarrowQueueBytes = 256 << 10;
constexpr size_t kWideQueueBytes = 2 << 20;
constexpr Duration kNarrowMemory = 30s;
// Busy turns explain a round trip that is longer by this much, and for this long. It is believed
// until such a queue would have drained, and at most for the second time.
constexpr Duration kQueueTime = 100ms;
constexpr Duration kRoundTripLife = 1s;
// The next packet may also hold what the link has lately carried in this time. One that carries
// hundreds of thousands of answers a second needs it in every turn.
constexpr Duration kTimeInPacket = 50ms;

}  // namespace

void LinkQueue::note_sent(size_t bytes, Instant now) {
  const Duration remembered = kTimeInPacket - std::min(now - sent_at_, kTimeInPacket);
  lately_sent_bytes_ = lately_sent_bytes_ * remembered / kTimeInPacket + bytes;
  sent_at_ = now;
}

void LinkQueue::note_round_trip(Duration round_trip, Duration usual, Instant now) {
  delay_ = round_trip - 2 * usual;
  late_since_ = delay_ > kQueueTime ? std::min(late_since_, now) : kNever;
  stands_until_ = {};
  if (late_since_ > now - kQueueTime) return;
  stands_until_ = now + std::min(round_trip, kRoundTripLife);
  is_narrow_until_ = now + kNarrowMemory;
}

bool LinkQueue::is_too_long(size_t unread_bytes, size_t owed_bytes, size_t shares,
                            Instant now) const {
  const size_t beyond_habit = owed_bytes - std::min(owed_bytes, lately_sent_bytes_);
  const size_t share_bytes = now < is_narrow_until_ ? kNarrowQueueBytes : kWideQueueBytes;
  // The kernels' buffers may hold seconds' worth, and only the round trip shows that.
  return unread_bytes + beyond_habit > shares * share_bytes ||
         (now < stands_until_ && delay_ > static_cast<int64_t>(shares) * kQueueTime);
}

}  // namespace roamtree::net

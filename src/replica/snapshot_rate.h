// The limit on the rate at which a server sends nodes, in all its snapshots together.
//
// The limit keeps repairs from delaying calls. But the faster the writes, the sooner members fall
// behind again, and the more entries a long copy must keep. So while the server applies more bytes
// a second than the limit, it may send nodes at that pace.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"

namespace roamtree::replica {

class SnapshotRate {
 public:
  // A place in the queue that all senders share, so that none is starved. The default is due.
  struct Reservation {
    Instant begins{};
    Duration length{};
  };

  explicit SnapshotRate(size_t bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  void note_applied(size_t bytes, Instant now) {
    const Instant end = std::max(applied_until_, now) + time_for(bytes);
    applied_until_ = std::min(end, now + kLongestBurst);
    earned_ += end - applied_until_;
  }
  Reservation reserve(size_t bytes, Instant now) {
    const Reservation reservation{std::max(free_at_, now + earned_ - kMaxCredit), time_for(bytes)};
    free_at_ = reservation.begins + reservation.length;
    return reservation;
  }
  // Otherwise transfers that end early would delay all later ones without bound.
  void cancel(const Reservation& unused) { free_at_ -= unused.length; }
  // When those bytes may be sent, if nothing more is applied.
  Instant due(const Reservation& reservation) const { return reservation.begins - earned_; }

 private:
  // Time in which nothing was sent counts towards the rate up to here, so that a late turn can
  // catch up without a long burst.
  static constexpr Duration kMaxCredit = 5ms;
  // A burst of writes that the limit would let through in this time does not raise it.
  static constexpr Duration kLongestBurst = 1s;

  Duration time_for(size_t bytes) const { return Duration(1s) * bytes / bytes_per_s_; }

  const size_t bytes_per_s_;
  // Reservations go by a time that is this far ahead of the clock.
  Duration earned_{};
  Instant free_at_{};
  // When the bytes that were applied would have got through the limit.
  Instant applied_until_{};
};

}  // namespace roamtree::replica

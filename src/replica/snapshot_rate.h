// The limit on the rate at which a server sends nodes, in all its snapshots together.
//
// The limit keeps repairs from delaying calls. It is the rate for idle servers, divided by the
// price of time at the sender or the receiver, whichever is dearer (flow/signal.h). That price
// rises as a server gets busy and as work waits for it, and here also as its disk gets slow. A
// copy's own work counts in all three, so it takes what the calls leave, and yields within a few
// chunks.
//
// The faster the writes, the sooner members fall behind again, and the more entries a long copy
// must keep. So while the server applies more bytes a second than the limit, it may send nodes at
// that pace.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"
#include "flow/signal.h"
#include "replica/settings.h"

namespace roamtree::replica {

class SnapshotRate {
 public:
  // A place in the queue that all senders share, so that none is starved. The default is due.
  struct Reservation {
    Instant begins{};
    Duration length{};
  };

  explicit SnapshotRate(const SnapshotSettings& settings)
      : most_bytes_per_s_(settings.bytes_per_s),
        least_bytes_per_s_(std::min(settings.least_bytes_per_s, settings.bytes_per_s)) {}

  // Sets the rate for the reservations that follow.
  void heed(const flow::Signal& sender, const flow::Signal& receiver) {
    const double price = std::max(price_of(sender), price_of(receiver));
    bytes_per_s_ = std::max(static_cast<size_t>(static_cast<double>(most_bytes_per_s_) / price),
                            least_bytes_per_s_);
  }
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

  // A disk that takes this long for a sync adds as much as the price of an idle server.
  static constexpr Duration kDoublingSyncTime = 1ms;

  static double price_of(const flow::Signal& server) {
    return server.price() + 1.0 * server.disk / kDoublingSyncTime;
  }
  Duration time_for(size_t bytes) const { return Duration(1s) * bytes / bytes_per_s_; }

  const size_t most_bytes_per_s_;
  const size_t least_bytes_per_s_;
  size_t bytes_per_s_ = least_bytes_per_s_;
  // Reservations go by a time that is this far ahead of the clock.
  Duration earned_{};
  Instant free_at_{};
  // When the bytes that were applied would have got through the limit.
  Instant applied_until_{};
};

}  // namespace roamtree::replica

// Chooses the pace: how long a busy loop lets work gather between turns. See journal/pacing.md.
//
// Every hop of an operation waits half a pace, and every turn costs a packet for each peer. So a
// loop with time to spare spends it on shorter waits. A loop that is nearly out of time keeps to
// the usual pace, because a write crosses servers' turns four times, and asks its clients for
// fuller packets instead.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace roamtree::net {

class Pace {
 public:
  explicit Pace(Duration usual) : usual_(usual), pace_(usual) {}

  // The loop has worked from `start` until `end`.
  void note_work(Instant start, Instant end);
  // For the next moment, this loop is part of a cluster that is short of packets and wake-ups. Its
  // turns should keep to this pace or the usual one, even if it has time to spare.
  void keep(Duration pace) {
    kept_ = std::max(pace, usual_);
    kept_windows_ = kWindowsKept;
  }
  bool is_kept() const { return kept_windows_ > 0 && usual_ > 0ns; }

  // The pace of the loop's own turns (net/pacer.h).
  Duration of_turns() const { return is_kept() ? kept_ : std::min(pace_, usual_); }
  // The gap that each client is asked to leave between packets. Zero while there is time to spare.
  Duration asked_of_clients() const { return pace_ < usual_ ? Duration(0) : pace_; }

 private:
  static constexpr int kWindowsKept = 10;

  const Duration usual_;
  Duration pace_;
  Instant window_start_{};
  Duration worked_{};
  Duration kept_{};
  int kept_windows_ = 0;
};

}  // namespace roamtree::net

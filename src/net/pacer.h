// Decides when a loop should pause between turns, so that work gathers into fewer wake-ups, system
// calls and packets. See journal/event-loop.md.
//
// A high rate of arrivals is a reason to try, but only what a pause gathers shows that it pays: a
// caller that waits for each answer can send at any rate, and a pause merely slows it down.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"

namespace roamtree::net {

class Pacer {
 public:
  // Under load, turns begin `pace` apart. Zero never pauses.
  explicit Pacer(Duration pace) : pace_(pace) {}
  void set_pace(Duration pace) { pace_ = pace; }
  Duration pace() const { return pace_; }

  // A turn began at `start` and found this many packets and tasks.
  void note_turn(Instant start, size_t arrivals);
  // Ends the pause for a caller that has already let its work gather, which should not wait twice.
  // This works at most once in each pace, in case the caller brings its work piece by piece.
  void cut_pause_short(Instant now);
  // Stops pausing, until the rate of arrivals has been judged again.
  void stop() {
    credit_ = 0;
    resume_at_ = {};
  }
  // The next turn should not begin before this.
  Instant resume_at() const { return resume_at_; }
  bool is_pacing() const { return credit_ > 0; }

 private:
  // A pause pays if it gathers this many arrivals. One write alone can bring three: a sync and two
  // acknowledgements.
  static constexpr ptrdiff_t kWorthwhileArrivals = 4;

  void watch(Instant start, size_t arrivals);

  Duration pace_;
  Instant resume_at_{};
  Instant may_cut_at_{};
  // While pacing: arrivals beyond those that made each pause worthwhile.
  ptrdiff_t credit_ = 0;
  // While not pacing: the arrivals since `watch_start_`, from which the rate is judged.
  Instant watch_start_{};
  size_t watched_ = 0;
};

}  // namespace roamtree::net

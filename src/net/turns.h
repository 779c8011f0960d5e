// What an event loop does in a turn, and when it takes the next. This does no I/O and never waits,
// so the real loop (net/event_loop.h) and the simulator's run the same rules.
//
// An idle loop takes a turn as soon as anything arrives. A busy one pauses between turns so that
// work gathers, and attends to other servers first and last in each (journal/one-machine.md).
#pragma once

#include <algorithm>

#include "base/network.h"
#include "net/pacer.h"

namespace roamtree::net {

class Turns {
 public:
  // Where a turn finds its work. Each count is of the packets or tasks that were handed over.
  class Inputs {
   public:
    virtual ~Inputs() = default;
    virtual size_t deliver(Process& process) = 0;
    // Only what came over favoured links (Network::favour).
    virtual size_t deliver_favoured(Process& process) = 0;
    virtual bool favours_any() const = 0;
    virtual size_t run_posted() = 0;
    // Takes note of what has arrived since the turn began.
    virtual void poll() = 0;
  };

  explicit Turns(Duration longest_pace) : longest_pace_(longest_pace) {}

  // Delivers all that has arrived, runs the posted tasks, and calls Process::turn once.
  void take(Process& process, Inputs& inputs, Instant start);
  // The loop has worked from `start` until `end`, on a turn or on writing what one sent.
  void note_work(Instant start, Instant end);
  // The loop was due to wake at a set time, and was this late.
  void note_wake_up(Duration late) { times_.note_wake_up(late); }
  // For the process, during a turn.
  LoopTimes times() const { return times_; }

  // While this is true, the next turn is at `resume_at`, whatever arrives.
  bool is_pacing() const { return pacer_.is_pacing(); }
  Instant resume_at() const { return pacer_.resume_at(); }
  // Otherwise it is at the first arrival, or at this time, which the process asked for.
  Instant wanted_at() const { return wanted_at_; }
  // The thread that runs the loop has brought a batch of tasks, which should not wait twice.
  void cut_pause_short(Instant now) { pacer_.cut_pause_short(now); }
  void stop_pacing() { pacer_.stop(); }

  Duration pace() const { return pacer_.pace(); }
  void set_pace(Duration pace) { pacer_.set_pace(longest_pace_ == 2ms ? pace : std::min(pace, longest_pace_)); }

 private:
  const Duration longest_pace_;
  Pacer pacer_{0ns};
  // The first turn is due at once.
  Instant wanted_at_{};
  LoopTimes times_;
};

}  // namespace roamtree::net

// True time, and everything that is going to happen.
//
// Events run on the caller's thread in order of time, and those of one instant in the order that
// they were scheduled, so a run is a function of its seed. No simulated process sees true time:
// each has a MachineClock.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <queue>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/clock.h"

namespace roamtree::sim {

using Task = absl::AnyInvocable<void()>;

class Scheduler {
 public:
  Instant now() const { return now_; }

  // A time in the past means now.
  void at(Instant when, Task task);
  void after(Duration delay, Task task) { at(now_ + delay, std::move(task)); }

  // Neither may be called from inside an event.
  void run_for(Duration length);
  // Asks `done` after every event. False if `limit` passed first.
  bool run_until(absl::FunctionRef<bool()> done, Duration limit);

  // Adds to the trace, which already holds the time of every event.
  void trace(std::string_view bytes);
  // Two runs with the same hash did the same things at the same times.
  uint64_t trace_hash() const { return trace_hash_; }

 private:
  struct Event {
    Instant when;
    uint64_t order;
    size_t slot;

    bool operator>(const Event& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  void run_next();

  Instant now_{};
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  // Kept apart from the heap, so that sifting moves only plain numbers.
  std::vector<Task> tasks_;
  std::vector<size_t> free_slots_;
  uint64_t events_scheduled_ = 0;
  uint64_t trace_hash_ = 0;
};

inline double to_seconds(Duration length) { return std::chrono::duration<double>(length).count(); }

}  // namespace roamtree::sim

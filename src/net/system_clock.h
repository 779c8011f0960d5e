// The machine's own clocks. Safe to share between threads.
#pragma once

#include <sys/timex.h>

#include <ctime>

#include "base/clock.h"

namespace roamtree::net {

class SystemClock final : public Clock {
 public:
  // Not steady_clock, which stands still while the machine is suspended: a lease would outlive its
  // term. So an Instant from here cannot be compared with steady_clock's.
  Instant now() const override {
    timespec time;
    clock_gettime(CLOCK_BOOTTIME, &time);
    return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }

  WallTime wall() const override {
    return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  }

  Duration wall_less_monotonic() const override {
    // A reading that takes longer was interrupted.
    constexpr Duration kLongestReading = 100us;
    while (true) {
      const Instant before = now();
      const Duration wall = std::chrono::system_clock::now().time_since_epoch();
      const Instant after = now();
      if (after - before < kLongestReading) return wall - after.time_since_epoch();
    }
  }

  // With no modes set, this changes nothing and needs no privilege. A step of the wall clock makes
  // the kernel say no until a time daemon has confirmed it. So does a call that is forbidden.
  bool is_synchronised() const override {
    timex state{};
    const int result = adjtimex(&state);
    return result >= 0 && result != TIME_ERROR;
  }
};

}  // namespace roamtree::net

// Estimates the CPU time that the benchmark's own work takes in a client process, so that the rest
// can be put down to the client library. It times a sample of the pieces of work by the thread's
// CPU clock, which stands still while another process has the core.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <ctime>

#include "base/clock.h"

namespace roamtree::bench {

class OwnCpu {
 public:
  auto spend(const auto& work) {
    if (++pieces_ % kOneIn != 0) return work();
    // Reading the clock is a system call, and costs about as much as the work. So an empty interval
    // is timed too, once a first reading has warmed the caches.
    read();
    const Duration first = read();
    const Duration second = read();
    const absl::Cleanup count = [&] { sampled_ += read() - second - (second - first); };
    return work();
  }

  Duration total() const { return sampled_ * kOneIn; }

 private:
  // A prime, so that the sample does not fall into step with the work.
  static constexpr uint64_t kOneIn = 1021;

  static Duration read() {
    timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  uint64_t pieces_ = 0;
  Duration sampled_{};
};

}  // namespace roamtree::bench

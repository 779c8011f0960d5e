// Tells an object whether it was made in this process or inherited through fork(), without a system
// call: the count is different in the child.
#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>

namespace roamtree::client {

// A number that is higher in a child than in its parent, once the parent has called this.
inline uint64_t count_forks() {
  static constinit std::atomic<uint64_t> forks = 0;
  // Not a guarded static, whose guard a fork could leave locked. Threads that race here each add a
  // handler, which does no harm.
  static constinit std::atomic<bool> is_watching = false;
  if (!is_watching) {
    if (pthread_atfork(nullptr, nullptr, [] { forks++; }) != 0) std::abort();
    is_watching = true;
  }
  return forks.load(std::memory_order_relaxed);
}

}  // namespace roamtree::client

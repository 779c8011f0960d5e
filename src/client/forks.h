// Tells an object whether it was made in this process or inherited through fork(), without a system
// call: the count is different in the child.
#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>

namespace roamtree::client {

// How many forks lie between this process and the first of its ancestors to call this.
inline uint64_t count_forks() {
  static std::atomic<uint64_t> forks = 0;
  static const bool is_watching = pthread_atfork(nullptr, nullptr, [] { forks++; }) == 0;
  if (!is_watching) std::abort();
  return forks.load(std::memory_order_relaxed);
}

}  // namespace roamtree::client

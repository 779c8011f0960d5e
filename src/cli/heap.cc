#include "cli/heap.h"

#include <jemalloc/jemalloc.h>
#include <sys/prctl.h>
#include <sys/types.h>

// Null under the sanitizers, which bring their own allocator.
#pragma weak mallctl

namespace roamtree::cli {
namespace {

// Speed costs memory: about 70 MiB for huge pages, and as much again for keeping freed ones.
constexpr size_t kLeastMemoryForHugePages = 512 << 20;
constexpr size_t kLeastMemoryForKeeping = 1024 << 20;

// A page that was given back must be faulted in again when the load next leaps, just when the event
// loop has no time for it. A virtual machine may take 8 ms or more to supply a huge one.
void keep_freed_pages() {
  ssize_t never = -1;
  if (mallctl != nullptr) mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &never, sizeof never);
}

}  // namespace

void suit_heap_to(size_t memory_bytes) {
  if (memory_bytes < kLeastMemoryForHugePages) prctl(PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL);
  if (memory_bytes >= kLeastMemoryForKeeping) keep_freed_pages();
}

}  // namespace roamtree::cli

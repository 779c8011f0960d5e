#include "store/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace roamtree::store {
namespace {

// Since Linux 6.12, a waking thread preempts one with a longer slice. This is the least allowed.
constexpr uint64_t kSliceNs = 100'000;
// A tenth of a contended core: checkpoints go on, however busy the loop is.
constexpr int kBackgroundNiceness = 10;
constexpr int kNicest = 19;

// The argument of sched_setattr(2), which Debian 12's C library does not declare.
struct Attributes {
  uint32_t size = sizeof(Attributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t niceness = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

}  // namespace

void set_thread_priority(ThreadPriority thread_priority) {
  // An operator who chose another policy knows better.
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  Attributes attributes{.policy = SCHED_OTHER, .niceness = getpriority(PRIO_PROCESS, getpid())};
  if (thread_priority == ThreadPriority::kPrompt) {
    attributes.slice_ns = kSliceNs;
  } else {
    attributes.policy = SCHED_BATCH;
    attributes.niceness = std::min(attributes.niceness + kBackgroundNiceness, kNicest);
  }
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace roamtree::store

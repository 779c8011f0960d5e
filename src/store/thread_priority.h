// What a thread asks of the kernel's scheduler, for when it shares a core with a server's loop
// (journal/one-machine.md). These are hints, and need no privilege; a refusal is ignored.
#pragma once

namespace roamtree::store {

enum class ThreadPriority {
  // Works for a moment each time that it wakes, and somebody is waiting: it should run at once.
  kPrompt,
  // Works for long, and nobody is waiting: it should leave most of a contended core to others.
  kBackground,
};

// For the calling thread.
void set_thread_priority(ThreadPriority thread_priority);

}  // namespace roamtree::store

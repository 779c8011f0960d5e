// Makes fork() and exit() wait until the library's threads hold no lock.
//
// A child has only the thread that forked it. A lock that another thread held at that instant stays
// held for ever, be it in OpenSSL, in the C library's resolver, or the guard of a function's
// static. So a thread is marked as Busy whenever it runs code that may take such a lock, and a fork
// waits until no thread is. Threads that would become busy meanwhile wait for the fork.
//
// A thread must not be busy while it blocks or runs its user's code, or it could be waiting for the
// very thread that forks. A fork waits for only so long, in case one is stuck nonetheless.
#pragma once

#include <absl/functional/function_ref.h>

namespace roamtree::net {

// These may nest.
class Busy {
 public:
  Busy();
  ~Busy();
  Busy(const Busy&) = delete;
  Busy& operator=(const Busy&) = delete;
};

// Suspends this thread's Busy, if it has any.
class Idle {
 public:
  Idle();
  ~Idle();
  Idle(const Idle&) = delete;
  Idle& operator=(const Idle&) = delete;

 private:
  const int depth_;
};

// Like Busy, for a thread that looks up a host name. That may take long, so a fork waits for those
// first, while the other threads run on and keep their deadlines.
class LookingUp {
 public:
  LookingUp();
  ~LookingUp();
  LookingUp(const LookingUp&) = delete;
  LookingUp& operator=(const LookingUp&) = delete;
};

// Runs `task` while no other thread is busy.
void run_alone(absl::FunctionRef<void()> task);

}  // namespace roamtree::net

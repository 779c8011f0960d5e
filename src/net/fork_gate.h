// Makes fork() and exit() wait until the library's threads hold no lock.
//
// A child has only the thread that forked it. A lock that another thread held at that instant stays
// held for ever, be it in OpenSSL, in the C library's resolver, or the guard of a function's
// static. So a thread is marked as Busy whenever it runs code that may take such a lock, and a fork
// waits until no thread is. Threads that would become busy meanwhile wait for the fork.
//
// A thread must not be busy while it blocks or runs its user's code, or it could be waiting for the
// very thread that forks. A fork waits for only so long, in case one is stuck nonetheless.
//
// A program's fork handlers that are older than the library's run while the others are kept
// waiting. If one uses the library, the fork is suspended meanwhile. If one waits for another
// thread that does, that thread goes on after a while.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

namespace roamtree::net {

// A number that is higher in a child than in its parent. It tells an object whether it was made in
// this process or inherited, without a system call.
uint64_t count_forks();

// If this thread is in the middle of a fork, lets the other threads run for as long as this lasts.
class ForkSuspension {
 public:
  ForkSuspension();
  ~ForkSuspension();
  ForkSuspension(const ForkSuspension&) = delete;
  ForkSuspension& operator=(const ForkSuspension&) = delete;

 private:
  const bool was_forking_;
};

// These may nest.
class Busy {
 public:
  Busy();
  ~Busy();
  Busy(const Busy&) = delete;
  Busy& operator=(const Busy&) = delete;

 private:
  const ForkSuspension suspension_;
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

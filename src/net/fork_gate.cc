#include "net/fork_gate.h"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <thread>
#include <utility>

#include "base/clock.h"

namespace roamtree::net {
namespace {

// A lookup that takes longer is waiting for a name server, and holds no lock while it does.
constexpr Duration kLongestWaitForLookups = 2s;
// A turn takes milliseconds.
constexpr Duration kLongestWaitForTurns = 10s;
constexpr Duration kPollInterval = 50us;

// A readers-writer lock that prefers writers. It is made of bare counters, so that a child can
// reset it, and so that it needs neither a constructor nor a destructor.
struct Gate {
  void enter() {
    for (inside++; closers > 0; inside++) {
      inside--;
      while (closers > 0) std::this_thread::sleep_for(kPollInterval);
    }
  }

  void close(Duration patience) {
    closers++;
    const auto give_up_at = std::chrono::steady_clock::now() + patience;
    while (inside > 0 && std::chrono::steady_clock::now() < give_up_at) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  std::atomic<int> inside = 0;
  std::atomic<int> closers = 0;
};

constinit Gate turns;
constinit Gate lookups;
// How many Busy this thread has. It may have some even while it forks, if a signal handler does so.
constinit thread_local int depth = 0;

void before_fork() {
  if (depth > 0) turns.inside--;
  lookups.close(kLongestWaitForLookups);
  turns.close(kLongestWaitForTurns);
}

void after_fork_in_parent() {
  turns.closers--;
  lookups.closers--;
  if (depth > 0) turns.enter();
}

void after_fork_in_child() {
  turns.inside = depth > 0 ? 1 : 0;
  turns.closers = lookups.inside = lookups.closers = 0;
}

// When the library is loaded, since a fork could interrupt anything later.
[[gnu::constructor]] void watch_forks() {
  pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);
}

}  // namespace

Busy::Busy() {
  if (depth == 0) turns.enter();
  depth++;
}

Busy::~Busy() {
  if (--depth == 0) turns.inside--;
}

Idle::Idle() : depth_(std::exchange(depth, 0)) {
  if (depth_ > 0) turns.inside--;
}

Idle::~Idle() {
  if (depth_ > 0) turns.enter();
  depth = depth_;
}

LookingUp::LookingUp() { lookups.enter(); }
LookingUp::~LookingUp() { lookups.inside--; }

void run_alone(absl::FunctionRef<void()> task) {
  const Idle idle;
  turns.close(kLongestWaitForTurns);
  task();
  turns.closers--;
}

}  // namespace roamtree::net

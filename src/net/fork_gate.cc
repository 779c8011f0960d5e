#include "net/fork_gate.h"

#include <pthread.h>
#include <unistd.h>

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
// A fork that takes longer has a handler that waits, perhaps for a thread that is kept out.
constexpr Duration kLongestFork = 2s;
constexpr Duration kPollInterval = 50us;

Duration steady_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

// Forks keep threads out only until then.
constinit std::atomic<Duration> forks_yield_at = Duration{};

// A readers-writer lock that prefers writers. It is made of bare counters, so that a child can
// reset it, and so that it needs neither a constructor nor a destructor.
struct Gate {
  void enter() {
    while (!try_to_enter()) await_opening();
  }

  bool try_to_enter() {
    inside++;
    if (!is_closed()) return true;
    inside--;
    return false;
  }

  void await_opening() const {
    while (is_closed()) std::this_thread::sleep_for(kPollInterval);
  }

  bool is_closed() const {
    return closers > 0 || (forkers > 0 && steady_time() < forks_yield_at.load());
  }

  void close(Duration patience) { close(patience, steady_time()); }

  // The patience is counted from `since`.
  void close(Duration patience, const std::atomic<Duration>& since) {
    closers++;
    while (inside > 0 && steady_time() < since.load() + patience) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  // Hands a closed gate over to a fork.
  void leave_to_fork() {
    forkers++;
    closers--;
  }

  std::atomic<int> inside = 0;
  std::atomic<int> closers = 0;
  std::atomic<int> forkers = 0;
};

constinit Gate turns;
constinit Gate lookups;
constinit std::atomic<Duration> last_lookup_began = Duration{};
// How many Busy this thread has. It may have some even while it forks, if a signal handler does so.
constinit thread_local int depth = 0;
// While this thread is in the middle of a fork: the parent's process ID.
constinit thread_local pid_t forking_from = 0;
constinit std::atomic<uint64_t> forks = 0;

void before_fork() {
  if (depth > 0) turns.inside--;
  lookups.close(kLongestWaitForLookups, last_lookup_began);
  turns.close(kLongestWaitForTurns);
  forks_yield_at = steady_time() + kLongestFork;
  lookups.leave_to_fork();
  turns.leave_to_fork();
  forking_from = getpid();
}

void after_fork_in_parent() {
  forking_from = 0;
  turns.forkers--;
  lookups.forkers--;
  if (depth > 0) turns.enter();
}

void after_fork_in_child() {
  if (std::exchange(forking_from, 0) == 0) return;
  forks++;
  turns.inside = depth > 0 ? 1 : 0;
  turns.closers = turns.forkers = lookups.inside = lookups.closers = lookups.forkers = 0;
}

// An older handler may bring a child here before the library's own has run, and ends the fork then.
bool is_forking() {
  if (forking_from != 0 && forking_from != getpid()) after_fork_in_child();
  return forking_from != 0;
}

// When the library is loaded, since a fork could interrupt anything later.
[[gnu::constructor]] void watch_forks() {
  pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);
}

}  // namespace

uint64_t count_forks() {
  is_forking();
  return forks.load(std::memory_order_relaxed);
}

ForkSuspension::ForkSuspension() : was_forking_(is_forking()) {
  if (was_forking_) after_fork_in_parent();
}

ForkSuspension::~ForkSuspension() {
  if (was_forking_) before_fork();
}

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

// The time is noted before each try, so that a fork which finds this thread inside also sees that.
LookingUp::LookingUp() {
  do {
    lookups.await_opening();
    last_lookup_began = steady_time();
  } while (!lookups.try_to_enter());
}

LookingUp::~LookingUp() { lookups.inside--; }

void run_alone(absl::FunctionRef<void()> task) {
  const Idle idle;
  turns.close(kLongestWaitForTurns);
  task();
  turns.closers--;
}

}  // namespace roamtree::net

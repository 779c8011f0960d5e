#include "store/workers.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <system_error>
#include <utility>

#include "base/clock.h"

namespace roamtree::store {
namespace {

// Since Linux 6.12, a waking thread preempts one with a longer slice. This is the least allowed.
constexpr uint64_t kSliceNs = 100'000;
// A third of a contended core. With a tenth, checkpoints fell behind scattered writes, which then
// waited for seconds.
constexpr int kBackgroundNiceness = 3;
constexpr int kNicest = 19;
// A background thread sleeps after running for about this long. Each sleep costs it 10 us of CPU.
constexpr Duration kUsualRun = 400us;
constexpr Duration kLongestRun = 2ms;
// The kernel's timer slack adds 50 us to the first. The second leaves the loop four fifths of the
// core.
constexpr Duration kShortRest = 10us;
constexpr Duration kLongRest = 1600us;

thread_local bool is_background = false;
thread_local const std::atomic<bool>* patience = nullptr;
thread_local std::chrono::steady_clock::time_point rest_at;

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

// Sets the priority of the calling thread.
void set_thread_priority(ThreadPriority priority) {
  // An operator who chose another policy knows better.
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  Attributes attributes{.policy = SCHED_OTHER, .niceness = getpriority(PRIO_PROCESS, getpid())};
  if (priority == ThreadPriority::kPrompt) {
    attributes.slice_ns = kSliceNs;
  } else {
    attributes.policy = SCHED_BATCH;
    attributes.niceness = std::min(attributes.niceness + kBackgroundNiceness, kNicest);
  }
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

Patience::Patience(const std::atomic<bool>* can_wait) { patience = can_wait; }
Patience::~Patience() { patience = nullptr; }

bool work_can_wait() { return patience != nullptr && *patience; }

void give_way() {
  if (!is_background) return;
  const auto began = std::chrono::steady_clock::now();
  if (began < rest_at) return;
  const bool can_wait = work_can_wait();
  std::this_thread::sleep_for(can_wait ? kLongRest : kShortRest);
  const auto now = std::chrono::steady_clock::now();
  // A loop that never sleeps hands the core back only at a tick. Urgent work then runs for longer.
  rest_at =
      now + std::clamp<Duration>((now - began) / 2, kUsualRun, can_wait ? kUsualRun : kLongestRun);
}

Workers::Workers(const char* name, size_t max_threads, ThreadPriority priority)
    : name_(name), max_threads_(max_threads), priority_(priority) {
  threads_.emplace_back([this] { work(); });
}

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void Workers::run(Task task) {
  {
    const std::lock_guard lock(mutex_);
    ready_.push_back(std::move(task));
    if (ready_.size() > idle_ && threads_.size() < max_threads_ && !stopping_) {
      try {
        threads_.emplace_back([this] { work(); });
      } catch (const std::system_error& error) {
        if (!std::exchange(has_warned_, true)) {
          spdlog::warn(
              "Disk work must wait, as no thread can be started: {}; raise the limit on tasks.",
              error.what());
        }
      }
    }
  }
  wake_.notify_one();
}

void Workers::run_in_order(uint64_t strand, Task task) {
  {
    const std::lock_guard lock(mutex_);
    const auto [entry, was_idle] = strands_.try_emplace(strand);
    entry->second.push_back(std::move(task));
    if (!was_idle) return;
  }
  run([this, strand] { run_first(strand); });
}

void Workers::run_first(uint64_t strand) {
  std::unique_lock lock(mutex_);
  std::deque<Task>& waiting = strands_[strand];
  Task task = std::move(waiting.front());
  waiting.pop_front();
  lock.unlock();
  task();
  task = nullptr;
  lock.lock();
  if (waiting.empty()) {
    strands_.erase(strand);
  } else {
    ready_.emplace_back([this, strand] { run_first(strand); });
  }
}

void Workers::work() {
  pthread_setname_np(pthread_self(), name_);
  set_thread_priority(priority_);
  is_background = priority_ == ThreadPriority::kBackground;
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    wake_.wait(lock, [this] { return stopping_ || !ready_.empty(); });
    --idle_;
    if (ready_.empty()) return;
    Task task = std::move(ready_.front());
    ready_.pop_front();
    lock.unlock();
    task();
    // What it captured may close a file, which is slow.
    task = nullptr;
    lock.lock();
  }
}

}  // namespace roamtree::store

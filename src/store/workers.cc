#include "store/workers.h"

#include <pthread.h>

namespace roamtree::store {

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
      threads_.emplace_back([this] { work(); });
    }
  }
  wake_.notify_one();
}

void Workers::run_in_order(uint64_t lane, Task task) {
  {
    const std::lock_guard lock(mutex_);
    const auto [entry, was_idle] = lanes_.try_emplace(lane);
    entry->second.push_back(std::move(task));
    if (!was_idle) return;
  }
  run([this, lane] { run_first(lane); });
}

void Workers::run_first(uint64_t lane) {
  std::unique_lock lock(mutex_);
  std::deque<Task>& waiting = lanes_[lane];
  Task task = std::move(waiting.front());
  waiting.pop_front();
  lock.unlock();
  task();
  task = nullptr;
  lock.lock();
  if (waiting.empty()) {
    lanes_.erase(lane);
  } else {
    ready_.emplace_back([this, lane] { run_first(lane); });
  }
}

void Workers::work() {
  pthread_setname_np(pthread_self(), name_);
  set_thread_priority(thread_priority_);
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

// Threads that wait for the disk, so that the loop does not. Any thread may give them work.
//
// Asio's pool and strands would do the queueing, but it starts all its threads at once, and has no
// way to name them or set their thread priority. Most of an idle server's are never needed.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "store/lifetime.h"
#include "store/status.h"
#include "store/thread_priority.h"

namespace roamtree::store {

// The queues are as long as their callers make them: each has a bounded number of calls pending.
class Workers {
 public:
  // Threads start when there is work that none is free for. `name` is what `top` shows.
  Workers(const char* name, size_t max_threads, ThreadPriority thread_priority)
      : name_(name), max_threads_(max_threads), thread_priority_(thread_priority) {}
  // Finishes all the work that was given.
  ~Workers();

  void run(Task task);
  // Tasks in one lane run one after another. Lanes take turns.
  void run_in_order(uint64_t lane, Task task);

 private:
  void work();
  void run_first(uint64_t lane);

  const char* const name_;
  const size_t max_threads_;
  const ThreadPriority thread_priority_;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<Task> ready_;
  // A lane is here from its first task's arrival to its last one's end.
  std::map<uint64_t, std::deque<Task>> lanes_;
  std::vector<std::thread> threads_;
  size_t idle_ = 0;
  bool stopping_ = false;
};

// Carries outcomes from workers back to the loop, for as long as it lives. Outlives the workers.
class CompletionQueue {
 public:
  explicit CompletionQueue(Post post) : post_(std::move(post)) {}

  // A task that does `work`, and has the loop call `done` with what it returns.
  template <typename Work, typename Callback>
  Task errand(Work work, Callback done) const {
    return [this, work = std::move(work), done = lifetime_.guard(std::move(done))]() mutable {
      post_([outcome = work(), done = std::move(done)]() mutable { done(std::move(outcome)); });
    };
  }

 private:
  Post post_;
  Lifetime lifetime_;
};

}  // namespace roamtree::store

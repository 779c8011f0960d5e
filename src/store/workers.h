// Threads that wait for the disk, so that the loop does not. Any thread may give them work.
//
// Asio's pool and strands would do the queueing, but Asio starts all its threads at once, and has
// no way to name them or set their priority. An idle server never needs most of its threads.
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

namespace roamtree::store {

// What a thread asks of the kernel's scheduler, for when it shares a core with a server's loop
// (journal/one-machine.md). These are hints, and need no privilege; a refusal is ignored.
enum class ThreadPriority {
  // The thread works briefly each time that it wakes, and a caller is waiting: it should run at
  // once.
  kPrompt,
  // The thread works for long, and nobody is waiting: it should leave most of a contended core to
  // others.
  kBackground,
};

// Long work calls this every few microseconds, while it holds no lock. On a background thread it
// sleeps for a moment now and then. Whatever its priority, the kernel lets a thread that has the
// core keep it until the next tick, so the loop would otherwise wait for up to 8 ms
// (journal/late-seconds.md).
void give_way();

// While one exists and its flag is true, the thread's work can wait, and so rests for longer. The
// flag may be null.
class Patience {
 public:
  explicit Patience(const std::atomic<bool>* can_wait);
  Patience(const Patience&) = delete;
  Patience& operator=(const Patience&) = delete;
  ~Patience();
};
bool work_can_wait();

// A thread pool. Its queues have no bound of their own: each caller bounds its pending calls.
class Workers {
 public:
  // One thread starts now, so that all work gets done even if the system later allows no more. The
  // others start when there is work that none is free for. `name` is what `top` shows.
  Workers(const char* name, size_t max_threads, ThreadPriority priority);
  // Finishes all the work that was given.
  ~Workers();

  void run(Task task);
  // Tasks on one strand run one after another, in order. Strands take turns.
  void run_in_order(uint64_t strand, Task task);

 private:
  void work();
  void run_first(uint64_t strand);

  const char* const name_;
  const size_t max_threads_;
  const ThreadPriority priority_;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<Task> ready_;
  // A strand is here from its first task's arrival to its last one's end.
  std::map<uint64_t, std::deque<Task>> strands_;
  std::vector<std::thread> threads_;
  size_t idle_ = 0;
  bool stopping_ = false;
  bool has_warned_ = false;
};

// Carries outcomes from the workers back to the loop. It must outlive the workers, and its
// destruction cancels the callbacks that have not run.
class CompletionQueue {
 public:
  explicit CompletionQueue(Post post) : post_(std::move(post)) {}

  // Returns a task that runs `work`, and then has the loop call `done` with the result.
  template <typename Work, typename Callback>
  Task make_task(Work work, Callback done) const {
    return [this, work = std::move(work), done = lifetime_.guard(std::move(done))]() mutable {
      post_([outcome = work(), done = std::move(done)]() mutable { done(std::move(outcome)); });
    };
  }

 private:
  Post post_;
  Lifetime lifetime_;
};

}  // namespace roamtree::store

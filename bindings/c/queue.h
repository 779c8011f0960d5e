// The completion queue of the C interface. Clients' threads push results, and the caller's threads
// take them in batches.
//
// The file descriptor, once somebody has asked for it, is readable exactly while the queue holds a
// result. It is written only when the queue stops being empty, and read only when it becomes empty,
// so a batch of any size costs two system calls.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <span>

#include "net/fork_gate.h"
#include "result.h"

namespace roamtree::c {

// Shared by its owner and the calls in flight, so that the owner may leave first.
class Queue {
 public:
  ~Queue();

  // In a run of callbacks, the results are added together at its end (client/callback_run.h).
  static void push(const std::shared_ptr<Queue>& queue, std::unique_ptr<OwnedResult> result);
  size_t take(std::span<roamtree_result*> results, int32_t wait_ms);
  int fd();

 private:
  static void add_gathered();

  std::mutex mutex_;
  std::condition_variable has_results_;
  std::deque<std::unique_ptr<OwnedResult>> results_;
  int fd_ = -1;
};

}  // namespace roamtree::c

// Gives each process a queue of its own. An inherited one is never touched, not even to destroy it:
// its lock may be held, and its file descriptor wakes the parent.
struct roamtree_queue {
 public:
  ~roamtree_queue();

  const std::shared_ptr<roamtree::c::Queue>& own();

 private:
  struct OfProcess {
    const uint64_t forks = roamtree::net::count_forks();
    const std::shared_ptr<roamtree::c::Queue> queue = std::make_shared<roamtree::c::Queue>();

    bool is_inherited() const { return forks != roamtree::net::count_forks(); }
  };

  std::atomic<OfProcess*> current_ = new OfProcess;
};

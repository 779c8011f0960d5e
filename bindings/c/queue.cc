#include "queue.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <vector>

#include "client/callback_run.h"

namespace roamtree::c {
namespace {

// The latest results of this thread's run of callbacks, which are all for one queue.
struct Gathered {
  std::shared_ptr<Queue> queue;
  std::vector<std::unique_ptr<OwnedResult>> results;
};
// A bare pointer, since calls may be made after a thread's objects have been destroyed.
constinit thread_local Gathered* gathered = nullptr;

}  // namespace

Queue::~Queue() {
  if (fd_ >= 0) close(fd_);
}

void Queue::push(const std::shared_ptr<Queue>& queue, std::unique_ptr<OwnedResult> result) {
  if (gathered != nullptr && gathered->queue != queue) add_gathered();
  if (gathered == nullptr) gathered = new Gathered{queue};
  gathered->results.push_back(std::move(result));
  CallbackRun::end_with(add_gathered);
}

void Queue::add_gathered() {
  const std::unique_ptr<Gathered> taken(std::exchange(gathered, nullptr));
  Queue& queue = *taken->queue;
  {
    const std::scoped_lock lock(queue.mutex_);
    const bool was_empty = queue.results_.empty();
    std::ranges::move(taken->results, std::back_inserter(queue.results_));
    if (!was_empty) return;
    if (queue.fd_ >= 0) eventfd_write(queue.fd_, 1);
  }
  queue.has_results_.notify_all();
}

size_t Queue::take(std::span<roamtree_result*> results, int32_t wait_ms) {
  std::unique_lock lock(mutex_);
  const auto is_ready = [this] { return !results_.empty(); };
  if (wait_ms < 0) has_results_.wait(lock, is_ready);
  if (wait_ms > 0) has_results_.wait_for(lock, std::chrono::milliseconds(wait_ms), is_ready);

  size_t count = 0;
  for (; count < results.size() && !results_.empty(); results_.pop_front()) {
    results[count++] = results_.front().release();
  }
  if (count > 0 && results_.empty() && fd_ >= 0) {
    eventfd_t ignored = 0;
    eventfd_read(fd_, &ignored);
  }
  return count;
}

int Queue::fd() {
  const std::scoped_lock lock(mutex_);
  if (fd_ < 0) fd_ = eventfd(results_.empty() ? 0 : 1, EFD_CLOEXEC | EFD_NONBLOCK);
  return fd_;
}

}  // namespace roamtree::c

roamtree_queue::~roamtree_queue() {
  if (OfProcess* current = current_; !current->is_inherited()) delete current;
}

const std::shared_ptr<roamtree::c::Queue>& roamtree_queue::own() {
  OfProcess* current = current_;
  if (!current->is_inherited()) return current->queue;
  // This takes no lock, because a fork could happen while one was held. If threads race here, the
  // first wins.
  auto fresh = std::make_unique<OfProcess>();
  return (current_.compare_exchange_strong(current, fresh.get()) ? fresh.release() : current)
      ->queue;
}

roamtree_queue* roamtree_queue_new() { return new roamtree_queue; }

void roamtree_queue_free(roamtree_queue* queue) { delete queue; }

size_t roamtree_queue_take(roamtree_queue* queue, roamtree_result** results, size_t capacity,
                           int32_t wait_ms) {
  return queue->own()->take({results, capacity}, wait_ms);
}

int roamtree_queue_fd(roamtree_queue* queue) { return queue->own()->fd(); }

void roamtree_result_free(roamtree_result* result) {
  delete static_cast<roamtree::c::OwnedResult*>(result);
}

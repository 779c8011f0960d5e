#include "net/sender.h"
#include "net/knobs.h"

#include <pthread.h>

#include <algorithm>
#include <iterator>
#include <utility>

namespace roamtree::net {
namespace {

// A few dozen turns of a busy loop.
constexpr Duration kJudgementInterval = 50ms;
// Longer than a slow machine needs to wake a thread and write a turn's packets.
constexpr Duration kTimeForBatch = 1500us;
// How long the thread is left alone after the loop has had to make most of its writes.
constexpr Duration kRest = 1s;

}  // namespace

Sender::Sender(const Clock& clock, double least_share)
    : clock_(clock),
      least_share_(least_share),
      judged_at_(clock.now()),
      thread_([this] { run(); }) {}

Sender::~Sender() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

bool Sender::begin(Instant now, Duration loop_busy) {
  if (now >= due_at_) take_back();
  if (now >= judged_at_ + kJudgementInterval) judge(now, loop_busy);
  return is_used_;
}

void Sender::judge(Instant now, Duration loop_busy) {
  const Duration busy = loop_busy + busy_.load(std::memory_order_relaxed);
  const double share = 1.0 * (busy - std::exchange(busy_at_judgement_, busy)) /
                       (now - std::exchange(judged_at_, now));
  if (2 * std::exchange(taken_back_, 0) > std::exchange(given_, 0)) rests_until_ = now + kRest;
  is_used_ = RT_KNOB("SENDER", 1) > 0 && share >= least_share_ && now >= rests_until_ &&
             sched_getaffinity(0, sizeof cores_, &cores_) == 0 && CPU_COUNT(&cores_) > 1;
}

// A kernel in a virtual machine often runs a thread on the core of the one that woke it, although
// others are idle.
void Sender::keep_off_this_core() {
  const int core = sched_getcpu();
  if (core < 0 || std::exchange(avoided_core_, core) == core) return;
  cpu_set_t others = cores_;
  CPU_CLR(core, &others);
  pthread_setaffinity_np(thread_.native_handle(), sizeof others, &others);
}

void Sender::start(Instant now) {
  if (added_.empty()) return;
  writes_ += added_.size();
  given_ += added_.size();
  {
    const std::scoped_lock lock(mutex_);
    if (queue_.empty()) due_at_ = now + kTimeForBatch;
    std::ranges::move(added_, std::back_inserter(queue_));
  }
  added_.clear();
  keep_off_this_core();
  has_work_.notify_one();
}

void Sender::take_back() {
  due_at_ = kNever;
  std::unique_lock lock(mutex_);
  taken_back_ += write_queue(lock);
}

void Sender::run() {
  pthread_setname_np(pthread_self(), "sender");
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [&] { return is_stopping_ || !queue_.empty(); });
    if (is_stopping_) return;
    const Instant began = clock_.now();
    write_queue(lock);
    busy_.store(busy_.load() + (clock_.now() - began), std::memory_order_relaxed);
  }
}

size_t Sender::write_queue(std::unique_lock<std::mutex>& lock) {
  size_t count = 0;
  for (; !queue_.empty(); count++) {
    std::shared_ptr<Outlet> outlet = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    outlet->finish();
    outlet.reset();
    lock.lock();
  }
  return count;
}

}  // namespace roamtree::net

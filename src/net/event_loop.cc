#include "net/event_loop.h"

#include <algorithm>
#include <utility>

#include "net/fork_gate.h"

namespace roamtree::net {

EventLoop::EventLoop(const LoopSettings& settings)
    : turns_(settings.pace), network_(settings.links, clock_, poller_, turns_) {}

void EventLoop::post(Task task) {
  {
    const std::scoped_lock lock(mutex_);
    posted_.push_back(std::move(task));
  }
  if (asleep_ && asleep_.exchange(false)) poller_.wake();
}

void EventLoop::stop() {
  stopping_ = true;
  if (asleep_.exchange(false)) poller_.wake();
}

void EventLoop::run_until(Process& process, Instant deadline) {
  const Busy busy;
  if (has_posted()) turns_.cut_pause_short(clock_.now());
  do {
    const bool has_work = pause(deadline) && wait(deadline);
    const Instant start = clock_.now();
    if (has_work) turns_.take(process, *this, start);
    network_.flush();
    turns_.note_work(start, clock_.now());
  } while (!stopping_.exchange(false) && clock_.now() < deadline);
}

// Returns whether the pause, if any, is over. Delayed frames interrupt it, so as to leave on time.
bool EventLoop::pause(Instant deadline) {
  if (!turns_.is_pacing() || network_.is_behind()) return true;
  const Instant began = clock_.now();
  if (began >= turns_.resume_at()) return true;
  const Instant until = std::min({turns_.resume_at(), network_.next_flush(), deadline});
  sleep_for(until - began);
  // A turn taken at the deadline would just miss the work that the caller is about to bring.
  const Instant now = clock_.now();
  if (until > began) note_wake_up(until, now);
  return now >= turns_.resume_at() && now < deadline;
}

// Returns whether there is a reason for a turn.
bool EventLoop::wait(Instant deadline) {
  const Instant now = clock_.now();
  const Instant due =
      turns_.is_pacing() ? now : std::min(turns_.wanted_at(), network_.next_delivery());
  const Instant until = std::min({due, network_.next_flush(), deadline});
  bool has_tasks = false;
  {
    const std::scoped_lock lock(mutex_);
    has_tasks = direct_tasks_ > 0 || !posted_.empty();
    asleep_ = !has_tasks && until > now;
  }
  // Whoever posts or stops from here on sees that the loop is asleep, and wakes it.
  const bool may_block = !has_tasks && !stopping_;
  const std::span<const epoll_event> events = poller_.wait(may_block ? until - now : 0ns);
  asleep_ = false;
  network_.note(events);
  const Instant woke = clock_.now();
  if (may_block && until > now && woke >= until) note_wake_up(until, woke);
  return has_tasks || !events.empty() || woke >= due;
}

void EventLoop::note_wake_up(Instant due, Instant now) {
  // The kernel's timers have some slack even on an idle machine.
  constexpr Duration kSlack = 100us;
  turns_.note_wake_up(std::max(now - due - kSlack, Duration{}));
}

bool EventLoop::has_posted() {
  const std::scoped_lock lock(mutex_);
  return direct_tasks_ > 0 || !posted_.empty();
}

size_t EventLoop::run_posted() {
  {
    const std::scoped_lock lock(mutex_);
    running_.swap(posted_);
  }
  for (Task& task : running_) task();
  const size_t count = running_.size() + std::exchange(direct_tasks_, 0);
  running_.clear();
  return count;
}

}  // namespace roamtree::net

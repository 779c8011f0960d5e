#include "sim/world/scheduler.h"

#include <xxhash.h>

#include <algorithm>

namespace roamtree::sim {

void Scheduler::at(Instant when, Task task) {
  if (free_slots_.empty()) {
    free_slots_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  tasks_[slot] = std::move(task);
  events_.push({std::max(when, now_), events_scheduled_++, slot});
}

void Scheduler::run_for(Duration length) {
  run_until([] { return false; }, length);
}

bool Scheduler::run_until(absl::FunctionRef<bool()> done, Duration limit) {
  const Instant end = now_ + limit;
  while (!done()) {
    if (events_.empty() || events_.top().when > end) {
      now_ = end;
      return false;
    }
    run_next();
  }
  return true;
}

void Scheduler::run_next() {
  const Event event = events_.top();
  events_.pop();
  now_ = event.when;
  trace_hash_ = XXH3_64bits_withSeed(&now_, sizeof now_, trace_hash_);
  Task task = std::move(tasks_[event.slot]);
  free_slots_.push_back(event.slot);
  task();
}

void Scheduler::trace(std::string_view bytes) {
  trace_hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), trace_hash_);
}

}  // namespace roamtree::sim

#include "client/client_impl.h"

#include <absl/cleanup/cleanup.h>

#include <deque>

namespace roamtree {
namespace {

// Set while this thread is in `run_in_order`.
thread_local std::deque<std::function<void()>>* waiting = nullptr;

}  // namespace

bool Client::Impl::is_running_in_order() { return waiting != nullptr; }

void Client::Impl::run_in_order(std::function<void()> task) {
  if (waiting != nullptr) return waiting->push_back(std::move(task));
  std::deque<std::function<void()>> tasks = {std::move(task)};
  waiting = &tasks;
  const absl::Cleanup reset = [] { waiting = nullptr; };
  for (; !tasks.empty(); tasks.pop_front()) tasks.front()();
}

}  // namespace roamtree

// Runs functions at given times in an engine's turn, for work that is made of many calls.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "base/clock.h"

namespace roamtree::client {

// Longer timeouts are cut to this, so that no deadline overflows.
inline constexpr Duration kLongestTimeout = 24h * 365;

class Timers {
 public:
  explicit Timers(const Clock& clock) : clock_(clock) {}

  Instant now() const { return clock_.now(); }
  // There is no way to take it back, so `work` must check that its owner is still there.
  void at(Instant due, std::function<void()> work) { due_.emplace(due, std::move(work)); }

  // For the engine.
  void run_due(Instant now) {
    while (next_due() <= now) due_.extract(due_.begin()).mapped()();
  }
  Instant next_due() const { return due_.empty() ? kNever : due_.begin()->first; }

 private:
  const Clock& clock_;
  std::multimap<Instant, std::function<void()>> due_;
};

}  // namespace roamtree::client

// Runs the user's callbacks, and their destructors, for the engine.
#pragma once

#include <functional>

#include "net/fork_gate.h"

namespace roamtree::client {

class CallbackGuard {
 public:
  // The engine cannot be left in the middle of a turn. So if a callback throws, `on_throw` is
  // called from the handler, and the turn goes on. If it is empty, nothing is caught.
  explicit CallbackGuard(std::function<void()> on_throw) : on_throw_(std::move(on_throw)) {}

  void run(const auto& users_code) const {
    const net::Idle idle;
    if (!on_throw_) return users_code();
    try {
      users_code();
    } catch (...) {
      on_throw_();
    }
  }

 private:
  const std::function<void()> on_throw_;
};

}  // namespace roamtree::client

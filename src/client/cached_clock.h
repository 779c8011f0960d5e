// A clock whose readings can be shared by a short batch of work, since a reading costs as much as a
// small allocation. To its users, a shared reading is as if the process had been paused just after
// a fresh one, which may happen at any time.
#pragma once

#include <optional>

#include "base/clock.h"

namespace roamtree::client {

class CachedClock final : public Clock {
 public:
  explicit CachedClock(const Clock& source) : source_(source) {}

  Instant now() const override {
    if (!is_caching_) return source_.now();
    return now_ ? *now_ : now_.emplace(source_.now());
  }

  WallTime wall() const override {
    if (!is_caching_) return source_.wall();
    return wall_ ? *wall_ : wall_.emplace(source_.wall());
  }

  // Each clock's next reading is repeated, until either of these is called.
  void begin_batch() {
    is_caching_ = true;
    now_.reset();
    wall_.reset();
  }
  void end_batch() { is_caching_ = false; }

 private:
  const Clock& source_;
  bool is_caching_ = false;
  mutable std::optional<Instant> now_;
  mutable std::optional<WallTime> wall_;
};

}  // namespace roamtree::client

// An exponentially weighted rate: how often something has happened lately.
#pragma once

#include <chrono>
#include <cmath>

#include "base/clock.h"

namespace roamtree {

// Each event's weight decays exponentially, so a change shows within a few times kMemory.
template <int kMemoryMs>
class DecayingRate {
 public:
  static constexpr std::chrono::duration<float> kMemory = std::chrono::milliseconds(kMemoryMs);

  void add(Instant now, float events = 1) {
    weight_ = recent(now) + events;
    updated_ = now;
  }
  // About the number of events in the last kMemory.
  float recent(Instant now) const {
    return now == updated_ ? weight_ : weight_ * std::exp((updated_ - now) / kMemory);
  }
  float per_second(Instant now) const { return recent(now) / kMemory.count(); }
  Instant latest() const { return updated_; }

 private:
  float weight_ = 0;
  Instant updated_{};
};

using Rate = DecayingRate<250>;

}  // namespace roamtree

// Gives each write that pins hold up its turn (pin_gate.h).
//
// A write goes on only at a moment when none of its keys is pinned, and a stream of other attempts
// could put that off for ever. So a write that waits *reserves* all the keys that it needs in this
// group, and no attempt that began later may pin one of those. Such an attempt waits if it holds no
// pins, and otherwise gives way. Nobody waits for a later write's reservation, and no holder of
// pins waits for any, so reservations add no cycle.
//
// Only the earliest few of the waiting writes have reservations, and each comes to be among those.
// One that waits for an old pin has none, or a group that is down would stop all that write's keys.
//
// Reservations are only in the home's memory. They decide when a write runs, and never its result.
#pragma once

#include <vector>

#include "base/clock.h"
#include "base/key_ranges.h"
#include "group/intents.h"

namespace roamtree::home {

class Reservations {
 public:
  struct Keys {
    // These may have no exclusive pin.
    KeyRanges all;
    // These may have no shared pin either.
    KeyRanges written;
  };
  // A write's name is the same in all its attempts. `began_ms` is as in pb::Attempt.
  struct Waiter {
    uint64_t name = 0;
    uint64_t began_ms = 0;
  };

  bool empty() const { return reservations_.empty(); }
  // Call this in each turn in which the write is held up by pins.
  void reserve(const Waiter& waiter, absl::FunctionRef<Keys()> keys, const group::Intents& intents,
               Instant now);
  // Call this instead while it waits for something else.
  void renew(uint64_t name);
  void release(uint64_t name);
  // Whether an earlier write has reserved the key against a pin of this kind.
  bool keeps_out(const Waiter& pinner, std::string_view key, group::Access access) const;
  // Drops those whose writes no longer wait, and returns whether there were any.
  bool turn(const group::Intents& intents, Instant now);

 private:
  struct Reservation {
    Waiter waiter;
    Keys keys;
    Instant made_at;
    // It lasts until then, even if it is not renewed.
    Instant kept_until{};
    bool is_renewed = true;
  };

  Reservation* find(uint64_t name);
  bool meets_old_pin(const Keys& keys, const group::Intents& intents) const;

  std::vector<Reservation> reservations_;
  // The count of pins' arrivals at the last sample, and at the one before. A pin is old if it had
  // arrived by the earlier.
  uint64_t sampled_arrivals_ = 0;
  uint64_t old_arrivals_ = 0;
  Instant next_sample_{};
};

}  // namespace roamtree::home

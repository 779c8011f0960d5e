// The queues in which writes wait for pinned keys (pin_gate.h).
//
// A write goes on only at a moment when none of its keys is pinned, and a stream of other attempts
// could put that off for ever. So a write that waits *reserves* the first key that is kept from it,
// and all its earlier keys in this group. No attempt that began later may pin one of those. It
// reserves no later key, so a wait for a reservation keeps to the order of the keys.
//
// Only the earliest few of the waiting writes have reservations, and each comes to be among those.
// One that waits for an old pin reserves only that key, or a group that is down would stop the
// rest.
//
// Reservations are only in the home's memory. They decide when a write runs, and never its result.
#pragma once

#include <optional>
#include <string>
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
    // What it will do with its keys.
    enum class Kind { kWrite, kPin, kKeep };

    uint64_t name = 0;
    uint64_t began_ms = 0;
    Kind kind = Kind::kWrite;
    // Whether its reservation lasts while it is refused and comes again.
    bool may_return = true;
  };

  bool empty() const { return reservations_.empty(); }
  // Call this in each turn in which the write is held up. `stopped_at` is the first key that is
  // kept from it.
  void reserve(const Waiter& waiter, std::string_view stopped_at, absl::FunctionRef<Keys()> keys,
               const group::Intents& intents, Instant now);
  // Call this instead while it waits for something else.
  void renew(uint64_t name);
  void release(uint64_t name);
  // Whether an earlier write has reserved the key against a pin of this kind.
  bool keeps_out(const Waiter& pinner, std::string_view key, group::Access access) const;
  // The first of these keys that an earlier attempt waits to pin.
  std::optional<std::string> first_to_be_pinned(const Waiter& keeper, const KeyRange& keys) const;
  // Drops those whose writes no longer wait, and returns whether there were any.
  bool turn(const group::Intents& intents, Instant now);

 private:
  struct Reservation {
    Waiter waiter;
    Keys wanted;
    // Only those of them in this range are reserved.
    KeyRange within;
    Instant made_at;
    // It lasts until then, even if it is not renewed.
    Instant kept_until{};
    bool is_renewed = true;
  };

  Reservation* find(uint64_t name);
  bool make_room_for(const Waiter& waiter);

  std::vector<Reservation> reservations_;
  // The count of pins' arrivals at the last sample, and at the one before. A pin is old if it had
  // arrived by the earlier.
  uint64_t sampled_arrivals_ = 0;
  uint64_t old_arrivals_ = 0;
  Instant next_sample_{};
};

}  // namespace roamtree::home

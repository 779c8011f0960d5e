// Who waits for a pin (group/intents.h), and who gives way.
//
// The group itself refuses any write that a pin blocks. The home looks first, so that such a write
// waits in a queue and not in the log. One that holds no pins can wait for anybody. An attempt that
// does hold some waits only for later attempts, and gives way to earlier ones, so no attempts wait
// for each other in a cycle. That is the wait-die rule of Rosenkrantz, Stearns and Lewis.
//
// A write that waits keeps later attempts from pinning its keys (reservations.h).
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <string_view>

#include "home/atomic/reservations.h"
#include "home/leadership.h"
#include "walk/steps.h"

namespace roamtree::home {

class PinGate {
 public:
  // In the order of their strength.
  enum class Passage { kGo, kWait, kGiveWay };

  explicit PinGate(const Leadership& leadership) : leadership_(leadership) {}

  // Whether `admit` could say anything but kGo.
  bool is_in_use() const {
    return leadership_.group().intents().has_pins() || !contended_.empty() ||
           !reservations_.empty();
  }
  // The same for a write to just this key.
  bool may_hold_up(std::string_view key) const {
    return leadership_.group().intents().blocks(key, group::Access::kWrite) ||
           contended_.contains(key);
  }
  // The write's name and age. `attempt` is null unless it has one.
  Reservations::Waiter identify(const pb::Continuation& write, const pb::Attempt* attempt) const;
  // Looks at the write's keys in this group. `holder` is its attempt, if that may hold pins.
  // `makes_pins` is for a PREPARE whose keys that attempt has not pinned yet.
  Passage admit(const pb::Continuation& write, const Reservations::Waiter& waiter,
                const pb::Attempt* holder, Instant now, bool makes_pins = false);
  // Call this when a write that was admitted has been logged, or otherwise no longer waits.
  void release(const Reservations::Waiter& waiter) { reservations_.release(waiter.name); }
  // Call this when a PREPARE has been logged.
  void note_logged(const pb::Continuation& prepare, replica::LogIndex index);
  // Call this after the waiting writes have been tried. True if they should be tried again at once.
  bool turn(Instant now);

 private:
  // A key on which some write has lately had to wait.
  struct Contended {
    Instant forget_at;
    // The latest entry that would give it an exclusive pin. Until that has been applied the others
    // keep their places in the queue, since they could only be logged in vain.
    replica::LogIndex pinned_at{};
  };

  Passage pass_pins(const pb::Continuation& write, bool makes_pins, const pb::Attempt* holder,
                    Instant now);
  Passage pass_claim(const pb::Continuation& claim, const pb::Attempt* holder) const;
  bool is_kept_out(const pb::Continuation& prepare, const Reservations::Waiter& waiter) const;
  Reservations::Keys keys_of(const pb::Continuation& write) const;
  Passage admit_step(const walk::StepView& step, bool makes_pin, const pb::Attempt* holder,
                     Instant now);
  bool has_expired_row(std::string_view key) const;

  const Leadership& leadership_;
  absl::btree_map<std::string, Contended, std::less<>> contended_;
  Reservations reservations_;
  Instant next_sweep_{};
};

// Whether a read of [low, high) must wait for an intent that would change one of those keys, since
// its write may have been acknowledged. It waits only for those that were there when it first had
// to, or it might wait for ever. A later one commits after the read began, and so may come after
// it.
bool awaits_intents(pb::Continuation& read, std::string_view low, std::string_view high,
                    const group::Intents& intents);

}  // namespace roamtree::home

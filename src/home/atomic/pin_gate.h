// Who waits for a pin (group/intents.h), and why no writes wait for each other in a cycle.
//
// The group itself refuses any write that a pin blocks. The home looks first, so that such a write
// waits in a queue (reservations.h) and not in the log. A PREPARE says how it waits:
//
//  - NEVER. It is told which of its keys are busy, and pins none.
//  - IN_ORDER. Its attempt has only earlier keys, or revocable pins.
//  - FOR_LATER_ATTEMPTS, below the feature level kJointAttempts. If its attempt has other pins, it
//    gives way to earlier attempts. That is the wait-die rule of Rosenkrantz, Stearns and Lewis.
//
// Any other write waits for anybody. So every wait is for a later key than the waiter has, unless
// what it has is revocable. A write that has something, and waits for a revocable pin, has that
// pin's attempt asked to give it up, which it does if it is waiting too (coordinator.h).
//
// A joint attempt (joint_attempts.h) *keeps* the keys that it needs in its own group. That keeps
// out pins and nothing else, and is only in memory.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "home/atomic/reservations.h"
#include "home/leadership.h"
#include "walk/steps.h"

namespace roamtree::home {

class PinGate {
 public:
  // In the order of their strength.
  enum class Passage { kGo, kWait, kGiveWay };
  // What is known of a write beside its keys.
  struct Asker {
    // Null unless it has an attempt that may have pins.
    const pb::Attempt* holder = nullptr;
    pb::Prepare::Waiting waiting = pb::Prepare::IN_ORDER;
    // It is a PREPARE whose keys its attempt has not pinned yet.
    bool makes_pins = false;
  };

  explicit PinGate(const Leadership& leadership) : leadership_(leadership) {}

  // Whether `admit` could say anything but kGo.
  bool is_in_use() const {
    return leadership_.group().intents().has_pins() || !contended_.empty() ||
           !reservations_.empty() || !kept_.empty();
  }
  // The same for a write to just this key.
  bool may_hold_up(std::string_view key) const {
    return leadership_.group().intents().blocks(key, group::Access::kWrite) || is_contended(key);
  }
  bool is_contended(std::string_view key) const { return contended_.contains(key); }
  // When the write's call began, as in pb::Attempt.
  uint64_t began_ms(const pb::Continuation& write) const;
  // The write's name and age. `began_ms` is zero unless it has an attempt.
  Reservations::Waiter identify(const pb::Continuation& write, uint64_t began_ms = 0) const;
  static Reservations::Waiter identify(const pb::Continuation& write, const pb::Prepare& prepare);
  // Looks at the write's keys in this group. If it must wait, this notes in it for which.
  Passage admit(pb::Continuation& write, const Reservations::Waiter& waiter, const Asker& asker,
                Instant now);
  // The steps whose keys the last `admit` found busy.
  const std::vector<uint32_t>& busy_steps() const { return busy_steps_; }
  // Call this when a write that was admitted has been logged, or otherwise no longer waits.
  void release(const Reservations::Waiter& waiter) { reservations_.release(waiter.name); }
  // Call these when such a write has been logged.
  void note_prepare(const pb::Continuation& write, bool fetches, replica::LogIndex index,
                    Instant now);
  void note_resolution(const pb::Resolution& resolution, replica::LogIndex index);

  // Keeps these keys for a joint attempt. If it must wait, this returns for which of them.
  std::optional<std::string> keep(const pb::Attempt& joint, const KeyRange& keys, Instant now);
  void let_go(const pb::Attempt& joint);

  // One pin of each revocable intent that is in the way.
  bool awaits_revocable_pins() const { return !awaited_.empty(); }
  std::map<uint64_t, pb::Pin> take_awaited_pins() { return std::exchange(awaited_, {}); }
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
  // What stands in a write's way.
  struct Obstacles {
    void add(std::string_view key, Passage its_passage);

    Passage passage = Passage::kGo;
    std::string first_key;
  };

  void pass_claim(const pb::Continuation& claim, const Asker& asker, Obstacles& obstacles) const;
  void pass_load(const pb::Continuation& load, Obstacles& obstacles) const;
  Passage pass_step(const walk::StepView& step, const Reservations::Waiter& waiter,
                    const Asker& asker, Instant now);
  static Passage pass_pin(const pb::Pin& pin, const Asker& asker);
  void note_awaited(std::string_view key);
  void note_contended(std::string_view key, Instant now);
  Reservations::Keys keys_of(const pb::Continuation& write) const;
  bool is_ending(const pb::Pin& pin) const;
  bool is_kept(std::string_view key) const;
  bool has_expired_row(std::string_view key) const;

  const Leadership& leadership_;
  absl::btree_map<std::string, Contended, std::less<>> contended_;
  Reservations reservations_;
  // By the ID of the joint attempt.
  std::multimap<uint64_t, KeyRange> kept_;
  bool has_let_go_ = false;
  // The intents whose resolutions are in the log. A PREPARE may follow at once, which spares a
  // contended key one commit in three.
  std::deque<std::pair<replica::LogIndex, uint64_t>> ending_;
  std::map<uint64_t, pb::Pin> awaited_;
  std::vector<uint32_t> busy_steps_;
  Instant next_sweep_{};
};

// Whether a read of [low, high) must wait for an intent that would change one of those keys, since
// its write may have been acknowledged. It waits only for those that were there when it first had
// to, or it might wait for ever. A later one commits after the read began, and so may come after
// it.
bool awaits_intents(pb::Continuation& read, std::string_view low, std::string_view high,
                    const group::Intents& intents);

}  // namespace roamtree::home

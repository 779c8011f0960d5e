// How many writes share one turn at a contended key of another group (coordinator.h).
//
// A pin lasts for two commits, so a key that each write pinned for itself would serve a few hundred
// a second. Instead an attempt first gets its other intents, and then becomes a *member* of a
// *joint attempt*, which has an ID and a deciding key of its own:
//
//   1. It takes its members' contended keys in the order of the keys, waiting for each in a queue.
//      It *fetches* a key of another group: that group pins it, and returns its row. It *keeps* a
//      key of its own group (pin_gate.h). More members join while it waits.
//   2. In one turn, the home logs a commit record with the fetched rows, and then each member's own
//      decision. Applying one runs its steps on those rows as on the group's own. If all its steps
//      pass, its changes to those rows are added to the record.
//   3. Once they have all been applied, the record is resolved like any other. The resolution
//      carries every change, so that a watcher sees each.
//
// Invariants, beside those of coordinator.h:
//
//   - Only the home that logged the record adds to it, and nothing else comes between in the log.
//     So whoever finds the record later finds it complete, even if only some members committed.
//   - Each member meets its own retry record, and has its own outcome.
//   - It never waits for a member. One that cannot be decided now is left for the next.
//   - A home waits for a key in at most one joint attempt at a time, so it takes few turns.
//
// tools/model/contention.h has a model, and journal/contended-purchases.md the other designs.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "home/atomic/attempt.h"
#include "home/atomic/collaborators.h"

namespace roamtree::home {

// What is wanted of a key.
struct Want {
  // Each allows more than the last. Full disks refuse only the last.
  enum class Need { kRead, kChange, kStore };

  Need need = Need::kRead;
  // In the deciding group, the keys up to this one are wanted too.
  std::string high;
};
using Wants = std::map<std::string, Want, std::less<>>;

struct JointAttempt {
  enum class State { kTakingKeys, kReady, kLogged };

  pb::Attempt name;
  State state = State::kTakingKeys;
  // Some may have left.
  std::vector<uint64_t> members;
  size_t member_count = 0;
  size_t change_bytes = 0;
  Wants wants;
  // It has the wanted keys below this one, or has asked for them.
  std::string next_key;
  bool is_asking = false;
  bool asks_for_one_key = false;
  // The key that it waits for, and since when.
  std::string awaited_key;
  Instant waits_since;
  // A key for which it has waited through many other groups' turns, or "".
  std::string crowded_key;

  // What it has fetched.
  pb::JointDecision decision;
  std::vector<Intent> intents;
  Instant holds_end_at = kNever;
  uint64_t barred_through_ms = 0;
  // As in Attempt.
  MarkGate::Ticket ticket;
  Instant give_up_at = kNever;
  replica::LogIndex logged_through{};
};

class JointAttempts {
 public:
  // Ends a member's attempt, for which it must call `remove`. The reply says why.
  using Refuse = std::function<void(uint64_t member, const pb::Reply& reply)>;

  JointAttempts(const Collaborators& home, Refuse refuse)
      : home_(home), refuse_(std::move(refuse)) {}

  // A key of another group counts as contended for a while after it was busy, or was shared.
  void note_contended(std::string_view key);
  // One such key of the write, or "".
  std::string_view contended_key_of(const pb::Continuation& write) const;
  // One of the write's keys for which a joint attempt has just waited in vain, or "".
  std::string_view stalled_key_of(const pb::Continuation& write) const;
  // Adds to the attempt's fetched keys those of its keys, or of the part's, that are contended.
  // False if some of those cannot be fetched.
  bool choose_fetched_keys(Attempt& attempt) const;
  bool add_fetched_keys(Attempt& attempt, const Part& part) const;

  // The attempt must have fetched keys, and all its other intents. It may be a member already.
  void add(const Attempt& attempt);
  void remove(uint64_t member);
  bool has_member(uint64_t attempt) const { return members_.contains(attempt); }
  std::string_view awaited_key_of(const Attempt& member) const;
  bool is_open(uint64_t joint) const { return joints_.contains(joint); }
  bool empty() const { return joints_.empty() && members_.empty(); }

  // Returns those that have all their keys. Each must be given to `end`, or be logged in one turn
  // between `log_record` and `finish_logging`, or wait for the next call.
  std::vector<JointAttempt*> take_keys(Instant now);
  std::vector<uint64_t> members_of(const JointAttempt& joint) const;
  bool log_record(JointAttempt& joint);
  // With these two, the members that have not been removed wait for another joint attempt.
  void finish_logging(JointAttempt& joint);
  void end(JointAttempt& joint);
  // When `take_keys` should next be called.
  Instant next_due(Instant now) const;

 private:
  struct Member {
    Wants wants;
    std::string deciding_key;
    size_t change_bytes = 0;
    // Zero while it is in the line.
    uint64_t joint = 0;
  };

  bool add_fetched_keys(Attempt& attempt, std::string_view steps) const;
  bool place(uint64_t id, Member& member);
  static bool fits(const Member& member, const JointAttempt& joint);
  JointAttempt* open(const Member& first);
  void advance(JointAttempt& joint, Instant now);
  void fetch(JointAttempt& joint, Wants::const_iterator first);
  void take_answer(uint64_t id, const std::string& steps, Instant asked_at, const pb::Reply& reply);
  void take_rows(JointAttempt& joint, const std::string& steps, Instant asked_at,
                 const pb::Reply& reply, pb::PartResult& result);
  void give_up_on(JointAttempt& joint, const std::string& key, const pb::Reply& reply);
  void return_members(JointAttempt& joint);
  void forget_old_keys(Instant now);

  const Collaborators& home_;
  const Refuse refuse_;

  // Each with the time at which it is forgotten.
  std::map<std::string, Instant, std::less<>> contended_;
  std::map<std::string, Instant, std::less<>> stalled_;
  Instant next_sweep_{};
  std::map<uint64_t, JointAttempt> joints_;
  absl::flat_hash_map<uint64_t, Member> members_;
  // The members that have no joint attempt, the oldest first. The first `passed_over_` fit none.
  std::vector<uint64_t> line_;
  size_t passed_over_ = 0;
  Instant line_rests_until_{};
};

}  // namespace roamtree::home

// Whether the decision of an attempt that has all its intents may be logged now (coordinator.h).
#pragma once

#include "home/atomic/attempt.h"
#include "home/atomic/collaborators.h"
#include "home/atomic/joint_attempts.h"

namespace roamtree::home {

class Decider {
 public:
  enum class Verdict {
    kLog,
    // For a majority to tell the time, which takes one round trip.
    kAwaitTime,
    // For a pin on one of its own keys.
    kAwaitPin,
    kWait,
    // It must go the second way of part_holds.h.
    kPinOwnKeys,
    // A member cannot share the fetched rows: a restore may have barred its date there.
    kGoAlone,
    // One member must change a fetched row by itself, after which the others can share it again.
    kOneGoesAlone,
    kGiveWay,
  };

  explicit Decider(const Collaborators& home) : home_(home) {}

  // Whether the home may log decisions whose intents it had when it took the ticket.
  bool may_decide(MarkGate::Ticket ticket, Instant now) const;
  // Null if the key has been in another group since its branch had that epoch.
  const group::OwnedBranch* branch_since(uint64_t epoch, std::string_view key) const;
  // For a first run. `joint` is null unless the attempt is a member of it.
  Verdict judge(Attempt& attempt, const JointAttempt* joint, Instant now) const;
  // The present, by this clock or by the members' if it has been paused. Empty until a majority has
  // spoken since the attempt's stage ended.
  std::optional<Instant> confirmed_now(Attempt& attempt) const;
  std::vector<PartView> views_of(const Attempt& attempt, Instant now) const;

 private:
  Verdict judge_fetched_rows(const Attempt& attempt, const JointAttempt& joint) const;
  Verdict judge_holds(Attempt& attempt, const JointAttempt* joint, Instant now) const;

  const Collaborators& home_;
};

}  // namespace roamtree::home

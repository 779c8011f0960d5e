// Orders a home's writes against the ends of the holds that they rest on.
// part_holds.h has the invariant.
#pragma once

#include <deque>

#include "home/expirer.h"
#include "home/logged_writes.h"

namespace roamtree::home {

class HoldEnds {
 public:
  enum class Doubt {
    kNone,
    // A hold of the steps may have ended, but the group's time, by which they are judged, lags.
    kPassing,
    // The write has waited for that, and meanwhile another of its holds has come into doubt.
    kRecurring,
  };

  HoldEnds(const Leadership& leadership, Expirer& expirer)
      : leadership_(leadership), expirer_(expirer) {}

  // Looks at the write's keys in this group, and notes in it when it first had to wait.
  Doubt doubt_about(pb::Continuation& write);
  // Whether the steps would have to be judged by an earlier time, if they were logged now.
  bool awaits_time(const pb::Continuation& prepare, uint64_t as_of_ms);

  // No later than the first end of a hold in this group that the write would rest on, if it were
  // logged now, behind the others. That includes the holds that those will make. Or kNoExpiry.
  uint64_t first_end_under(const pb::Continuation& write, const LoggedWrites& others) const;
  // Call this when a write has been logged that takes effect by being applied, with that end. Its
  // holds in other groups stand until `parts_stand_until`.
  void note_logged(const LoggedWrites::Entry& write, uint64_t end_ms,
                   Instant parts_stand_until = kNever);
  // A read that arrives at or after this instant must wait until the instant has moved beyond that.
  // It could otherwise miss a write that took effect before a hold's end, or one ahead of that.
  Instant reads_wait_from() const { return ends_.empty() ? kNever : ends_.front().at; }
  void forget_applied();

 private:
  struct End {
    replica::LogIndex index;
    Instant at;
  };

  const Leadership& leadership_;
  Expirer& expirer_;

  // Both members rise, since a write is applied no later than those that follow it.
  std::deque<End> ends_;
};

}  // namespace roamtree::home

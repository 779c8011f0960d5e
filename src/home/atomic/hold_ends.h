// Orders a home's writes against the ends of the holds that they rest on.
// part_holds.h has the invariant.
#pragma once

#include <deque>
#include <vector>

#include "home/atomic/half_ended.h"
#include "home/logged_writes.h"
#include "home/time/expirer.h"

namespace roamtree::home {

class HoldEnds {
 public:
  enum class Doubt {
    kNone,
    // A hold of the steps may have ended, but the group's time, by which they are judged, lags.
    kPassing,
    // The write has waited for that, and meanwhile another of its holds has come into doubt. Or it
    // would see holds half ended. Either way, its steps must be run under pins.
    kRecurring,
  };

  HoldEnds(Leadership& leadership, Expirer& expirer) : leadership_(leadership), expirer_(expirer) {}

  // Looks at the write's keys in this group, beside what its other `parts` have met. Notes in it
  // when it first had to wait.
  Doubt doubt_about(pb::Continuation& write, std::vector<PartView> parts = {});
  // Whether the steps would have to be judged by an earlier time, if they were logged now.
  bool awaits_time(const pb::Continuation& prepare, uint64_t as_of_ms);

  // No later than the first end of a hold in this group that the write would rest on, if it were
  // logged now, behind the others. That includes the holds that those will make. Or kNoExpiry.
  uint64_t first_end_under(const pb::Continuation& write, const LoggedWrites& others) const;
  // The same for a write to one key.
  static uint64_t first_end_under(const group::LoggedWrite& write, const LoggedWrites& others);
  // Whether a write that would rest on that end must wait. A call that came after the end may have
  // overtaken it, if that call did not have a majority tell the time. So near an end the home asks
  // for the time once, and from then on has every call do so.
  bool may_be_overtaken(const pb::Continuation& write, uint64_t end_ms, Instant now);
  bool must_confirm_all_calls() const { return confirms_until_.has_value(); }
  // Call this when a write has been logged that takes effect by being applied, with that end. Its
  // holds in other groups stand until `parts_stand_until`.
  void note_logged(const LoggedWrites::Entry& write, uint64_t end_ms,
                   Instant parts_stand_until = kNever);
  // A read that arrives at or after this instant must wait until the instant has moved beyond that.
  // It could otherwise miss a write that took effect before a hold's end, or one ahead of that.
  Instant reads_wait_from() const { return ends_.empty() ? kNever : ends_.front().at; }
  // Call these before and after the waiting writes have been tried.
  void begin_turn();
  Instant end_turn(Instant now);

 private:
  struct End {
    replica::LogIndex index;
    Instant at;
  };

  bool has_been_told_time() const {
    return asked_time_ && leadership_.confirmed_reads() >= *asked_time_;
  }
  Doubt doubt_about_time(pb::Continuation& write);
  std::optional<pb::HoldsMet> met_here(const pb::Continuation& write,
                                       std::span<const PartView> parts) const;

  Leadership& leadership_;
  Expirer& expirer_;

  // Both members rise, since a write is applied no later than those that follow it.
  std::deque<End> ends_;
  std::optional<Instant> confirms_until_;
  // Taken when that was set, and kept until it has been confirmed.
  std::optional<raft::ReadTicket> asked_time_;
};

}  // namespace roamtree::home

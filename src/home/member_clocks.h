// What a home knows of the wall clocks of its group's members, its own among them.
//
// Every packet between servers carries the sender's clock, and so the reading is as old as the
// packet. The home cannot tell how old that is: the packet may have been sent again after a loss,
// or have waited while the home was paused. So there are two answers to "what time is it?".
//
//   earliest_ms  A majority of the clocks have reached this. Anything that cannot be undone goes by
//                it, so one fast clock ends no hold and purges no retry record.
//   latest_ms    If all clocks are right, it is no later than this. The home shows no hold that
//                has ended by this time, so a stale reading cannot show a hold after its end.
//
// A hold is a row with a time to live. While its end lies between the two, operations on it wait.
//
// A reading may also be behind by any amount, if the home's machine was paused with its clocks. So
// a call that depends on the time waits until a majority has spoken since it arrived (home/home.h).
// If one clock is right among those, it has reached the start of the call. So the call may go on if
// no clock is ahead of the time that it would be judged by. Otherwise the time is *disputed*:
// either that clock is wrong, or the rest are stale. The call then waits for every member to speak.
//
// A member may be ignoring a jump ahead (control/guarded_clock.h). Nobody can tell whether that is
// a fault or a correction, and the group's time will leap if most members follow it. So a new hold
// counts from the later time. The clock of a member that has only just started is left out.
//
// See group/group_time.h for the whole story of a group's time.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/clock.h"
#include "net/transport.h"
#include "replica/replica.h"

namespace roamtree::home {

class MemberClocks {
 public:
  MemberClocks(const Clock& clock, const net::Transport& transport, const replica::Replica& replica)
      : clock_(clock), transport_(transport), replica_(replica) {}

  // Makes the next use read the members' clocks again, unless that was done a moment ago. Only
  // these two change `earliest_ms`, so a command is stamped with the very time that it was judged
  // by.
  void refresh(Instant now) {
    if (reading_ && now >= reading_->stale_at) reading_.reset();
  }
  // The same, however lately it was done.
  void reread() { reading_.reset(); }

  // Zero if too few members have been heard lately.
  uint64_t earliest_ms() const { return reading().earliest_ms; }
  // The home's own clock, unless a round trip has proved that to be more than `tolerance` ahead of
  // another member's. It is then corrected by as much. Never below `earliest_ms`, nor below a clock
  // that is too little ahead for a dispute.
  uint64_t latest_ms(Duration tolerance) const;
  // A best guess that one wrong clock cannot spoil, and that errs by being late.
  uint64_t median_ms() const { return median_of(Err::kLate); }
  // The same, had every member followed the jump ahead that it is ignoring. A time to live counts
  // from this, so that no row expires too soon.
  uint64_t hold_start_ms() const {
    return std::max(median_of(Err::kAfterJumps), reading().undisputed_ms);
  }
  bool are_disputed() const { return reading().is_disputed; }
  // The latest ticket (raft/read_index.h) that all the members whose clocks count have answered.
  raft::ReadTicket answered_by_all() const;
  // False after a pause or a cut, until enough members have spoken that a write could commit. Also
  // false after a jump of this server's clock, until the others have said whether theirs jumped.
  bool are_fresh() const;

 private:
  enum class Err { kEarly, kLate, kAfterJumps };
  struct Reading {
    Instant stale_at;
    uint64_t earliest_ms = 0;
    // The most by which the home's clock is proved to be ahead of another member's.
    std::chrono::milliseconds lead{};
    bool is_disputed = false;
    // What another member's clock has reached, if that is ahead, but too little for a dispute.
    uint64_t undisputed_ms = 0;
  };

  const Reading& reading() const { return reading_ ? *reading_ : reading_.emplace(read()); }
  Reading read() const;
  uint64_t median_of(Err side) const;
  size_t majority() const { return replica_.members().size() / 2 + 1; }
  // The clocks of the members that have been heard lately, in ascending order.
  absl::InlinedVector<uint64_t, 4> read_clocks(Err side) const;

  const Clock& clock_;
  const net::Transport& transport_;
  const replica::Replica& replica_;

  mutable std::optional<Reading> reading_;
};

}  // namespace roamtree::home

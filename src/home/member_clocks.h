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
// A clock that follows a jump ahead tells of the times that it skipped (control/guarded_clock.h).
// So the majority's time can be worked out twice: as the clocks tell it, and less what each has
// skipped beyond the group's logged time. If those differ, the group's time is about to *leap*. No
// command is then stamped, and no hold dated, until the leap has been logged (leap_follower.h).
// That depends on nothing that a home remembers, so a new home finds the same leap.
//
// A clock that is alone in being ahead moves nothing, and the group's time passes through what it
// skipped. Much later, a second such clock may return from a partition, start, or join the group.
// So the group logs each member's *lead* over the majority's time, and that counts as skipped too.
//
// Below the feature level kShiftedHolds a group cannot log a leap. A hold that is dated while its
// members ignore a jump ahead would then end early if they follow the jump, and late if it counted
// from the later time and they do not. So no hold is taken until the jump is over or followed.
//
// The clock of a member that has only just started is left out.
//
// See group/group_time.h for the whole story of a group's time.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "group/group.h"
#include "net/transport.h"
#include "replica/replica.h"

namespace roamtree::home {

class MemberClocks {
 public:
  MemberClocks(const Clock& clock, const net::Transport& transport, const replica::Replica& replica,
               const group::Group& group)
      : clock_(clock), transport_(transport), replica_(replica), group_(group) {}

  // Makes the next use read the members' clocks again, unless that was done a moment ago. Only
  // these two change `earliest_ms`, so a command is stamped with the very time that it was judged
  // by.
  void refresh(Instant now) {
    if (reading_ && (now >= reading_->stale_at || is_from_before_a_reset())) reading_.reset();
  }
  // The same, however lately it was done.
  void reread() { reading_.reset(); }

  // Zero if too few members have been heard lately, or a leap must be logged first.
  uint64_t earliest_ms() const { return is_from_before_a_reset() ? 0 : reading().earliest_ms; }
  // The home's own clock, unless a round trip has proved that to be more than `tolerance` ahead of
  // another member's. It is then corrected by as much. Never below `earliest_ms`, nor below a clock
  // that is too little ahead for a dispute.
  uint64_t latest_ms(Duration tolerance) const;
  // While only two clocks are heard, either may be the right one. This is the later, if it is ahead
  // by no more than `most`, and otherwise zero.
  uint64_t unsettled_ms(Duration most) const;
  // A best guess that one wrong clock cannot spoil, and that errs by being late.
  uint64_t median_ms() const { return median_of(Err::kLate); }
  // The same, from the members that answer this home. A time to live counts
  // from this, so that no row expires too soon.
  uint64_t hold_start_ms() const {
    return std::max(median_of(Err::kLateIfAnswering), reading().undisputed_ms) + reading().lag_ms;
  }
  // The time that the ends of holds count from, unless they are being shifted. It is the majority's
  // time, less any leap that has yet to be logged. Zero if too few members have been heard lately.
  // Of two clocks that differ, either may be right, so both are told.
  template <typename ReplyOrUpdate>
  void tell_rows_time(ReplyOrUpdate& message) const {
    const auto [earlier_ms, time_ms] = rows_times_ms();
    message.set_rows_time_ms(time_ms);
    message.set_earlier_rows_time_ms(earlier_ms);
  }
  // Whether the majority's time may leap beyond `time_ms` with no shift of the group's holds.
  bool may_leap_unlogged_beyond(uint64_t time_ms) const;
  bool are_disputed() const { return reading().is_disputed; }
  // The latest ticket (raft/read_index.h) that all the members whose clocks count have answered.
  raft::ReadTicket answered_by_all() const;
  // False after a pause or a cut, until enough members have spoken that a write could commit. Also
  // false while there is a leap.
  bool are_fresh() const;
  // The leap that the group's time must make to reach the members' clocks, if any.
  std::optional<Leap> leap() const;
  // Whether any member is ignoring a jump back.
  bool may_go_back() const;
  // Whether any is ignoring a jump ahead, at a feature level that cannot log a leap.
  bool may_leap_unlogged() const {
    return group_.level() < kShiftedHolds && furthest_after_jump_ms() != 0;
  }
  // Whether the group's time could now pass a leap of some member's clock, and has not yet.
  bool have_passed_a_leap() const;
  // The leads that the group should log, if round trips prove the logged ones wrong. Valid only
  // while there is no leap. With `only_leaps`, a lead changes only by what its clock says it leapt.
  std::optional<pb::ClockLeads> changed_leads(bool only_leaps) const;

 private:
  enum class Err { kEarly, kEarlyWithoutLeaps, kLate, kLateIfAnswering, kLatest };
  struct Reading {
    Instant stale_at;
    // The group's time.
    uint64_t logged_ms = 0;
    uint64_t earliest_ms = 0;
    // The most by which the home's clock is proved to be ahead of another member's.
    std::chrono::milliseconds lead{};
    bool is_disputed = false;
    // What another member's clock has reached, if that is ahead, but too little for a dispute.
    uint64_t undisputed_ms = 0;
    // Zero unless exactly two clocks are heard.
    uint64_t later_of_two_ms = 0;
    // The most that the median clock has lost by being taken from others (ClockDoubts).
    uint64_t lag_ms = 0;
  };

  const Reading& reading() const { return reading_ ? *reading_ : reading_.emplace(read()); }
  Reading read() const;
  std::pair<uint64_t, uint64_t> rows_times_ms() const;
  bool is_from_before_a_reset() const { return group_.time().now_ms() < reading().logged_ms; }
  uint64_t median_of(Err side) const;
  uint64_t reached_by_majority_ms(Err side) const;
  // A member's leaps, but for those that are only presumed and begin before the group's logged
  // time. Its clock had passed that before it rebooted, so only the other clock can have leapt.
  std::vector<Leap> leaps_of(PeerId member) const;
  // The earliest end of a member's leap beyond the group's logged time.
  std::optional<uint64_t> next_leap_end_ms() const;
  const pb::ClockLeads::Lead& logged_lead(PeerId member) const;
  // The length of the leaps that a member's clock has made since its lead was measured.
  uint64_t leapt_ms(PeerId member) const;
  // How much of `told_ms`, which a member's clock says, is no time that has passed for the group.
  uint64_t skipped_ms(PeerId member, uint64_t told_ms) const;
  // The latest that any member's clock would say if it followed the jump ahead that it is ignoring.
  // Zero if none is ignoring one.
  uint64_t furthest_after_jump_ms() const;
  size_t majority() const { return replica_.members().size() / 2 + 1; }
  // Empty unless the member has been heard lately, and its clock counts.
  std::optional<uint64_t> read_clock(PeerId member, Err side) const;
  // All those, in ascending order.
  absl::InlinedVector<uint64_t, 4> read_clocks(Err side) const;

  const Clock& clock_;
  const net::Transport& transport_;
  const replica::Replica& replica_;
  const group::Group& group_;

  mutable std::optional<Reading> reading_;
};

}  // namespace roamtree::home

// What time it is in a group, as far as its home can tell from the members' votes
// (home/time/votes.h). group/group_time.h tells the whole story.
//
// A vote is as old as the packet that brought it, and the home cannot tell how old that is. So
// there are three answers.
//
//   attested_ms  Most members have themselves said that their votes have reached this. Anything
//                that cannot be undone goes by it, so one fast clock, even the home's, ends no hold
//                and purges no retry record. It lags by up to a heartbeat, unless the home asks.
//   earliest_ms  The same, with each vote advanced by its age on the home's clock. It tells when to
//                ask, and how long holds have left.
//   latest_ms    No vote is known to be later. The home shows no hold that has ended by this time,
//                so a stale vote cannot show a hold after its end.
//
// While the end of a hold lies between the first and the last, operations on it wait.
//
// If the home's machine was paused with its clocks, all that it knows is behind by the pause. So a
// call that depends on the time first waits until a majority has spoken since it arrived
// (home/home.h). The latest vote is then no earlier than the group's time was when the call began.
#pragma once

#include <optional>

#include "base/clock.h"
#include "group/group.h"
#include "home/time/votes.h"
#include "net/answer_section.h"
#include "net/transport.h"
#include "replica/replica.h"

namespace roamtree::home {

class MemberClocks {
 public:
  // A member's vote is ignored after this much silence, which is many heartbeats.
  static constexpr Duration kVoteLife = 1s;

  MemberClocks(const Clock& clock, const net::Transport& transport, const replica::Replica& replica,
               const group::Group& group)
      : clock_(clock), transport_(transport), replica_(replica), group_(group) {}

  // Makes the next use read the members' clocks again, unless that was done a moment ago. Only
  // these two change `attested_ms`, so a command is stamped with the very time that it was judged
  // by.
  void refresh(Instant now) {
    if (reading_ && now >= reading_->stale_at) reading_.reset();
  }
  // The same, however lately it was done. Call this when an entry has changed the anchors.
  void reread() { reading_.reset(); }
  // While this is on, the home's own clock is read only once. That is as if the process had been
  // paused just afterwards, which is safe for calls that had all arrived before.
  void share_readings(bool on) {
    shares_readings_ = on;
    shared_own_ms_.reset();
  }

  // Both are zero unless most members have votes.
  uint64_t attested_ms() const { return reading().attested_ms; }
  uint64_t earliest_ms() const { return reading().earliest_ms; }
  // The end of time, unless most members have votes.
  uint64_t latest_ms() const { return reading().latest_ms + since_reading_ms(); }
  // The time that a hold counts from. Empty if none may be dated yet.
  std::optional<uint64_t> hold_start_ms() const;
  // The time that the ends of holds count from. Of two votes that differ, either may be right, so
  // both are told.
  net::HoldTimes times_of(uint64_t expiry_ms) const {
    if (earliest_ms() == 0) return {.expiry_ms = expiry_ms};
    const uint64_t time_ms = std::max(group_.time().now_ms(), earliest_ms());
    const bool tells_both = reading().latest_ms > time_ms + kLeastToldSpreadMs;
    return {.expiry_ms = expiry_ms,
            .rows_time_ms = tells_both ? reading().latest_ms : time_ms,
            .earlier_rows_time_ms = tells_both ? time_ms : 0};
  }
  template <typename ReplyOrUpdate>
  void tell_rows_time(ReplyOrUpdate& message) const {
    const net::HoldTimes times = times_of(tree::kNoExpiry);
    message.set_rows_time_ms(times.rows_time_ms);
    message.set_earlier_rows_time_ms(times.earlier_rows_time_ms);
  }

  // What the member's steady clock will say when its vote reaches `time_ms`, so that the member can
  // tell by itself whether an answer is still in time. Empty unless it has been anchored.
  std::optional<SteadyTime> steady_time_at(PeerId member, uint64_t time_ms) const;

  // The voters that have been heard lately, and in this term.
  HeardMembers heard() const;
  Votes votes_of(const HeardMembers& heard) const {
    return {replica_.latest_membership(), heard, timekeeping()};
  }
  // The anchors that this home goes by. Null until the group has logged some.
  const pb::Timekeeping* timekeeping() const {
    return group_.time().timekeeping_in(raw(replica_.term()));
  }

 private:
  static constexpr uint64_t kLeastToldSpreadMs = 250;

  struct Reading {
    Instant stale_at;
    // The home's steady clock.
    int64_t own_ms = 0;
    uint64_t attested_ms = 0;
    uint64_t earliest_ms = 0;
    uint64_t latest_ms = kLatestExpiryMs;
    std::optional<uint64_t> hold_start_ms;
  };

  const Reading& reading() const { return reading_ ? *reading_ : reading_.emplace(read()); }
  Reading read() const;
  std::optional<uint64_t> date_for_holds(const Votes& votes, Instant now) const;
  uint64_t since_reading_ms() const;

  const Clock& clock_;
  const net::Transport& transport_;
  const replica::Replica& replica_;
  const group::Group& group_;
  // An older vote may be from before a pause, after which the last home dated a hold.
  const Instant term_began_at_ = clock_.now();

  mutable std::optional<Reading> reading_;
  bool shares_readings_ = false;
  mutable std::optional<int64_t> shared_own_ms_;
};

}  // namespace roamtree::home

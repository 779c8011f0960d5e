// The one instant at which a write of several steps judges all the holds that it meets.
//
// A pin stops writes, but not time. A write *rests on* the holds that its steps have found
// standing, and the invariant is that it takes effect at an instant at which all of those stand,
// and all the others have ended. That is so in one of two ways:
//
//  1. Usually the write is logged before any of those holds may end. If it is still in the log when
//     one may have, the reads that then arrive wait until it has been applied (hold_ends.h).
//  2. If a hold may have ended first, another attempt could meet the next hold's end, and so on for
//     ever. So the attempt pins its keys in the deciding group too. No row that it names can then
//     change, so any instant until its decision will do. It chooses the present, and has every part
//     run its steps a second time, *as of* that instant. The new intents replace the old.
//
// Holds that were made together need not really end together: their groups' times are never quite
// the same, and a move lengthens only those that it takes. So there is a second invariant, which no
// clock enters into. *No hold that a write has found standing has the same given end
// (group/given_ends.h) as one that it has found gone.* Each part tells what it has met,
// and no decision to commit is logged until that has been compared (half_ended.h). If it fails, the
// write goes the second way, as of the first instant at which it will pass.
//
// The deciding home may be paused with its clock. So once an end is near, the attempt waits for a
// majority to tell the time, and so do all calls that arrive before it has been logged. The same
// goes for any write to several keys of one group, such as a `take` (hold_ends.h).
//
// Groups' times may differ. So a part tells its own time with its answer, and the deciding home
// restates the ends of its holds, and the start of its new ones.
#pragma once

#include <optional>
#include <span>

#include "home/leadership.h"
#include "proto/atomic.pb.h"

namespace roamtree::home {

// A home that is paused for longer is deposed (raft/settings.h). An end is *near* within this time.
inline constexpr Duration kLongestUnseenPause = 600ms;

// The first end after `after_ms` of any hold in this group that the write's steps rest on, or
// kNoExpiry. It may be too early if a leaf is not in memory.
uint64_t first_end_ms(const pb::Continuation& write, const Leadership& group, uint64_t after_ms);

// Adds to the answer to a PREPARE, which has just been applied, the group's time and the holds that
// its steps have met, if they have passed.
void tell_of_holds(const pb::Continuation& prepare, const std::optional<pb::HoldsMet>& met,
                   const Leadership& part, pb::Reply& answer);

// Until when a hold is sure to stand, if its group's time was at most `time_ms` at the instant
// `at`.
Instant stands_until(uint64_t end_ms, uint64_t time_ms, Instant at);

// What an answer has told of its group's time.
struct PartTime {
  Instant asked_at;
  // No earlier than the time was then. Zero if it did not say.
  uint64_t told_ms = 0;
  // What the time was if the latest vote is a stray one. Zero if the votes agree.
  uint64_t earlier_ms = 0;
};

// The time as of which a part runs its steps again, or zero for its own present. It is no earlier
// than that part's time is now, and is the same for all parts whose times may agree.
uint64_t common_time_ms(const PartTime& part, std::span<const PartTime> all, Instant now);

// Restates the times in a part's result in the time of the deciding group, and returns how far the
// part's is behind that. Nothing changes if the two agree as far as `round_trip` can show.
int64_t restate_times(const pb::Reply& answer, Duration round_trip, const Leadership& deciding,
                      pb::PartResult& result);

}  // namespace roamtree::home

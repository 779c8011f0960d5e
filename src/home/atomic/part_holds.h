// What a write of several steps must know of the holds that its parts meet in other groups.
//
// A pin stops writes, but not time. The write takes effect at its decision (coordinator.h), so it
// may rest only on holds that have not ended by then. Groups' times may differ, so a part tells of
// an end together with its own time, and the deciding home goes by the difference alone.
#pragma once

#include "home/leadership.h"
#include "proto/atomic.pb.h"

namespace roamtree::home {

// Adds to the answer to a PREPARE, which has just been applied, the group's time and the first end
// of any hold that its steps rest on.
void tell_of_holds(const pb::Continuation& prepare, const Leadership& part, pb::Reply& answer);

// Until when all of those holds are sure to stand, if the PREPARE was sent at `asked_at`.
Instant holds_stand_until(const pb::Reply& answer, Instant asked_at);

// Restates the ends in a part's results in the time of the deciding group, with which the caller
// is told of them. They stay as they are if the two times agree as far as `round_trip` can show.
void restate_ends(const pb::Reply& answer, Duration round_trip, const Leadership& deciding,
                  pb::StepResults& results);

}  // namespace roamtree::home

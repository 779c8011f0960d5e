// Keeps the second invariant of part_holds.h during an upgrade, as far as one side can.
//
// Homes of release 0.8.0 do not tell which holds their parts have met, and do not
// compare them when they decide. All of this takes the groups' times to agree.
#pragma once

#include <string_view>

#include "home/leadership.h"
#include "proto/atomic.pb.h"

namespace roamtree::home {

// What an older home's first run of the packed steps may have met, to judge by its answer.
pb::HoldsMet met_by_older_part(std::string_view steps, const pb::PartResult& result,
                               const pb::Reply& answer, const Leadership& deciding);

// An end that has just passed, if an older home has sent the PREPARE, and otherwise kNoExpiry. Told
// that the steps rest on it, a home of release 0.8.0 has them run again.
uint64_t end_for_older_decider(const pb::Continuation& prepare, const pb::HoldsMet& met,
                               const Leadership& part);

}  // namespace roamtree::home

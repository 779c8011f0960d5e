// An outage (proto/walk.proto) in words, the same for an operator and for a caller.
#pragma once

#include <string>

#include "proto/walk.pb.h"

namespace roamtree::walk {

// Sentences that name the keys, how long they have been refused, the cause and the remedy.
std::string describe(const pb::Outage& outage);
// Such as "move_stuck". A cause that is newer than this program is "unexplained".
std::string name_of(pb::Outage::Cause cause);

}  // namespace roamtree::walk

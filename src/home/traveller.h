// Sends a claim or a take that has passed this home on to its next place (walk/travel.h), which
// saves it the way back to its caller.
#pragma once

#include <string_view>
#include <utility>
#include <vector>

#include "proto/walk.pb.h"

namespace roamtree::home {

class Traveller {
 public:
  // Takes the continuation's contents, and returns true, if its visit had this result and it is to
  // go on. Otherwise its caller must be answered.
  bool take(pb::Continuation& continuation, std::string_view result);
  // The continuations for the walker. They are kept until the home's turn, since results come while
  // an entry is being applied, and the next place may be in this very group.
  std::vector<pb::Continuation> take_all() { return std::exchange(leaving_, {}); }

 private:
  std::vector<pb::Continuation> leaving_;
};

}  // namespace roamtree::home

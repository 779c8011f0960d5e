// Sends a claim or a take that has passed this home on to its next place (walk/travel.h), which
// saves it the way back to its caller.
#pragma once

#include <string>
#include <vector>

#include "home/responder.h"
#include "proto/walk.pb.h"

namespace roamtree::home {

class Traveller {
 public:
  // Takes the contents of both, and returns true, if the continuation's visit had this result and
  // it is to go on. Otherwise its caller must be answered.
  bool take(pb::Continuation& continuation, std::string& result);
  // Call this in each turn, and on stepping down. Results come while an entry is being applied,
  // when nothing may be logged, and the next place may be in this very group.
  void send_all(walk::Walker& walker, Responder& responder, const Leadership& leadership);

 private:
  struct Leaving {
    pb::Continuation continuation;
    std::string result;
  };

  std::vector<Leaving> leaving_;
};

}  // namespace roamtree::home

// The corrections that a relay has lately passed back to its clients.
//
// When a range moves or a leader changes, every client's hints are wrong in the same way. Once one
// of a relay's clients has been corrected, the relay sends the others' operations straight to the
// right home, which corrects them too. It remembers only for a moment: by then busy clients know
// for themselves, and a correction that has become wrong cannot overrule them for long.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/clock.h"
#include "proto/walk.pb.h"
#include "routing/routes.h"

namespace roamtree::routing {

class Corrections {
 public:
  void note(const pb::Reply& reply, Instant now);
  // Changes the group and the home that a client has named, if they are known to be wrong.
  void apply(pb::Continuation& continuation) {
    if (!leaders_.empty()) redirect(continuation);
  }
  // Whether `apply` could change any continuation, and whether it would change a call like this.
  bool has_any() const { return !leaders_.empty(); }
  bool corrects(Position at, Owner named, PeerId home) {
    return better_home(best_owner(at, named).group, home) != kNobody;
  }
  void forget_if_old(Instant now);

 private:
  void redirect(pb::Continuation& continuation);
  Owner best_owner(Position at, Owner named);
  // Nobody, unless another than `named` is known to lead the group.
  PeerId better_home(GroupId group, PeerId named) const;

  Routes routes_;
  absl::flat_hash_map<GroupId, pb::Leader> leaders_;
  Instant forget_at_ = kNever;
};

}  // namespace roamtree::routing

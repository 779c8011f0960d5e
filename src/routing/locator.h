// Finds the routes of keys without the top branch, by asking the servers what their groups hold.
//
// Group 0 keeps the top branch, and may be down while other groups serve. Servers hand out their
// copies of it meanwhile, but those may be old, and none outlives a restart. Each group knows its
// own keys, so a client whose calls are failing for want of a route goes round the servers. So
// does a home whose own requests are failing (home/atomic/requests.h).
//
// An answer is a hint like any other route: a replica that lags names a lower epoch, which loses.
#pragma once

#include "base/keys.h"
#include "base/random.h"
#include "net/transport.h"
#include "routing/directory.h"

namespace roamtree::routing {

class Locator {
 public:
  Locator(const Clock& clock, Random& random, net::Transport& transport, const Directory& directory)
      : clock_(clock), random_(random), transport_(transport), directory_(directory) {}

  // Asks about this position in the next round, which reaches only some of a large cluster's
  // servers. So call it again for as long as the route is needed.
  void want(Position at);
  Instant turn();

 private:
  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  const Directory& directory_;

  pb::RouteQuery query_;
  Instant next_round_at_{};
  // Counts through the directory's servers, from a random start. Zero until the first round.
  size_t next_server_ = 0;
};

}  // namespace roamtree::routing

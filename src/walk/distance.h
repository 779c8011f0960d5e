// How much longer an answer takes if the servers are far from each other.
#pragma once

#include <algorithm>

#include "net/transport.h"

namespace roamtree::walk {

// A request to `server` may be passed on to its home. There it may wait for an earlier round of
// replication or confirmation to end, and then for its own (raft/read_index.h).
inline Duration time_between_servers(const net::Transport& transport, PeerId server) {
  constexpr int kRoundTrips = 3;
  // No group keeps a lease across more. A server that states more has just been paused.
  constexpr Duration kLongestRoundTrip = 270ms;
  const std::optional<net::Distance> distance = transport.distance_of(server);
  return distance ? kRoundTrips * std::min(distance->its_nearest, kLongestRoundTrip) : 0ns;
}

}  // namespace roamtree::walk

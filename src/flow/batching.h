// Every wait that a process makes on purpose. There are two. See journal/few-waits.md.
//
// The *turn*: a busy loop lets arrivals gather for a short, fixed time (net/pacer.h). An idle loop
// does not.
//
// The *gap*: the least time between two packets on a link, if what is in them can wait. The planner
// publishes one gap for the whole cluster (balance/topology.h), which is zero while packets are
// cheap. A link waits half a gap longer while it has heard nothing since its last packet, and one
// that has been quiet for that long never waits. A home's answers, and all that passes between
// replicas, follow the packets that caused them. Relayed calls go in convoys (net/convoy.h), for
// which the gap is only the measure of their longest waits.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "flow/signal.h"

namespace roamtree::flow {

enum class Urgency : uint8_t {
  // It leaves at the end of this turn, and takes along whatever was waiting.
  kAtOnce,
  // It may wait until a gap after the link's last packet.
  kBatched,
  // It may wait half as long again, for a packet that will probably be sent anyway.
  kPiggybacked,
};

// No loop pauses for longer than this between its turns.
inline constexpr Duration kLongestTurn = 2ms;

// How far apart a busy loop's turns begin, in a cluster with this gap.
Duration turn_for(Duration gap);

// The gap that a client needs on its own links, both ways, if the cluster's is shorter. It is zero
// unless the client's machine is short of cores, which the planner cannot see.
Duration gap_needed_by_client(const Signal& signal);

}  // namespace roamtree::flow

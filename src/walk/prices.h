// The prices that the choice between fetching and shipping goes by (policy.h).
//
// A price is the usual time of one piece of work, in nanoseconds, multiplied by how short of time
// the process that does it is (flow/signal.h). A home quotes its own prices with each offer and
// update. The holder adds its own to them, and a price for the time that a read waits for its check
// to leave. journal/waiting-in-the-price.md says why the times are fixed, and not measured.
#pragma once

#include <string>

#include "flow/signal.h"
#include "proto/walk.pb.h"
#include "walk/policy.h"

namespace roamtree::walk {

// A home's prices, for a range whose changes take `change_ns` each to send.
//
// Mirrors make their home idle, and so its time cheap. If they all went by that, they would all be
// given up at once, and bury it. So their holders are quoted the price that a read would have if
// the `spared_reads_per_s` which they answer were shipped.
void quote_as_home(const flow::Signal& own, float change_ns, float spared_reads_per_s,
                   pb::Prices& prices);
// Adds the holder's own prices to those that it was quoted. A mirrored read takes `wait` longer
// than a shipped one. `mirror_factor` multiplies all that a mirror costs.
Prices total_prices(const flow::Signal& own, const pb::Prices& quoted, Duration wait,
                    float mirror_factor);

// For `roamtree explain`.
std::string describe(const Prices& prices);

// What a holder takes a read at the home to cost. Near capacity every home is busy, and yet mirrors
// of an often written range only add work and waits. So for those, only a standing queue counts.
float credible_read_price(float quoted, const Upkeep& upkeep);

}  // namespace roamtree::walk

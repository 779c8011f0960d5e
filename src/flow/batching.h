// The batching rule: wait for a packet to fill only as far as packets are what the machines at its
// two ends are short of. See journal/batching.md.
//
// Waiting twice as long halves the time that a process spends on packets. So each process asks for
// a *gap* between the packets on any one of its links, in proportion to the share of its time that
// they take and to the price of that time (signal.h). A longer gap lowers both, so the gap settles
// where the waiting that it adds is worth the time that it saves. An idle process asks for none,
// and a link that has been quiet for a gap never waits.
//
// The same gap sets the *pace*: how long a busy loop lets arrivals gather between its turns.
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

// What a process's packets cost it, as the gap that they would be worth. This has no bound. Where
// it is longer than a detour, callers do better to go through a relay (routing/relays.h).
Duration packet_toll(const Signal& signal);
Duration wanted_gap(const Signal& signal);
Duration wanted_pace(const Signal& signal);

// The least time between two packets on a link. `overdue` is for how long, beyond a round trip, the
// peer had left this process's requests unanswered when the last one left. So, as by Nagle's rule,
// a peer that falls behind gets fewer packets before it can say so.
Duration gap_between(Duration wanted_here, Duration wanted_there, Duration overdue);

}  // namespace roamtree::flow

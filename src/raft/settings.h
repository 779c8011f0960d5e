// Raft's timers and bounds. All members of a group must agree on `lease`.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"

namespace roamtree::raft {

struct Settings {
  // Several heartbeats fit in a lease, so that one that is lost or late interrupts no reads.
  Duration heartbeat = 60ms;
  // How long a replica refuses to vote after it hears from a leader, and after it starts.
  Duration lease = 300ms;
  // The leader gives up this share of each lease. Two leases do not overlap while no member's
  // monotonic clock runs slower than (1 - drift_margin) times another's. No read relies on that
  // (raft/read_index.h).
  double drift_margin = 0.1;
  // A follower stands for election after a silence drawn from this range, which must not begin
  // below `lease`. A leader that has heard from no quorum for `election_max` steps down.
  Duration election_min = 350ms;
  Duration election_max = 550ms;
  // A follower waits this long at most for a leader whose long packet is still arriving. The
  // largest entry takes about as long at 2 Mbit/s.
  Duration longest_postponement = 30s;
  // Writes pause during a transfer, so it gets no longer than a fail-over would take.
  Duration transfer_timeout = 400ms;
  // A voter that leaves heartbeats unanswered for this long becomes a learner. Two such demotions
  // and a few elections must fit in the 5 s that docs/guarantees.md promises.
  Duration demote_after = 2s;
  // How long a superseded replica leaves its address to the other process. If both stay reachable
  // they take turns, so this must leave time to elect a leader and serve.
  Duration superseded_pause = 2s;
  // How long a replica whose disk is vouched for still waits for silent members, once a quorum has
  // answered. One behind a cut link answers after `lease`, and one whose disk hangs after
  // `demote_after`.
  Duration trust_after = 3s;
  // How many servers that are no longer members keep their generations listed (raft/generations.h).
  size_t max_former_members = 32;

  // A voter that the quorum does not need is sent its entries with the heartbeats, or once they
  // take this much: about 100 small writes. A much larger batch makes a long turn of its own.
  size_t spare_batch_bytes = 8 << 10;
  // Such a voter is also sent its entries when a commit has taken twice as long as usual, within
  // these bounds (raft/hedge.h).
  Duration min_hedge_delay = 1ms;
  Duration max_hedge_delay = 15ms;

  // One append holds this much, or a single larger entry.
  size_t max_append_bytes = 512 << 10;
  // The bytes that may be sent to one follower and not yet be on its disk (etcd's Inflights). This
  // is enough for 100 MB/s at a round trip of 20 ms.
  size_t max_in_flight_bytes = 2 << 20;
  // Proposals are refused while this much waits for a quorum,
  size_t max_uncommitted_bytes = 16 << 20;
  // or while the leader's own disk is this far behind.
  size_t max_unsynced_bytes = 64 << 20;

  // A member that answers, but stores nothing for this long, is *stalled*.
  Duration stall_after() const { return std::max(demote_after, 2 * election_max); }
};

}  // namespace roamtree::raft

// Which homes a client should reach through a relay, and which server is its relay.
//
// When hundreds of clients each send a home one operation at a time, the home is limited by the
// number of packets, not by the work in them. Such a home is *crowded*. A *relay* is another
// server, which gathers many clients' operations into one packet for each home. That pays only if
// the relays are few, so every client picks from the same small pool, and widens the pool only
// while its own relay says that it is busy. See journal/relays.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/decaying_rate.h"
#include "base/random.h"
#include "routing/directory.h"

namespace roamtree::routing {

// The servers from which clients pick their relays, after the pool has been doubled `widenings`
// times.
std::vector<PeerId> relay_pool(const pb::Directory& directory, int widenings = 0);

class Relays {
 public:
  Relays(Random& random, const Directory& directory) : random_(random), directory_(directory) {}

  // Call these when a reply says that its home is crowded, or that its relay is busy.
  void note_crowded(GroupId group, Instant now);
  void note_busy_relay(Instant now);
  // Call this with the lag that a server states in any packet.
  void note_lag(PeerId server, Duration lag, Instant now);

  // An operation is about to be shipped to the group. Returns whether that should be by a relay.
  bool note_shipment(GroupId group, Instant now);
  // The least time between two packets from a client to its relay, or from a relay to anybody.
  Duration gap() const;
  // The time between a server's turns, while there is a crowd.
  Duration pace() const { return gap() * 3 / 10; }
  // The relay for one operation, or kNobody if none can be reached.
  PeerId pick(Instant now);

 private:
  struct Group {
    Instant crowded_until{};
    DecayingRate<20> shipments;
  };

  struct Heard {
    Duration lag{};
    Instant heard_at{};
  };

  void choose(Instant now);
  bool has_stalled(Instant now) const;
  void look_for_quicker(Instant now);
  bool is_much_quicker(PeerId server, PeerId than, Instant now) const;
  PeerId better_of_two(Instant now);
  void move_to(PeerId relay);

  Random& random_;
  const Directory& directory_;
  absl::flat_hash_map<GroupId, Group> groups_;
  Instant crowd_until_{};
  std::vector<PeerId> pool_;
  absl::flat_hash_map<PeerId, Heard> heard_;
  PeerId relay_ = kNobody;
  // Whether the relay has been heard from since it was chosen, and how many operations have been
  // sent to it since it was last heard from.
  bool has_answered_ = false;
  int unanswered_ = 0;
  Instant unanswered_since_{};
  Instant next_comparison_{};
  Instant chosen_until_{};
  Instant busy_interval_ends_{};
  // For how many consecutive intervals the relay has said that it is busy.
  int busy_intervals_ = 0;
  // The pool has been doubled this many times.
  int widenings_ = 0;
};

}  // namespace roamtree::routing

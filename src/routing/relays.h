// Which homes a client should reach through a relay, and which server is its relay.
//
// A home that hundreds of clients each send one operation at a time is short of packets, not of
// processor time. A relay gathers many clients' operations into one packet for each home. That pays
// only if the relays are few, so every client picks from the same few servers, and looks further
// afield only while its own says that it is busy. See journal/relays.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/decaying_rate.h"
#include "base/random.h"
#include "routing/directory.h"

namespace roamtree::routing {

// The servers that clients pick from, after the pool has been doubled so many times.
std::vector<PeerId> relay_pool(const pb::Directory& directory, int widenings = 0);

class Relays {
 public:
  Relays(Random& random, const Directory& directory) : random_(random), directory_(directory) {}

  // From a reply.
  void note_crowded(GroupId group, Instant now);
  void note_busy_relay(Instant now);
  // From any packet.
  void note_lag(PeerId server, Duration lag, Instant now);

  // An operation is about to be shipped to the group. Returns whether that should be by a relay.
  bool note_shipment(GroupId group, Instant now);
  // The least time between two packets from a client to its relay, or from a relay to anybody.
  Duration gap() const;
  // For servers' turns, while there is a crowd.
  Duration pace() const { return gap() * 3 / 10; }
  // For one operation. kNobody if none can be reached.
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
  // Whether it has been heard since it was chosen, and the operations sent to it since it last was.
  bool has_answered_ = false;
  int unanswered_ = 0;
  Instant unanswered_since_{};
  Instant next_look_{};
  Instant chosen_until_{};
  Instant next_doubt_{};
  // For how many intervals running the relay has said that it is busy.
  int doubts_ = 0;
  // The pool has been doubled this many times.
  int widenings_ = 0;
};

}  // namespace roamtree::routing

// Whether a client should reach a home through a relay, and which server is its relay.
//
// When many clients each send a home a few operations at a time, the home is limited by the packets
// and not by the work in them. A *relay* is another server, which gathers its clients' operations
// into one packet for each home, or answers them from its own copies. Nobody appoints relays. Each
// client decides from the signals in the packets that it gets (flow/signal.h):
//
// - Whether. When a home's packets cost it more than a detour would (flow/batching.h), and a
// relay's
//   time is much cheaper, the client relays to it for a few seconds, and then tries going direct.
//   If that home is *hot*, with well over its share of the client's operations, the client is one
//   of a crowd, and meanwhile relays to any home that turns hot.
// - Which. Every relay costs each home a stream of packets, so they should be few. All clients rank
//   the servers alike, and choose among the first that have time to spare. They leave a relay that
//   is short of time quickly, and drift back towards the first ranks slowly. Each does so by
//   chance, so that they do not move as a herd.
//
// See journal/relays-by-price.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/random.h"
#include "net/transport.h"
#include "routing/directory.h"

namespace roamtree::routing {

// The servers that may be relays, in the order in which clients fill them.
std::vector<PeerId> relay_order(const pb::Directory& directory);

class Relays {
 public:
  Relays(Random& random, const Directory& directory, const net::Transport& transport)
      : random_(random), directory_(directory), transport_(transport) {}

  // Call this when a server has stated its signal.
  void note_signal(PeerId server, Instant now);
  // An operation is about to be shipped to `home`. Returns the relay that it should go through, or
  // kNobody.
  PeerId relay_for(PeerId home, Instant now);

 private:
  struct MeanPrice {
    float price;
    Instant at;
  };

  void count_shipment(PeerId home);
  bool is_relayed(PeerId home, Instant now) const;
  bool is_hot(PeerId home) const;
  bool is_many(size_t shipments) const;
  void note_price(PeerId server, Instant now);
  float price_of(PeerId server) const;
  void note_wait(Instant now);
  bool has_stalled(Instant now) const;
  void review(Instant now);
  void rank_servers();
  bool is_eligible(PeerId server) const;
  PeerId choose(size_t breadth);
  void move_to(PeerId relay, Instant now);

  Random& random_;
  const Directory& directory_;
  const net::Transport& transport_;

  // Recent operations by home, and their sum.
  absl::flat_hash_map<PeerId, uint32_t> shipments_;
  size_t all_shipments_ = 0;
  // Until when all hot homes are relayed to, and until when each of the others is.
  Instant crowd_until_{};
  absl::flat_hash_map<PeerId, Instant> relayed_until_;

  absl::flat_hash_map<PeerId, MeanPrice> mean_prices_;
  Instant heard_at_{};

  uint64_t ranked_version_ = 0;
  std::vector<PeerId> order_;
  // A hash of each server's machine.
  absl::flat_hash_map<PeerId, size_t> machines_;

  PeerId relay_ = kNobody;
  Instant chosen_at_{};
  Instant review_at_{};
  // The present wait for the relay, as far as it has been seen, and the longest that it ended
  // lately.
  Instant waiting_since_ = kNever;
  Duration waited_{};
  Duration longest_wait_{};
};

}  // namespace roamtree::routing

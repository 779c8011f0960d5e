// Who can be reached, by which link, and what was last heard from each. This is the lowest of the
// three parts of a Transport: PacketOpener adds receiving, and Transport adds sending.
//
// A server is dialled when there is first something for it; a client can be reached only over a
// link that it opened.
//
// In time each server has a reason to dial most others. It keeps those links, so that a surge waits
// for no handshakes, unless the cluster is *large*. Then it closes the ones that have fallen idle,
// and the end of a link that had long been silent is not taken for the loss of a server.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/features.h"
#include "base/ids.h"
#include "base/network.h"
#include "flow/path.h"
#include "net/aliases.h"
#include "net/duplicate_filter.h"
#include "net/link_queue.h"
#include "net/padding.h"
#include "net/peer_clock.h"
#include "proto/packet.pb.h"

namespace roamtree::net {

class Peers {
 public:
  PeerId self() const { return self_; }
  // Gives a client a new ID. It keeps its links, but messages for its former ID no longer reach it.
  void set_self(PeerId self) { self_ = self; }

  // Makes a server reachable.
  PeerId introduce(const std::string& address);
  // The same for the address that the server advertises, at which no other may answer.
  PeerId introduce_advertised(const std::string& address);
  // "" unless the peer is a known server.
  const std::string& address_of(PeerId peer) const;
  // The link that messages for a peer will take, dialled if need be; kNoLink if they would be
  // dropped.
  LinkId connect(PeerId peer);
  // Closes the link that was dialled to a server, so that its name is looked up again.
  void hang_up(PeerId server);
  // The same if the link has carried nothing for so long. The server can be dialled again at once.
  void hang_up_if_idle(PeerId server, Duration length);
  void set_cluster_size(size_t servers);

  // Messages that were waiting for this link are lost with it. Returns the server that seems to be
  // lost, since this leaves it with no link; or kNobody.
  PeerId link_closed(LinkId link);

  bool has_link(PeerId peer) const;
  // Whether the last link to this server failed a moment ago, so that messages for it would be
  // dropped.
  bool is_down(PeerId server) const;
  // How long ago a peer's last packet came.
  Duration silence_of(PeerId peer) const;
  // Much the same as a short silence, but reads no clock: it counts to the latest packet from
  // anybody.
  bool was_heard_within(PeerId peer, Duration length) const;
  // Both are the earliest instant if there has been no packet.
  Instant last_heard_from(PeerId peer) const;
  Instant last_sent_to(PeerId peer) const;
  // The earliest instant if it has never been dialled.
  Instant last_dialled(PeerId server) const;
  size_t backlog(PeerId peer) const;
  // These two are as in Network.
  Duration time_since_transfer(PeerId peer) const;
  size_t arriving_bytes(PeerId peer) const;
  // Empty if the server has never been heard. This server's own clock is read now, and is exact.
  std::optional<HeardClock> clock_of(PeerId server) const;
  std::optional<Distance> distance_of(PeerId server) const;
  // The median of this server's wall clock and those it hears.
  WallTime median_wall_clock() const { return median_wall_clock(clock_.now()); }
  WallTime median_wall_clock(Instant now) const;
  // The time that this server's groups go by (group/group_time.h), given as an offset from its
  // steady clock. Without one, it is taken to be the median wall clock.
  void set_groups_offset(std::optional<int64_t> offset_ms) { groups_offset_ms_ = offset_ms; }
  WallTime groups_time() const;
  std::string last_refusal() const { return network_.last_refusal(); }

  // Without any queueing. Zero if it is not known.
  Duration round_trip_to(PeerId peer) const;
  // When the first request left that was sent since the peer's last packet; or kNever.
  Instant unanswered_since(PeerId peer) const;

 protected:
  Peers(Network& network, const Clock& clock, PeerId self, std::string address)
      : network_(network), clock_(clock), self_(self), address_(std::move(address)) {}
  virtual ~Peers() = default;

  struct Peer {
    PeerId id;
    std::string address;
    bool is_advertised = false;
    LinkId dialled = kNoLink;
    LinkId accepted = kNoLink;
    Instant dialled_at{};
    Instant redial_at{};
    std::optional<Instant> packet_at;
    PeerClock clock;
    flow::Path path;
    LinkQueue queue;
    Instant sent_at{};
    // When its packet must leave; kNever while there is nothing to send.
    Instant due_at = kNever;
    Instant unanswered_since = kNever;
    // Zero unless it is a client that is short of cores.
    Duration needed_gap{};
    pb::Packet packet;
    // Further fields of `packet`, already encoded. Joined encodings parse as one message.
    std::string encoded;
    // About the longest that it has lately been.
    size_t usual_encoded_bytes = 0;
    int continuations = 0;
    // Whether the peer itself should answer any of them.
    bool asks = false;
  };

  // What is known of one link. `dialled` and `heard` differ when a server was dialled by another
  // name than it advertises.
  struct LinkState {
    PeerId dialled = kNobody;
    PeerId heard = kNobody;
    // Of the last packet each way.
    Instant heard_at{};
    Instant sent_at{};
    // When the wrong server first answered.
    Instant misdirected_since = kNever;
    // Who is at the other end, if it has a certificate that is not a server's.
    std::optional<Principal> restricted;
    Aliases aliases;
    uint64_t packets_sent = 0;
    Padding padding;
    DuplicateFilter duplicates;
  };

  // Called when the link that a peer's messages were waiting for has closed.
  virtual void drop_messages(Peer& peer) = 0;
  void close_idle_links(Instant now);
  void detach(PeerId id, LinkId link);
  Peer& peer_for(PeerId id);
  const Peer* find(PeerId id) const;
  void forget(PeerId id);
  LinkId open_link_to(const Peer& peer) const;
  LinkId link_to(Peer& peer);

  Network& network_;
  const Clock& clock_;
  PeerId self_;
  const std::string address_;
  absl::flat_hash_map<PeerId, std::unique_ptr<Peer>> peers_;
  absl::flat_hash_map<LinkId, LinkState> links_;
  Instant latest_packet_at_{};

 private:
  std::optional<int64_t> groups_offset_ms_;
  // Set only in a server of a large cluster.
  bool closes_idle_links_ = false;
  Instant next_sweep_at_{};
  // The peer that was looked up last, or null. One operation asks about the same one many times.
  mutable Peer* recent_peer_ = nullptr;
};

}  // namespace roamtree::net

// Turns links into peers, and a turn's messages into one packet for each peer.
//
// Logic adds messages to `to(peer)` as it goes, and the process calls flush at the end of its turn.
// A server is dialled when there is first something for it; a client can be reached only over a
// link that it opened. Messages for a peer that cannot be reached are dropped.
//
// A stale host name may lead to another server than the one that was dialled. Such a link is
// closed, so that the name is looked up again. That holds for the addresses in the directory. Any
// other address may be an alias, and is good for whoever answers.
//
// A network with a wrong MTU carries small packets and loses large ones. Heartbeats would then get
// through, and a server would go on leading groups whose rows it cannot send. So a link between
// servers begins with a large packet, and carries one every few seconds. A link keeps its order, so
// nothing gets past one that is lost, and the fault becomes a cut link, which the cluster survives.
//
// A continuation arrives at most once, even if a link repeats its packet. Otherwise one copy could
// be rejected, and its caller told so, while the other took effect. All other messages are safe to
// repeat.
//
// A request of a few bytes can ask for a large answer, so all answers are counted here, whoever
// makes them. Once they fill the transport, logic should refuse what it can (see `is_full`). Long
// answers that it cannot refuse, such as the results of writes, are dropped beyond four times that
// bound, as the network might have dropped them. So are those for a server that has much unread: a
// caller's answers may go back through one, and must not cost the two servers their link.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/era.h"
#include "base/features.h"
#include "base/ids.h"
#include "base/network.h"
#include "flow/batching.h"
#include "flow/meter.h"
#include "flow/path.h"
#include "net/admission.h"
#include "net/aliases.h"
#include "net/duplicate_filter.h"
#include "net/parse_packet.h"
#include "net/peer_clock.h"
#include "proto/packet.pb.h"

namespace roamtree::net {

struct Traffic {
  uint64_t packets_sent = 0;
  uint64_t packets_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
};

struct TransportSettings {
  // The most bytes of answers and continuations that may wait for a flush, for all peers together.
  size_t max_pending_bytes = 8 << 20;
  // What a peer may leave unread and still be served. Well below the point where it loses its link.
  size_t max_backlog_bytes = 16 << 20;
};

class Transport {
 public:
  // `address` is what this server advertises; a client has none.
  Transport(Network& network, const Clock& clock, PeerId self, std::string address = "",
            const TransportSettings& settings = {});

  PeerId self() const { return self_; }
  // Gives a client a new ID. It keeps its links, but messages for its former ID no longer reach it.
  void set_self(PeerId self) { self_ = self; }
  // From now on, packets from any other cluster are rejected, all but their greetings.
  void set_cluster(uint64_t cluster) { cluster_ = cluster; }
  uint64_t cluster() const { return cluster_; }
  std::optional<Instant> other_cluster_heard_at() const { return other_cluster_heard_at_; }
  // The address that was dialled to reach it.
  const std::string& other_cluster_address() const { return other_cluster_address_; }
  // From now on, packets from servers whose programs do not know this level are rejected.
  void require_feature_level(FeatureLevel level) { least_level_ = std::max(least_level_, level); }
  FeatureLevel required_feature_level() const { return least_level_; }
  // The newest level that a server's program knows, by its last packet; empty if it has sent none.
  std::optional<FeatureLevel> feature_level_of(PeerId server) const;
  // The latest era that this process knows to be established (home/eras.h). It learns from the
  // packets of its cluster's servers, and a server states it in its own.
  Era era() const { return Era{lineage_.era()}; }
  void note_era(Era era) { lineage_.set_era(std::max(lineage_.era(), raw(era))); }
  // The rescues that a server knows of (net/lineage.h), which travel likewise.
  const pb::Lineage& lineage() const { return lineage_; }
  pb::Lineage& lineage() { return lineage_; }
  // The lineage in the packet that was opened last. It is merged only if this server knows its
  // cluster.
  const pb::Lineage& senders_lineage() { return incoming_.packet().lineage(); }
  // From now on, every packet says that this server is about to stop.
  void set_leaving() { leaving_ = true; }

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

  // The packet that `peer` will get at the next flush.
  pb::Packet& to(PeerId peer, flow::Urgency urgency = flow::Urgency::kAtOnce);
  // Any packet that the next flush will send anyway, to a peer that has been heard from since
  // `heard_since`; or null.
  pb::Packet* any_outgoing(Instant heard_since);
  // Continuations and replies are many, so each is encoded while it is still in the cache, and its
  // memory serves the next. The reply is to be filled in before any other call here.
  void post(PeerId peer, flow::Urgency urgency, const pb::Continuation& continuation);
  pb::Reply& reply_to(PeerId peer, flow::Urgency urgency);
  // The same, but the reply is *diverted*: it is appended to `replies`, and to no packet. Call
  // `finish_reply` before reading or moving those.
  pb::Reply& reply_into(std::string& replies);
  void finish_reply();
  // Sends on a reply that has come from another process.
  void pass_reply(PeerId peer, flow::Urgency urgency, const EncodedReply& reply);
  // Sends replies that were diverted.
  void post_replies(PeerId peer, flow::Urgency urgency, std::string_view replies);
  // Encodes the control messages that `peer` is owed so far, so that they count as answers do.
  void encode_control(PeerId peer);
  // Whether a request that needs more than a short answer should be refused until the next flush.
  bool is_full(Priority priority = 0) {
    finish_reply();
    return encoded_bytes_ >= with_reserve(settings_.max_pending_bytes, priority);
  }
  // Whether so much is on its way to a peer that nothing more should be done for it, or sent on to
  // it.
  bool is_backlogged(PeerId peer) const;
  // Whether `peer` is a server whose link has a longer queue than the continuation's priority
  // allows. Then neither it nor its answer should be sent there, since every read and write
  // of other callers needs a round trip on such links.
  bool would_clog(PeerId peer, const pb::Continuation& continuation) const;
  // Sends every packet that is due. Returns when the first of those held back will be due.
  Instant flush();
  // The number of the next flush, from one. Whatever is added from now on leaves in that flush or a
  // later one. A packet's `witnessed` is stamped with the flush in which it leaves.
  uint64_t next_flush() const { return flushes_; }
  bool has_packet_for(PeerId peer) const;
  // Makes all packets due, if they hold at least this many continuations between them.
  void hurry_if_holding(size_t continuations);
  // Told to servers in every packet: this server's shortest round trip to any of its peers.
  void set_nearest(Duration round_trip) { nearest_ = round_trip; }
  // Told to clients in its place, if it is longer: the longest round trip that a group which this
  // server leads needs to hear from a majority.
  void set_farthest_majority(Duration round_trip) { farthest_majority_ = round_trip; }

  // Parses a packet, all but its continuations and replies, and notes where its sender can be
  // reached. The result lasts until the next call. Null, with the link closed, if it is malformed,
  // from another cluster, or forbidden to the sender's role.
  pb::Packet* open(LinkId from, std::string_view bytes, Instant now);
  pb::Packet* open(LinkId from, std::string_view bytes) { return open(from, bytes, clock_.now()); }
  // The rest of the packet that was last opened, whose bytes must still be there. `take` may move
  // from its argument. At a malformed message these close the link, and return false.
  bool for_each_reply(TakeReply take, std::optional<PassReply> pass = {});
  bool for_each_continuation(absl::FunctionRef<void(pb::Continuation&)> take);
  // The same for replies that were diverted, here or at their home. It closes no link.
  bool for_each_reply_in(std::string_view replies, TakeReply take,
                         std::optional<PassReply> pass = {}) {
    return incoming_.for_each_reply_in(replies, take, pass);
  }
  size_t peek_continuations(std::span<Upcoming> upcoming) const {
    return incoming_.peek_continuations(upcoming);
  }
  bool has_continuations() const { return incoming_.has_continuations(); }
  // Messages that were waiting for this link are lost with it. Returns the server that this leaves
  // with no link, or kNobody.
  PeerId link_closed(LinkId link);

  bool has_link(PeerId peer) const;
  // Whether the last link to this server failed a moment ago, so that messages for it would be
  // dropped.
  bool is_down(PeerId server) const;
  // How long ago a peer's last packet came.
  Duration silence_of(PeerId peer) const;
  Instant last_sent_to(PeerId peer) const;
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
  // Whether packets tell release 0.4.0 not to count this server's clock. At first they do.
  void hide_clock(bool hides) { hides_clock_ = hides; }
  std::string last_refusal() const { return network_.last_refusal(); }
  const Traffic& traffic() const { return traffic_; }

  // Measures this process's signal, which its packets state. `flush` ends the meter's turn.
  flow::Meter& meter() { return meter_; }
  const flow::Meter& meter() const { return meter_; }
  // What a peer last stated, or else the signal of an idle process. Valid until the next packet.
  const flow::Signal& signal_of(PeerId peer) const;
  // Without any queueing. Zero if it is not known.
  Duration round_trip_to(PeerId peer) const;
  // How far apart the packets for a peer are kept, if what is in them can wait.
  Duration gap_to(PeerId peer) const;
  // The earliest time at which such a packet could leave. It may be in the past.
  Instant next_departure(PeerId peer) const;
  // Takes the gap that the directory states (flow/batching.h).
  void set_cluster_gap(Duration gap);
  // When the first request left that was sent since the peer's last packet; or kNever.
  Instant unanswered_since(PeerId peer) const;

 private:
  struct Peer {
    PeerId id;
    std::string address;
    bool is_advertised = false;
    LinkId dialled = kNoLink;
    LinkId accepted = kNoLink;
    Instant redial_at{};
    std::optional<Instant> packet_at;
    std::optional<FeatureLevel> feature_level;
    PeerClock clock;
    flow::Path path;
    Instant sent_at{};
    // When its packet must leave; kNever while there is nothing to send.
    Instant due_at = kNever;
    Instant unanswered_since = kNever;
    // Zero unless it is a client that is short of cores.
    Duration needed_gap{};
    pb::Packet packet;
    // Further fields of `packet`, already encoded. Joined encodings parse as one message.
    std::string encoded;
    int continuations = 0;
    // Whether the peer itself should answer any of them.
    bool asks = false;
  };

  // What is known of one link. `dialled` and `heard` differ when a server was dialled by another
  // name than it advertises.
  struct LinkState {
    PeerId dialled = kNobody;
    PeerId heard = kNobody;
    // When the wrong server first answered.
    Instant misdirected_since = kNever;
    // Who is at the other end, if it has a certificate that is not a server's.
    std::optional<Principal> restricted;
    Aliases aliases;
    uint64_t packets_sent = 0;
    // When the link is next to carry a large packet, and when a jumbo one.
    Instant large_due_at{};
    Instant jumbo_due_at{};
    DuplicateFilter duplicates;
  };

  bool is_permitted(LinkId from, const Principal& principal, std::string_view bytes);
  bool is_from_outdated_server(Instant now);
  bool is_misdirected(LinkState& state, Instant now);
  void detach(PeerId id, LinkId link);
  Peer& peer_for(PeerId id);
  const Peer* find(PeerId id) const;
  void forget(PeerId id);
  LinkId open_link_to(const Peer& peer) const;
  LinkId link_to(Peer& peer);
  Peer& schedule(PeerId id, flow::Urgency urgency);
  Duration gap_to(const Peer& peer) const;
  bool has_no_room_for_answers(const Peer& peer) const;
  uint8_t* add_field(Peer& peer, int field, size_t size);
  uint8_t* room_for_answer(Peer& peer, int field, size_t size);
  void add_answer(Peer& peer, int field, const google::protobuf::MessageLite& answer);
  size_t unread_by(const Peer& peer) const;
  void clear_messages(Peer& peer);
  void reject(LinkId from, std::string_view what);
  void hear_signal(Peer& peer);
  void send(Peer& peer, Instant now);
  void pad_if_due(Peer& peer, LinkId link, Instant now);
  void send_in_parts(Peer& peer, LinkId link);
  // `serialize` stamps a packet and encodes it into outgoing_, and `transmit` sends that.
  void serialize(const Peer& peer, LinkId link, pb::Packet& packet);
  void transmit(LinkId link);

  const TransportSettings settings_;
  Network& network_;
  const Clock& clock_;
  PeerId self_;
  const std::string address_;
  uint64_t cluster_ = 0;
  std::optional<Instant> other_cluster_heard_at_;
  std::string other_cluster_address_;
  FeatureLevel least_level_ = kOldestFeatureLevel;
  Instant may_warn_of_level_at_{};
  pb::Lineage lineage_;
  bool leaving_ = false;
  // What the planner has published, and what this process keeps to on all its links.
  Duration cluster_gap_{};
  Duration gap_{};
  std::optional<int64_t> groups_offset_ms_;
  bool hides_clock_ = true;
  Duration nearest_{};
  Duration farthest_majority_{};
  absl::flat_hash_map<PeerId, std::unique_ptr<Peer>> peers_;
  // The peer that was looked up last, or null. One operation asks about the same one many times.
  mutable Peer* recent_peer_ = nullptr;
  absl::flat_hash_map<LinkId, LinkState> links_;
  std::vector<PeerId> scheduled_;
  // The sum of the peers' `encoded`.
  size_t encoded_bytes_ = 0;
  // The packet that was last opened, and its link.
  PacketParser incoming_;
  LinkId incoming_from_ = kNoLink;
  // The reply that is being filled in, and its peer; null if there is none.
  pb::Reply reply_;
  Peer* reply_for_ = nullptr;
  std::string* diverted_to_ = nullptr;
  uint64_t flushes_ = 1;
  std::string outgoing_;
  Instant flushed_at_{};
  Traffic traffic_;
  flow::Meter meter_{clock_};
};

}  // namespace roamtree::net

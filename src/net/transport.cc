#include "net/transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/bound.h"
#include "base/check.h"
#include "base/serialize.h"
#include "base/work.h"
#include "net/lineage.h"
#include "net/permissions.h"
#include "net/warnings.h"

namespace roamtree::net {
namespace {

// If one peer's messages come to more than this, they are divided among several packets.
const Bound kMostBytesInPacket{"bytes in a packet", kMaxPacketBytes, /*least=*/64};

// Short against an election, so that a server is found soon after it returns.
constexpr Duration kRedialPause = 50ms;
// How long a link is still used once the wrong server has answered on it. That server passes a
// client's calls on, so the client is served while its name stays stale.
constexpr Duration kMisdirectedLife = 2s;
// Clients are told of a round trip between servers that is this long, since their reads wait for
// it.
constexpr Duration kNotableDistance = 20ms;
// A large packet does not fit in an ordinary frame, which finds nearly every wrong MTU. A jumbo
// packet fills the largest frame. Together they add about 550 bytes a second to a quiet link.
constexpr size_t kLargeBytes = 2000;
constexpr Duration kLargePeriod = 5s;
constexpr size_t kJumboBytes = 9000;
constexpr Duration kJumboPeriod = 1min;
// The buffer that a peer may keep between turns, so that ordinary messages cost no allocation.
constexpr size_t kKeptBytes = 16 << 10;
// Answers are dropped once the transport holds this many times max_pending_bytes.
constexpr size_t kOverfull = 4;
// Answers for a server are dropped once it has this much unread. With all that one turn may add,
// that is still less than would close its link.
constexpr size_t kMostUnreadByServer = kMaxPacketBytes;
// A link to a server has a queue if more waits for it than that server reads at once, or if its
// round trip is longer than busy turns explain. A round trip is believed for a while.
constexpr size_t kQueueBytes = 256 << 10;
constexpr Duration kQueueTime = 100ms;
constexpr Duration kDistanceLife = 1s;
// An answer this short, such as a refusal, is never dropped. It costs little more than its request
// did, and spares its caller a timeout.
constexpr size_t kShortAnswerBytes = 128;

// Servers of different clusters may greet each other, and a client may ask another cluster for its
// directory. The answer is how each learns of its mistake.
bool keep_only_greetings(PacketParser& parsed) {
  parsed.drop_continuations();
  parsed.drop_replies();
  pb::Packet& packet = parsed.packet();
  pb::Packet kept;
  kept.set_cluster(packet.cluster());
  kept.set_sender(packet.sender());
  for (const pb::ControlMessage& message : packet.control()) {
    if (message.has_hello() || message.has_directory_query()) *kept.add_control() = message;
  }
  packet = std::move(kept);
  return !packet.control().empty();
}

// Whether the packet holds only votes, questions of a recovery, or parts of a snapshot. Padding
// those would slow a repair down, and whoever comes to lead or to follow is tested then.
bool is_only_about_repair(const pb::Packet& packet) {
  const auto is_routine = [](const pb::ReplicaMessage& message) {
    return message.raft().has_append() || message.raft().has_append_reply();
  };
  return packet.control().empty() && packet.moves().empty() &&
         std::ranges::none_of(packet.replication(), is_routine);
}

// Takes from the start of an encoded packet as many whole fields as make a smaller one.
std::string_view take_part(std::string_view& fields) {
  // Only a single field can make a part larger, and the header is added to it.
  const size_t part_bytes = kMostBytesInPacket.value() / 2;
  FieldReader field(fields);
  size_t size = 0;
  for (int count = 0; count < kMaxContinuationsPerPacket && field.next(); count++) {
    if (size > 0 && size + field.whole().size() > part_bytes) break;
    size += field.whole().size();
  }
  RT_CHECK(size > 0);
  const std::string_view part = fields.substr(0, size);
  fields.remove_prefix(size);
  return part;
}

}  // namespace

Transport::Transport(Network& network, const Clock& clock, PeerId self, std::string address,
                     const TransportSettings& settings)
    : settings_(settings),
      network_(network),
      clock_(clock),
      self_(self),
      address_(std::move(address)) {}

PeerId Transport::introduce(const std::string& address) {
  Peer& peer = peer_for(server_id(address));
  peer.address = address;
  return peer.id;
}

PeerId Transport::introduce_advertised(const std::string& address) {
  const PeerId server = introduce(address);
  peer_for(server).is_advertised = true;
  return server;
}

const std::string& Transport::address_of(PeerId peer) const {
  static const std::string unknown;
  if (peer == self_) return address_;
  const Peer* found = find(peer);
  return found != nullptr ? found->address : unknown;
}

LinkId Transport::connect(PeerId peer) { return is_down(peer) ? kNoLink : link_to(peer_for(peer)); }

void Transport::hang_up(PeerId server) {
  const LinkId link = peer_for(server).dialled;
  if (link == kNoLink) return;
  network_.close(link);
  link_closed(link);
}

void Transport::hang_up_if_idle(PeerId server, Duration length) {
  Peer& peer = peer_for(server);
  const Duration idle =
      std::min({clock_.now() - peer.sent_at, silence_of(server), time_since_transfer(server)});
  if (peer.due_at != kNever || idle < length) return;
  hang_up(server);
  peer.redial_at = {};
}

pb::Packet& Transport::to(PeerId peer, flow::Urgency urgency) {
  return schedule(peer, urgency).packet;
}

void Transport::post(PeerId peer, flow::Urgency urgency, const pb::Continuation& continuation) {
  // A scan answers and then goes on. Its answer must be counted first, or it could be dropped for
  // want of the room that its own continuation took.
  finish_reply();
  Peer& recipient = schedule(peer, urgency);
  recipient.continuations++;
  // Anything else may be passed on, and answered by another server.
  recipient.asks |= continuation.relayed() || (address_.empty() && continuation.group() != 0);
  note_work(continuation.has_check() ? Work::kCheckMessage : Work::kContinuationOut);
  continuation.SerializeWithCachedSizesToArray(
      add_field(recipient, pb::Packet::kContinuationsFieldNumber, continuation.ByteSizeLong()));
}

pb::Reply& Transport::reply_to(PeerId peer, flow::Urgency urgency) {
  finish_reply();
  reply_for_ = &schedule(peer, urgency);
  return reply_;
}

pb::Reply& Transport::reply_into(std::string& replies) {
  finish_reply();
  diverted_to_ = &replies;
  return reply_;
}

void Transport::finish_reply() {
  if (reply_for_ == nullptr && diverted_to_ == nullptr) return;
  note_work(reply_.updates().empty() ? Work::kReplyOut : Work::kCheckMessage);
  if (diverted_to_ != nullptr) {
    reply_.SerializeWithCachedSizesToArray(
        append_field(*diverted_to_, pb::Packet::kRepliesFieldNumber, reply_.ByteSizeLong()));
  } else {
    add_answer(*reply_for_, pb::Packet::kRepliesFieldNumber, reply_);
  }
  reply_.Clear();
  reply_for_ = nullptr;
  diverted_to_ = nullptr;
}

void Transport::pass_reply(PeerId peer, flow::Urgency urgency, const EncodedReply& reply) {
  finish_reply();
  note_work(reply.has(pb::Reply::kUpdatesFieldNumber) ? Work::kCheckMessage : Work::kReplyOut);
  Peer& recipient = schedule(peer, urgency);
  uint8_t* room = room_for_answer(recipient, pb::Packet::kRepliesFieldNumber, reply.size());
  if (room != nullptr) reply.write(room);
}

void Transport::post_replies(PeerId peer, flow::Urgency urgency, std::string_view replies) {
  finish_reply();
  Peer& recipient = schedule(peer, urgency);
  if (has_no_room_for_answers(recipient)) {
    RT_REACHED("bound: an answer was dropped");
    return;
  }
  recipient.encoded += replies;
  encoded_bytes_ += replies.size();
}

void Transport::encode_control(PeerId peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return;
  Peer& recipient = *found->second;
  for (const pb::ControlMessage& message : recipient.packet.control()) {
    add_answer(recipient, pb::Packet::kControlFieldNumber, message);
  }
  recipient.packet.clear_control();
}

bool Transport::has_no_room_for_answers(const Peer& peer) const {
  return encoded_bytes_ >= kOverfull * settings_.max_pending_bytes ||
         (!peer.address.empty() && unread_by(peer) > kMostUnreadByServer);
}

// Returns where the field's bytes belong.
uint8_t* Transport::add_field(Peer& peer, int field, size_t size) {
  encoded_bytes_ += size_of_field(field, size);
  return append_field(peer.encoded, field, size);
}

// The same, or null if the answer must be dropped.
uint8_t* Transport::room_for_answer(Peer& peer, int field, size_t size) {
  if (size > kShortAnswerBytes && has_no_room_for_answers(peer)) {
    RT_REACHED("bound: an answer was dropped");
    return nullptr;
  }
  return add_field(peer, field, size);
}

void Transport::add_answer(Peer& peer, int field, const google::protobuf::MessageLite& answer) {
  uint8_t* room = room_for_answer(peer, field, answer.ByteSizeLong());
  if (room != nullptr) answer.SerializeWithCachedSizesToArray(room);
}

bool Transport::is_backlogged(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr &&
         unread_by(*found) + found->encoded.size() > settings_.max_backlog_bytes;
}

bool Transport::would_clog(PeerId peer, const pb::Continuation& continuation) const {
  if (!continuation.has_priority() || continuation.priority() >= kTopPriority) return false;
  const Priority shares = continuation.priority() + 1;
  const Peer* found = find(peer);
  if (found == nullptr || found->address.empty()) return false;
  if (unread_by(*found) + found->encoded.size() > shares * kQueueBytes) return true;
  // The kernels' buffers may hold seconds' worth, and only the round trip shows that.
  const std::optional<Distance> distance = found->clock.distance();
  return distance && distance->round_trip > 2 * found->path.round_trip() + shares * kQueueTime &&
         silence_of(peer) < kDistanceLife;
}

size_t Transport::unread_by(const Peer& peer) const {
  const LinkId link = open_link_to(peer);
  return link == kNoLink ? 0 : network_.backlog(link);
}

Transport::Peer& Transport::schedule(PeerId id, flow::Urgency urgency) {
  Peer& peer = peer_for(id);
  if (peer.due_at == kNever) scheduled_.push_back(id);
  Duration wait = urgency == flow::Urgency::kAtOnce ? 0ns : gap_to(peer);
  if (urgency == flow::Urgency::kPiggybacked) wait += wait / 2;
  peer.due_at = std::min(peer.due_at, peer.sent_at + wait);
  return peer;
}

Duration Transport::gap_to(const Peer& peer) const { return std::max(gap_, peer.needed_gap); }

void Transport::set_cluster_gap(Duration gap) {
  cluster_gap_ = gap;
  gap_ = address_.empty() ? std::max(gap, flow::gap_needed_by_client(meter_.signal())) : gap;
  network_.set_pace(flow::turn_for(gap_));
}

Instant Transport::next_departure(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr ? found->sent_at + gap_to(*found) : Instant{};
}

void Transport::hurry_if_holding(size_t continuations) {
  size_t held = 0;
  for (const PeerId id : scheduled_) held += peer_for(id).continuations;
  if (held < continuations) return;
  for (const PeerId id : scheduled_) schedule(id, flow::Urgency::kAtOnce);
}

pb::Packet* Transport::any_outgoing(Instant heard_since) {
  for (const PeerId id : scheduled_) {
    if (Peer& peer = peer_for(id); peer.packet_at >= heard_since) return &peer.packet;
  }
  return nullptr;
}

Instant Transport::flush() {
  finish_reply();
  const Instant now = clock_.now();
  flushed_at_ = now;
  if (meter_.end_turn(now, network_.loop_times())) set_cluster_gap(cluster_gap_);
  Instant next_due = kNever;
  std::erase_if(scheduled_, [&](PeerId id) {
    Peer& peer = peer_for(id);
    // A client that is awake a little early need not wake again.
    const Duration early = address_.empty() ? (peer.due_at - peer.sent_at) / 4 : 0ns;
    // A packet that has reached a bound is full, and would only have requests refused meanwhile.
    const bool has_room = encoded_bytes_ < settings_.max_pending_bytes &&
                          peer.encoded.size() <= settings_.max_backlog_bytes;
    if (now < peer.due_at - early && has_room) {
      next_due = std::min(next_due, peer.due_at);
      return false;
    }
    if (peer.asks) peer.unanswered_since = std::min(peer.unanswered_since, now);
    send(peer, now);
    peer.sent_at = now;
    if (peer.address.empty() && peer.accepted == kNoLink) forget(id);
    return true;
  });
  flushes_++;
  return next_due;
}

void Transport::send(Peer& peer, Instant now) {
  if (const LinkId link = link_to(peer); link != kNoLink) {
    if (peer.path.has_news(meter_)) {
      peer.path.tell(meter_, now, *peer.packet.mutable_signal());
    }
    if (peer.packet.has_witnessed()) peer.packet.mutable_witnessed()->set_flush(flushes_);
    pad_if_due(peer, link, now);
    serialize(peer, link, peer.packet);
    if (!kMostBytesInPacket.is_exceeded_by(outgoing_.size() + peer.encoded.size()) &&
        peer.continuations <= kMaxContinuationsPerPacket) {
      outgoing_ += peer.encoded;
      transmit(link);
    } else {
      send_in_parts(peer, link);
    }
  }
  clear_messages(peer);
  peer.due_at = kNever;
}

void Transport::pad_if_due(Peer& peer, LinkId link, Instant now) {
  if (address_.empty() || peer.address.empty()) return;
  const LinkState& state = links_[link];
  if (now < std::min(state.large_due_at, state.jumbo_due_at)) return;
  if (state.packets_sent > 0 && peer.encoded.empty() && is_only_about_repair(peer.packet)) return;
  peer.packet.mutable_padding()->resize(now < state.jumbo_due_at ? kLargeBytes : kJumboBytes);
}

void Transport::send_in_parts(Peer& peer, LinkId link) {
  // Each part has a number of its own.
  peer.packet.clear_number();
  const std::string whole = roamtree::serialize(peer.packet) + peer.encoded;
  for (std::string_view rest = whole; !rest.empty(); transmit(link)) {
    pb::Packet header;
    serialize(peer, link, header);
    outgoing_ += take_part(rest);
  }
}

void Transport::clear_messages(Peer& peer) {
  // A message that is cleared keeps its fields' memory. Servers are few, and soon need it again.
  if (peer.address.empty() && peer.packet.GetCachedSize() > int{kKeptBytes}) {
    peer.packet = pb::Packet();
  }
  peer.packet.Clear();
  peer.continuations = 0;
  peer.asks = false;
  encoded_bytes_ -= peer.encoded.size();
  peer.encoded.clear();
  if (peer.encoded.capacity() > kKeptBytes) peer.encoded.shrink_to_fit();
}

void Transport::serialize(const Peer& peer, LinkId link, pb::Packet& packet) {
  LinkState& state = links_[link];
  packet.set_number(++state.packets_sent);
  packet.set_cluster(cluster_);
  packet.set_sender(raw(self_));
  packet.set_leaving(leaving_);
  if (!address_.empty()) packet.set_era(lineage_.era());
  if (!lineage_.rescues().empty()) *packet.mutable_lineage() = lineage_;
  if (!address_.empty() && !peer.address.empty()) {
    const Instant now = clock_.now();
    PeerClock::add_stamp(packet, clock_.steady());
    PeerClock::hide_stamp(packet, hides_clock_);
    packet.set_feature_level(raw(kNewestFeatureLevel));
    packet.set_nearest_ms(nearest_ / 1ms);
    if (peer.is_advertised && state.heard != peer.id) packet.set_recipient(raw(peer.id));
    peer.clock.add_echo(packet, now);
  }
  if (!address_.empty() && peer.address.empty()) {
    const Duration distance = std::max(nearest_, farthest_majority_);
    if (distance >= kNotableDistance) packet.set_nearest_ms(distance / 1ms);
  }
  roamtree::serialize(packet, outgoing_);
}

void Transport::transmit(LinkId link) {
  if (outgoing_.size() >= kLargeBytes) links_[link].large_due_at = flushed_at_ + kLargePeriod;
  if (outgoing_.size() >= kJumboBytes) links_[link].jumbo_due_at = flushed_at_ + kJumboPeriod;
  network_.send(link, outgoing_);
  meter_.note_packet();
  traffic_.packets_sent++;
  traffic_.bytes_sent += outgoing_.size();
}

pb::Packet* Transport::open(LinkId from, std::string_view bytes, Instant now) {
  const Principal* principal = network_.principal_of(from);
  const bool is_restricted = principal != nullptr && principal->role != Role::kServer;
  if (is_restricted && !is_permitted(from, *principal, bytes)) return nullptr;
  // A client hears only from servers, though it may know them by other names.
  const bool parsed = incoming_.parse(bytes, [&](PeerId sender) {
    return !is_restricted && (address_.empty() || !address_of(sender).empty());
  });
  incoming_from_ = from;
  pb::Packet& packet = incoming_.packet();
  const bool foreign = cluster_ != 0 && packet.cluster() != 0 && packet.cluster() != cluster_;
  if (const auto link = links_.find(from); parsed && foreign && link != links_.end()) {
    other_cluster_heard_at_ = now;
    other_cluster_address_ = address_of(link->second.dialled);
  }
  if (!parsed || packet.sender() == 0 || (foreign && !keep_only_greetings(incoming_))) {
    reject(from, parsed && foreign ? "another cluster's traffic" : "a malformed packet");
    return nullptr;
  }
  if (is_from_outdated_server(now)) return nullptr;
  meter_.note_packet();
  traffic_.packets_received++;
  traffic_.bytes_received += bytes.size();
  LinkState& state = links_[from];
  if (!foreign && is_misdirected(state, now)) {
    reject(from, "a packet by way of another server's address");
    return nullptr;
  }
  if (cluster_ != 0 && packet.cluster() == cluster_) {
    if (packet.has_lineage() && !address_.empty()) merge(packet.lineage(), lineage_);
    note_era(Era{packet.era()});
  }
  if (is_restricted) {
    if (!state.restricted) state.restricted = *principal;
    state.aliases.apply(*principal, packet);
  }
  if (packet.number() != 0 && !state.duplicates.is_new(packet.number())) {
    incoming_.drop_continuations();
  }

  Peer& peer = peer_for(PeerId{packet.sender()});
  if (state.heard != peer.id) {
    if (state.heard != kNobody) detach(state.heard, from);
    state.heard = peer.id;
    if (state.dialled != peer.id) peer.accepted = from;
  }
  if (!address_.empty() && !peer.address.empty()) network_.favour(from);
  peer.packet_at = now;
  if (packet.feature_level() != 0) peer.feature_level = FeatureLevel{packet.feature_level()};
  peer.unanswered_since = kNever;
  if ((packet.steady_ms() != 0 || address_.empty()) && !peer.address.empty()) {
    peer.clock.read_stamps(packet, *peer.packet_at, clock_);
  }
  if (packet.has_signal()) hear_signal(peer);
  // A newer link from this peer may have come and gone. And the copies of a cloned client share an
  // ID until they notice each other, so a client is answered where it last spoke.
  const bool is_client = !address_.empty() && peer.address.empty() && packet.steady_ms() == 0;
  if (peer.dialled == kNoLink && (peer.accepted == kNoLink || is_client)) peer.accepted = from;
  return &packet;
}

std::optional<FeatureLevel> Transport::feature_level_of(PeerId server) const {
  const auto found = peers_.find(server);
  return found == peers_.end() ? std::nullopt : found->second->feature_level;
}

void Transport::hear_signal(Peer& peer) {
  const std::optional<Duration> unexplained =
      peer.path.hear(incoming_.packet().signal(), meter_.signal(), *peer.packet_at);
  if (peer.address.empty())
    peer.needed_gap = flow::gap_needed_by_client(peer.path.signal(*peer.packet_at));
  // A client's word must not make a server seem slow.
  if (unexplained && !peer.address.empty()) meter_.note_unexplained_delay(*unexplained);
}

// Either end can tell. The dialler may never hear anything on the link, so it names the recipient.
// But a client cannot do that.
bool Transport::is_misdirected(LinkState& state, Instant now) {
  const pb::Packet& packet = incoming_.packet();
  if (packet.recipient() != 0 && PeerId{packet.recipient()} != self_) return true;
  if (state.dialled == kNobody || state.dialled == PeerId{packet.sender()}) return false;
  if (!peer_for(state.dialled).is_advertised) return false;
  state.misdirected_since = std::min(state.misdirected_since, now);
  return now - state.misdirected_since >= kMisdirectedLife;
}

// Only servers stamp their packets with the time.
bool Transport::is_from_outdated_server(Instant now) {
  const pb::Packet& packet = incoming_.packet();
  if (packet.steady_ms() == 0 || packet.feature_level() >= raw(least_level_)) return false;
  if (now >= may_warn_of_level_at_ && may_warn()) {
    may_warn_of_level_at_ = now + 1s;
    const std::string& address = address_of(PeerId{packet.sender()});
    const std::string name = address.empty() ? "a new server" : address;
    if (FeatureLevel{packet.feature_level()} < kOldestFeatureLevel) {
      spdlog::warn(
          "Ignoring {0}, whose roamtree is older than {1}, and cannot run beside this one. Upgrade "
          "every server to {1} first, or stop them all and start them with this program.",
          name, kOldestRelease);
    } else {
      spdlog::warn("Ignoring {}, whose roamtree is too old for feature level {}; upgrade it.", name,
                   raw(least_level_));
    }
  }
  return true;
}

bool Transport::for_each_reply(TakeReply take, std::optional<PassReply> pass) {
  if (incoming_.for_each_reply(take, pass)) return true;
  reject(incoming_from_, "a malformed reply");
  return false;
}

bool Transport::for_each_continuation(absl::FunctionRef<void(pb::Continuation&)> take) {
  const bool parsed = incoming_.for_each_continuation([&](pb::Continuation& continuation) {
    // If an earlier message has closed the link, the rest are lost with it.
    const auto state = links_.find(incoming_from_);
    if (state == links_.end()) return;
    if (state->second.restricted)
      state->second.aliases.apply(*state->second.restricted, continuation);
    take(continuation);
  });
  if (!parsed) reject(incoming_from_, "a malformed continuation");
  return parsed;
}

void Transport::reject(LinkId from, std::string_view what) {
  // A client keeps quiet: the default logger would write into its program's output.
  if (!address_.empty() && may_warn()) {
    spdlog::warn("Closed a connection that sent {}; check what is pointed at this address.", what);
  }
  network_.close(from);
  link_closed(from);
}

// Closes the link if the packet is forbidden. The library sends nothing forbidden, so nobody is
// owed an answer.
bool Transport::is_permitted(LinkId from, const Principal& principal, std::string_view bytes) {
  const std::optional<std::string> forbidden = find_forbidden(principal.role, bytes);
  if (!forbidden) return true;
  if (may_warn()) {
    spdlog::warn("Closed a connection from {}, which sent {}; the role {} may not.", principal.name,
                 *forbidden, name_of(principal.role));
  }
  network_.close(from);
  link_closed(from);
  return false;
}

PeerId Transport::link_closed(LinkId link) {
  const auto entry = links_.extract(link);
  if (entry.empty()) return kNobody;
  const PeerId dialled = entry.mapped().dialled;
  const PeerId heard = entry.mapped().heard;
  detach(dialled, link);
  detach(heard, link);
  const PeerId peer = heard != kNobody ? heard : dialled;
  return address_of(peer).empty() || has_link(peer) ? kNobody : peer;
}

void Transport::detach(PeerId id, LinkId link) {
  if (!peers_.contains(id)) return;
  Peer& peer = peer_for(id);
  // The messages are dropped even if there is another link, because whoever called `connect` may
  // now conclude that nothing was sent.
  if (open_link_to(peer) == link) {
    finish_reply();
    clear_messages(peer);
  }
  if (peer.accepted == link) peer.accepted = kNoLink;
  if (peer.dialled == link) {
    peer.dialled = kNoLink;
    peer.redial_at = clock_.now() + kRedialPause;
  }
  if (open_link_to(peer) == kNoLink && peer.address.empty() && peer.due_at == kNever) {
    forget(id);
  }
}

bool Transport::has_link(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr && open_link_to(*found) != kNoLink;
}

bool Transport::has_packet_for(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr && found->due_at != kNever;
}

bool Transport::is_down(PeerId server) const {
  const Peer* peer = find(server);
  if (peer == nullptr) return true;
  if (open_link_to(*peer) != kNoLink) return false;
  return peer->address.empty() || clock_.now() < peer->redial_at;
}

Duration Transport::silence_of(PeerId peer) const {
  const Peer* found = find(peer);
  return found == nullptr || !found->packet_at ? Duration::max() : clock_.now() - *found->packet_at;
}

const flow::Signal& Transport::signal_of(PeerId peer) const {
  static constexpr flow::Signal kIdle;
  if (peer == self_) return meter_.signal();
  const Peer* found = find(peer);
  return found != nullptr ? found->path.signal(flushed_at_) : kIdle;
}

Duration Transport::round_trip_to(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr ? found->path.round_trip() : 0ns;
}

Duration Transport::gap_to(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr ? gap_to(*found) : 0ns;
}

Instant Transport::unanswered_since(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr ? found->unanswered_since : kNever;
}

Instant Transport::last_sent_to(PeerId peer) const {
  const Peer* found = find(peer);
  return found == nullptr ? Instant{} : found->sent_at;
}

size_t Transport::backlog(PeerId peer) const {
  return has_link(peer) ? network_.backlog(open_link_to(*find(peer))) : 0;
}

Duration Transport::time_since_transfer(PeerId peer) const {
  return has_link(peer) ? network_.time_since_transfer(open_link_to(*find(peer))) : Duration::max();
}

size_t Transport::arriving_bytes(PeerId peer) const {
  return has_link(peer) ? network_.arriving_bytes(open_link_to(*find(peer))) : 0;
}

std::optional<HeardClock> Transport::clock_of(PeerId server) const {
  if (server == self_) {
    const Instant now = clock_.now();
    const SteadyTime own = clock_.steady();
    return HeardClock{.stamp = own, .heard_at = now, .most_ahead_ms = 0, .echoed_ms = own.ms};
  }
  const Peer* peer = find(server);
  return peer != nullptr ? peer->clock.heard() : std::nullopt;
}

WallTime Transport::groups_time() const {
  if (!groups_offset_ms_) return median_wall_clock();
  return WallTime((clock_.steady().ms + *groups_offset_ms_) * 1ms);
}

std::optional<Distance> Transport::distance_of(PeerId server) const {
  const Peer* peer = find(server);
  return peer != nullptr ? peer->clock.distance() : std::nullopt;
}

WallTime Transport::median_wall_clock(Instant now) const {
  std::vector<WallTime> readings = {clock_.wall()};
  for (const auto& [id, peer] : peers_) {
    const std::optional<WallTime> reading = peer->clock.wall_at(now);
    if (reading && id != self_) readings.push_back(*reading);
  }
  std::ranges::sort(readings);
  return readings[(readings.size() - 1) / 2];
}

Transport::Peer& Transport::peer_for(PeerId id) {
  if (find(id) == nullptr) {
    recent_peer_ = (peers_[id] = std::make_unique<Peer>(Peer{.id = id})).get();
  }
  return *recent_peer_;
}

const Transport::Peer* Transport::find(PeerId id) const {
  if (recent_peer_ != nullptr && recent_peer_->id == id) return recent_peer_;
  const auto found = peers_.find(id);
  return recent_peer_ = found == peers_.end() ? nullptr : found->second.get();
}

void Transport::forget(PeerId id) {
  recent_peer_ = nullptr;
  peers_.erase(id);
}

// Two servers that dialled each other both settle on the link that the lower ID opened, so that
// TCP's acknowledgements ride on the answers. A client keeps to the link that `connect` named.
LinkId Transport::open_link_to(const Peer& peer) const {
  const bool defers = !address_.empty() && peer.id < self_;
  if (peer.accepted != kNoLink && (peer.dialled == kNoLink || defers)) return peer.accepted;
  return peer.dialled;
}

LinkId Transport::link_to(Peer& peer) {
  if (const LinkId link = open_link_to(peer); link != kNoLink) return link;
  if (is_down(peer.id)) return kNoLink;
  peer.dialled = network_.dial(peer.address);
  links_[peer.dialled].dialled = peer.id;
  return peer.dialled;
}

}  // namespace roamtree::net

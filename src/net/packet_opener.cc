#include "net/packet_opener.h"

#include <spdlog/spdlog.h>

#include "base/keys.h"
#include "flow/batching.h"
#include "net/lineage.h"
#include "net/permissions.h"
#include "net/warnings.h"

namespace roamtree::net {
namespace {

// How long a link is still used once the wrong server has answered on it. That server passes a
// client's calls on, so the client is served while its name stays stale.
constexpr Duration kMisdirectedLife = 2s;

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

}  // namespace

pb::Packet* PacketOpener::open(LinkId from, std::string_view bytes, Instant now) {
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
  state.heard_at = now;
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
  peer.packet_at = latest_packet_at_ = now;
  peer.unanswered_since = kNever;
  if ((packet.steady_ms() != 0 || address_.empty()) && !peer.address.empty()) {
    peer.clock.read_stamps(packet, *peer.packet_at, clock_);
  }
  if (packet.has_signal()) hear_signal(peer);
  if (const std::optional<Distance> distance = peer.clock.distance();
      distance && peer.clock.measured_at() == now) {
    peer.queue.note_round_trip(distance->round_trip, peer.path.round_trip(), now);
  }
  for (const pb::CallWaits& trace : packet.traces()) tracer_.receive(trace, now);
  // A newer link from this peer may have come and gone. And the copies of a cloned client share an
  // ID until they notice each other, so a client is answered where it last spoke.
  const bool is_client = !address_.empty() && peer.address.empty() && packet.steady_ms() == 0;
  if (peer.dialled == kNoLink && (peer.accepted == kNoLink || is_client)) peer.accepted = from;
  return &packet;
}

const std::string& PacketOpener::dialled_address() const {
  const auto link = links_.find(incoming_from_);
  return address_of(link == links_.end() ? kNobody : link->second.dialled);
}

void PacketOpener::hear_signal(Peer& peer) {
  const std::optional<Duration> unexplained =
      peer.path.hear(incoming_.packet().signal(), meter_.signal(),
                     traffic_.bytes_sent + traffic_.bytes_received, *peer.packet_at);
  if (peer.address.empty())
    peer.needed_gap = flow::gap_needed_by_client(peer.path.signal(*peer.packet_at));
  // A client's word must not make a server seem slow.
  if (unexplained && !peer.address.empty()) meter_.note_unexplained_delay(*unexplained);
}

// Either end can tell. The dialler may never hear anything on the link, so it names the recipient.
// But a client cannot do that.
bool PacketOpener::is_misdirected(LinkState& state, Instant now) {
  const pb::Packet& packet = incoming_.packet();
  if (packet.recipient() != 0 && PeerId{packet.recipient()} != self_) return true;
  if (state.dialled == kNobody || state.dialled == PeerId{packet.sender()}) return false;
  if (!peer_for(state.dialled).is_advertised) return false;
  state.misdirected_since = std::min(state.misdirected_since, now);
  return now - state.misdirected_since >= kMisdirectedLife;
}

// Only servers stamp their packets with the time.
bool PacketOpener::is_from_outdated_server(Instant now) {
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

bool PacketOpener::for_each_reply(TakeReply take, std::optional<PassReply> pass) {
  if (incoming_.for_each_reply(take, pass)) return true;
  reject(incoming_from_, "a malformed reply");
  return false;
}

bool PacketOpener::for_each_continuation(absl::FunctionRef<void(pb::Continuation&)> take) {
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

bool PacketOpener::for_each_call_section(absl::FunctionRef<void(CallSection&)> take) {
  for (FieldReader field(incoming_.call_sections()); field.next();) {
    if (field.tag() != bytes_tag(pb::Packet::kCallSectionsFieldNumber)) continue;
    const auto state = links_.find(incoming_from_);
    if (state == links_.end()) return false;
    CallSection section{.sender = PeerId{incoming_.packet().sender()}};
    if (!read_section(field.bytes(), section)) {
      reject(incoming_from_, "a section with a malformed header");
      return false;
    }
    if (state->second.restricted) {
      state->second.aliases.apply(*state->second.restricted, section.header);
    }
    if (section.header.way == CallHeader::Way::kForwarded) take_as_sent_here(self_, section);
    take(section);
  }
  return true;
}

void PacketOpener::reject(LinkId from, std::string_view what) {
  // A client keeps quiet: the default logger would write into its program's output.
  if (!address_.empty() && may_warn()) {
    spdlog::warn("Closed a connection that sent {}; check what is pointed at this address.", what);
  }
  network_.close(from);
  link_closed(from);
}

// Closes the link if the packet is forbidden. The library sends nothing forbidden, so nobody is
// owed an answer.
bool PacketOpener::is_permitted(LinkId from, const Principal& principal, std::string_view bytes) {
  const std::optional<std::string> forbidden = find_forbidden(principal.role, bytes);
  if (!forbidden) return true;
  if (may_warn()) {
    spdlog::warn("Closed a connection from {}, which sent {}; the role {} may not.",
                 escape(principal.name), *forbidden, name_of(principal.role));
  }
  network_.close(from);
  link_closed(from);
  return false;
}

}  // namespace roamtree::net

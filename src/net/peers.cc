#include "net/peers.h"

#include <algorithm>
#include <vector>

namespace roamtree::net {
namespace {

// Short against an election, so that a server is found soon after it returns.
constexpr Duration kRedialPause = 50ms;
// With more servers, a link to each would take much of the usual limit of 1,024 descriptors.
constexpr size_t kMostServersWithLastingLinks = 200;
// A link is closed once it has been idle for this long. The other end allows for half as long.
constexpr Duration kIdleServerLinkLife = 60s;
constexpr Duration kLinkSweepInterval = 10s;

}  // namespace

PeerId Peers::introduce(const std::string& address) {
  Peer& peer = peer_for(server_id(address));
  peer.address = address;
  return peer.id;
}

PeerId Peers::introduce_advertised(const std::string& address) {
  const PeerId server = introduce(address);
  peer_for(server).is_advertised = true;
  return server;
}

const std::string& Peers::address_of(PeerId peer) const {
  static const std::string unknown;
  if (peer == self_) return address_;
  const Peer* found = find(peer);
  return found != nullptr ? found->address : unknown;
}

LinkId Peers::connect(PeerId peer) { return is_down(peer) ? kNoLink : link_to(peer_for(peer)); }

void Peers::hang_up(PeerId server) {
  const LinkId link = peer_for(server).dialled;
  if (link == kNoLink) return;
  network_.close(link);
  link_closed(link);
}

void Peers::hang_up_if_idle(PeerId server, Duration length) {
  Peer& peer = peer_for(server);
  const Duration idle =
      std::min({clock_.now() - peer.sent_at, silence_of(server), time_since_transfer(server)});
  if (peer.due_at != kNever || idle < length) return;
  hang_up(server);
  peer.redial_at = {};
}

void Peers::set_cluster_size(size_t servers) {
  closes_idle_links_ = !address_.empty() && servers > kMostServersWithLastingLinks;
}

void Peers::close_idle_links(Instant now) {
  if (!closes_idle_links_ || now < next_sweep_at_) return;
  next_sweep_at_ = now + kLinkSweepInterval;
  std::vector<std::pair<LinkId, PeerId>> idle;
  for (const auto& [link, state] : links_) {
    if (state.dialled == kNobody) continue;
    const Peer& peer = peer_for(state.dialled);
    const Instant used_at = std::max({state.heard_at, state.sent_at, peer.dialled_at});
    const bool is_wanted = peer.due_at != kNever && open_link_to(peer) == link;
    if (now - used_at >= kIdleServerLinkLife && !is_wanted &&
        network_.time_since_transfer(link) >= kIdleServerLinkLife) {
      idle.emplace_back(link, peer.id);
    }
  }
  // In an order that the simulator can repeat.
  std::ranges::sort(idle);
  for (const auto& [link, server] : idle) {
    network_.close(link);
    link_closed(link);
    peer_for(server).redial_at = {};
  }
}

PeerId Peers::link_closed(LinkId link) {
  const auto entry = links_.extract(link);
  if (entry.empty()) return kNobody;
  const PeerId dialled = entry.mapped().dialled;
  const PeerId heard = entry.mapped().heard;
  detach(dialled, link);
  detach(heard, link);
  const bool was_idle = closes_idle_links_ && dialled == kNobody &&
                        clock_.now() - entry.mapped().heard_at >= kIdleServerLinkLife / 2;
  if (was_idle) return kNobody;
  const PeerId peer = heard != kNobody ? heard : dialled;
  return address_of(peer).empty() || has_link(peer) ? kNobody : peer;
}

void Peers::detach(PeerId id, LinkId link) {
  if (!peers_.contains(id)) return;
  Peer& peer = peer_for(id);
  // The messages are dropped even if there is another link, because whoever called `connect` may
  // now conclude that nothing was sent.
  if (open_link_to(peer) == link) drop_messages(peer);
  if (peer.accepted == link) peer.accepted = kNoLink;
  if (peer.dialled == link) {
    peer.dialled = kNoLink;
    peer.redial_at = clock_.now() + kRedialPause;
  }
  if (open_link_to(peer) == kNoLink && peer.address.empty() && peer.due_at == kNever) {
    forget(id);
  }
}

bool Peers::has_link(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr && open_link_to(*found) != kNoLink;
}

bool Peers::is_down(PeerId server) const {
  const Peer* peer = find(server);
  if (peer == nullptr) return true;
  if (open_link_to(*peer) != kNoLink) return false;
  return peer->address.empty() || clock_.now() < peer->redial_at;
}

Duration Peers::silence_of(PeerId peer) const {
  const Peer* found = find(peer);
  return found == nullptr || !found->packet_at ? Duration::max() : clock_.now() - *found->packet_at;
}

Duration Peers::round_trip_to(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr ? found->path.round_trip() : 0ns;
}

Instant Peers::unanswered_since(PeerId peer) const {
  const Peer* found = find(peer);
  return found != nullptr ? found->unanswered_since : kNever;
}

bool Peers::was_heard_within(PeerId peer, Duration length) const {
  const Peer* found = find(peer);
  return found != nullptr && found->packet_at > latest_packet_at_ - length;
}

Instant Peers::last_heard_from(PeerId peer) const {
  const Peer* found = find(peer);
  return found == nullptr ? Instant{} : found->packet_at.value_or(Instant{});
}

Instant Peers::last_sent_to(PeerId peer) const {
  const Peer* found = find(peer);
  return found == nullptr ? Instant{} : found->sent_at;
}

Instant Peers::last_dialled(PeerId server) const {
  const Peer* found = find(server);
  return found == nullptr ? Instant{} : found->dialled_at;
}

size_t Peers::backlog(PeerId peer) const {
  return has_link(peer) ? network_.backlog(open_link_to(*find(peer))) : 0;
}

Duration Peers::time_since_transfer(PeerId peer) const {
  return has_link(peer) ? network_.time_since_transfer(open_link_to(*find(peer))) : Duration::max();
}

size_t Peers::arriving_bytes(PeerId peer) const {
  return has_link(peer) ? network_.arriving_bytes(open_link_to(*find(peer))) : 0;
}

std::optional<HeardClock> Peers::clock_of(PeerId server) const {
  if (server == self_) {
    const Instant now = clock_.now();
    const SteadyTime own = clock_.steady();
    return HeardClock{.stamp = own, .heard_at = now, .most_ahead_ms = 0, .echoed_ms = own.ms};
  }
  const Peer* peer = find(server);
  return peer != nullptr ? peer->clock.heard() : std::nullopt;
}

WallTime Peers::groups_time() const {
  if (!groups_offset_ms_) return median_wall_clock();
  return WallTime((clock_.steady().ms + *groups_offset_ms_) * 1ms);
}

std::optional<Distance> Peers::distance_of(PeerId server) const {
  const Peer* peer = find(server);
  return peer != nullptr ? peer->clock.distance() : std::nullopt;
}

WallTime Peers::median_wall_clock(Instant now) const {
  std::vector<WallTime> readings = {clock_.wall()};
  for (const auto& [id, peer] : peers_) {
    const std::optional<WallTime> reading = peer->clock.wall_at(now);
    if (reading && id != self_) readings.push_back(*reading);
  }
  std::ranges::sort(readings);
  return readings[(readings.size() - 1) / 2];
}

Peers::Peer& Peers::peer_for(PeerId id) {
  if (find(id) == nullptr) {
    recent_peer_ = (peers_[id] = std::make_unique<Peer>(Peer{.id = id})).get();
  }
  return *recent_peer_;
}

const Peers::Peer* Peers::find(PeerId id) const {
  if (recent_peer_ != nullptr && recent_peer_->id == id) return recent_peer_;
  const auto found = peers_.find(id);
  return recent_peer_ = found == peers_.end() ? nullptr : found->second.get();
}

void Peers::forget(PeerId id) {
  recent_peer_ = nullptr;
  peers_.erase(id);
}

// Two servers that dialled each other both settle on the link that the lower ID opened, so that
// TCP's acknowledgements ride on the answers. A client keeps to the link that `connect` named.
LinkId Peers::open_link_to(const Peer& peer) const {
  const bool defers = !address_.empty() && peer.id < self_;
  if (peer.accepted != kNoLink && (peer.dialled == kNoLink || defers)) return peer.accepted;
  return peer.dialled;
}

LinkId Peers::link_to(Peer& peer) {
  if (const LinkId link = open_link_to(peer); link != kNoLink) return link;
  if (is_down(peer.id)) return kNoLink;
  peer.dialled = network_.dial(peer.address);
  peer.dialled_at = clock_.now();
  links_[peer.dialled].dialled = peer.id;
  return peer.dialled;
}

}  // namespace roamtree::net

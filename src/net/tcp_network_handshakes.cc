// How long a TcpNetwork waits for its links to connect.
//
// Until it greets, a far server looks like a paused one. So a client's dial fails on time, and its
// packets are dropped, but its connection is kept as a *late link*, of which the process knows
// nothing. An address has at most one. Later dials to it make connections of their own, and take
// the late link instead if that is greeted first. The side that accepts waits as long for such a
// client, provided that it has few other handshakes.
#include "net/tcp_network.h"

#include <algorithm>

namespace roamtree::net {
namespace {

// How many of the oldest handshakes are compared when one must make way.
constexpr size_t kEvictionCandidates = 32;
// Handshakes are few while they are within their limits divided by this.
constexpr size_t kFewHandshakesDivisor = 8;

}  // namespace

Duration TcpNetwork::time_to_connect(const Slot& slot) const {
  if (settings_.tls) return settings_.connect_timeout + settings_.tls_timeout;
  return settings_.connect_timeout + (may_be_far_ || slot.share ? settings_.far_timeout : 0s);
}

void TcpNetwork::set_deadline(LinkId link, Slot& slot) {
  slot.connecting_since = clock_.now();
  Duration allowed = time_to_connect(slot);
  // A client's kernel is told to keep trying, so a machine that is silent is noticed here.
  if (!listener_) allowed = std::min(allowed, settings_.silence_timeout);
  set_deadline(link, slot, slot.connecting_since + allowed);
}

void TcpNetwork::set_deadline(LinkId link, Slot& slot, Instant deadline) {
  slot.connect_by = deadline;
  const auto later = std::ranges::upper_bound(handshakes_, deadline, {}, &Handshake::deadline);
  handshakes_.insert(later, {deadline, link});
}

bool TcpNetwork::is_current(const Handshake& handshake) const {
  const Slot* slot = find(handshake.link);
  return slot != nullptr && (slot->is_late || !slot->link.is_connected()) &&
         slot->connect_by == handshake.deadline;
}

void TcpNetwork::expire_handshakes() {
  while (!handshakes_.empty()) {
    const Handshake first = handshakes_.front();
    const bool counts = is_current(first);
    if (counts && clock_.now() < first.deadline) return;
    handshakes_.pop_front();
    if (!counts) continue;
    Slot& slot = *find(first.link);
    if (const Instant extended = extended_deadline(slot); extended > clock_.now()) {
      set_deadline(first.link, slot, extended);
      continue;
    }
    failed_.push_back(first.link);
    slot.share.end_handshake();
    if (slot.is_late) continue;
    slot.has_timed_out = true;
    // A client that has a link must not be slower to give up a server that is paused.
    const auto is_connected = [](const auto& entry) { return entry.second->link.is_connected(); };
    may_be_far_ = may_be_far_ || (!listener_ && std::ranges::none_of(slots_, is_connected));
  }
}

Instant TcpNetwork::extended_deadline(const Slot& slot) const {
  if (!slot.share) {
    return slot.is_late || slot.link.awaits_machine()
               ? slot.connect_by
               : slot.connecting_since + time_to_connect(slot);
  }
  const bool are_few =
      quotas_.handshakes() <= settings_.max_handshakes / kFewHandshakesDivisor &&
      slot.share.handshakes_of_host() <= settings_.per_host.max_handshakes / kFewHandshakesDivisor;
  if (!are_few) return slot.connect_by;
  return std::min(clock_.now() + settings_.connect_timeout,
                  slot.connecting_since + settings_.late_timeout);
}

void TcpNetwork::keep_as_late_link(std::unique_ptr<Slot> slot) {
  if (listener_ || !slot->has_timed_out || !slot->link.has_socket() || slot->link.is_broken())
    return;
  absl::erase_if(late_links_, [&](const auto& entry) { return find(entry.second) == nullptr; });
  if (late_links_.contains(slot->link.peer())) return;
  const LinkId late{++last_link_};
  late_links_[slot->link.peer()] = late;
  slot->link.exchange_outbox({});
  slot->is_late = true;
  slot->known = slot->has_timed_out = false;
  set_deadline(late, *slot, slot->connecting_since + settings_.late_timeout);
  put_under(late, std::move(slot));
}

LinkId TcpNetwork::late_link_to(const std::string& address) const {
  const auto found = late_links_.find(address);
  return found != late_links_.end() ? found->second : kNoLink;
}

void TcpNetwork::give_to_waiting_dial(LinkId late) {
  const auto dial = std::ranges::find_if(slots_, [&](const auto& entry) {
    const Link& link = entry.second->link;
    return !link.is_connected() && link.peer() == find(late)->link.peer() &&
           std::ranges::count(failed_, entry.first) == 0;
  });
  if (dial == slots_.end()) return;
  const LinkId link = dial->first;
  std::unique_ptr<Slot> slot = std::move(slots_.extract(late).mapped());
  slot->link.exchange_outbox(find(link)->link.exchange_outbox({}));
  slot->is_late = false;
  slot->known = true;
  close(link);
  put_under(link, std::move(slot));
}

void TcpNetwork::put_under(LinkId link, std::unique_ptr<Slot> moved) {
  Slot& slot = *(slots_[link] = std::move(moved));
  if (!poller_.change_tag(slot.link.socket(), static_cast<uint64_t>(link))) failed_.push_back(link);
  slot.readable = slot.writable = false;
  mark_readable(link, slot);
  mark_writable(link, slot);
}

// An honest dialler is done in a moment, so the oldest are the likeliest not to be one. Of those it
// closes one that has had no answer yet, if there is one, and from the host that has the most.
void TcpNetwork::end_an_old_handshake() {
  std::vector<Handshake> oldest;
  for (size_t accepted = 0; accepted < kEvictionCandidates && !handshakes_.empty();
       handshakes_.pop_front()) {
    if (!is_current(handshakes_.front())) continue;
    oldest.push_back(handshakes_.front());
    if (find(oldest.back().link)->share) accepted++;
  }
  handshakes_.insert(handshakes_.begin(), oldest.begin(), oldest.end());
  std::erase_if(oldest, [&](const Handshake& handshake) { return !find(handshake.link)->share; });
  const auto chosen = std::ranges::max_element(oldest, {}, [&](const Handshake& handshake) {
    const Slot& slot = *find(handshake.link);
    return std::pair(!slot.link.has_sent(), slot.share.handshakes_of_host());
  });
  if (chosen != oldest.end()) close(chosen->link);
}

}  // namespace roamtree::net

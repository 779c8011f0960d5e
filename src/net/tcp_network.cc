#include "net/tcp_network.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <limits>

#include "base/check.h"
#include "net/credentials.h"
#include "net/warnings.h"

namespace roamtree::net {
namespace {

// Links are tagged with their IDs, which count from one.
constexpr uint64_t kListenerTag = std::numeric_limits<uint64_t>::max();
// The most that one link is read in a turn, so that a bulk transfer cannot starve the rest.
constexpr size_t kReadBytes = 256 << 10;
// Limited, so that many clients arriving at once do not hold up those being served.
constexpr int kAcceptsPerTurn = 64;
// How long to leave connections waiting when there is no room for them.
constexpr Duration kAcceptPause = 1s;
// The reserve has this share of the descriptors, or of the links if those are fewer.
constexpr size_t kReserveDivisor = 16;
// Longer than any pause before a link is dialled again.
constexpr Duration kLateAnswerLife = 10s;
constexpr Instant kAtOnce{};

bool is_established(const Link& link) {
  return link.tls() != nullptr && link.tls()->is_established();
}

}  // namespace

TcpNetwork::TcpNetwork(const LinkSettings& settings, const Clock& clock, Poller& poller,
                       Turns& turns)
    : settings_(settings),
      clock_(clock),
      poller_(poller),
      turns_(turns),
      quotas_(settings.per_host),
      backoff_(clock.now().time_since_epoch().count()),
      read_buffer_(settings.tls ? 2 * kReadBytes : kReadBytes),
      resolver_([this](const Address& address, std::optional<Endpoint> endpoint) {
        const std::scoped_lock lock(resolved_mutex_);
        resolved_.push_back({address.to_string(), endpoint});
        poller_.wake();
      }) {}

std::optional<std::string> TcpNetwork::listen(const std::string& address) {
  auto listener = listen_on(address);
  if (auto* problem = std::get_if<std::string>(&listener)) return std::move(*problem);
  listener_ = std::get<Descriptor>(std::move(listener));
  if (settings_.tls) worker_ = std::make_unique<HandshakeWorker>([this] { poller_.wake(); });
  if (poller_.watch(listener_, kListenerTag)) return std::nullopt;
  return "Cannot watch another socket; raise fs.epoll.max_user_watches.";
}

LinkId TcpNetwork::dial(const std::string& address) {
  const std::optional<Address> parsed = Address::parse(address);
  const LinkId link = add_link(parsed ? parsed->to_string() : address);
  Slot& slot = *find(link);
  slot.known = true;
  if (const LinkId late = late_link_to(slot.link.peer()); find(late) != nullptr) {
    mark_readable(late, *find(late));
  }
  // With its port, a server's address is no dialler's host, and so has a share of its own.
  if (worker_) slot.link.use_worker(*worker_, slot.link.peer(), static_cast<uint64_t>(link));
  if (!parsed || backoff_.must_wait(slot.link.peer(), clock_.now())) {
    failed_.push_back(link);
  } else if (const std::optional<Endpoint> endpoint = Endpoint::from_number(*parsed)) {
    connect(link, endpoint);
  } else if (const auto late = late_answers_.extract(slot.link.peer());
             late && clock_.now() - late.mapped().at < kLateAnswerLife) {
    connect(link, late.mapped().endpoint);
  } else if (!resolver_.look_up(*parsed)) {
    last_refusal_ = fmt::format(
        "No thread could be started to look up {}; raise the limit on threads.", parsed->host);
    failed_.push_back(link);
  }
  return link;
}

void TcpNetwork::send_joined(LinkId link, std::string_view start, std::string_view rest) {
  Slot* slot = find(link);
  if (slot == nullptr || slot->link.is_broken()) return;
  const size_t bytes = start.size() + rest.size();
  if (bytes > kMaxPacketBytes) {
    slot->link.abandon("a packet for it was over the size limit; please report this as a bug");
  } else if (slot->link.backlog() + bytes > settings_.max_backlog_bytes) {
    slot->link.abandon("it does not read what it is sent; check whether it is overloaded");
  } else {
    slot->link.enqueue(start, rest);
  }
  mark_writable(link, *slot);
}

size_t TcpNetwork::backlog(LinkId link) const {
  const Slot* slot = find(link);
  if (slot == nullptr) return 0;
  // A real wire holds no more than TCP's window, so senders must be held back here too.
  constexpr size_t kMostBytesOnWire = 4 << 20;
  return slot->link.backlog() - std::min(slot->link.delayed_bytes(), kMostBytesOnWire);
}

Duration TcpNetwork::time_since_transfer(LinkId link) const {
  const Slot* slot = find(link);
  if (slot == nullptr || !slot->link.is_connected()) return Duration::max();
  return std::min(slot->link.time_since_upload_moved(),
                  slot->partly_read_at ? clock_.now() - *slot->partly_read_at : Duration::max());
}

size_t TcpNetwork::arriving_bytes(LinkId link) const {
  const Slot* slot = find(link);
  return slot != nullptr ? slot->link.arriving_bytes() : 0;
}

void TcpNetwork::close(LinkId link) {
  if (auto entry = slots_.extract(link)) closed_.push_back(std::move(entry.mapped()));
}

void TcpNetwork::favour(LinkId link) {
  Slot* slot = find(link);
  if (slot == nullptr || std::exchange(slot->favoured, true)) return;
  favours_any_ = true;
  slot->owner += " server";
}

const Principal* TcpNetwork::principal_of(LinkId link) const {
  if (!settings_.tls) return nullptr;
  const Slot* slot = find(link);
  RT_CHECK(slot != nullptr);
  return &slot->link.tls()->principal().value();
}

std::string_view TcpNetwork::owner_of(LinkId link) const {
  const Slot* slot = find(link);
  if (slot == nullptr) return {};
  return slot->share ? slot->owner : slot->link.peer();
}

void TcpNetwork::note(std::span<const epoll_event> events) {
  for (const epoll_event& event : events) {
    const LinkId link{event.data.u64};
    if (event.data.u64 == kListenerTag) {
      if (accept_at_ == kNever) accept_at_ = kAtOnce;
    } else if (event.data.u64 == Poller::kWakeTag) {
      connect_resolved();
      note_worker_steps();
    } else if (Slot* slot = find(link)) {
      const bool ended = (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
      if (ended) slot->link.note_hang_up();
      slot->was_reset |= (event.events & EPOLLERR) != 0;
      if (ended || (event.events & EPOLLIN) != 0) mark_readable(link, *slot);
      if ((event.events & EPOLLOUT) != 0 && slot->link.backlog() > 0) mark_writable(link, *slot);
    }
  }
}

size_t TcpNetwork::deliver(Process& process) {
  if (accept_at_ != kNever && accept_at_ <= clock_.now()) accept_waiting();
  if (settings_.tls) clock_watch_.look(clock_.now());
  behind_ = false;
  handshake_time_this_turn_ = {};
  const size_t packets = read_fairly(process);
  expire_handshakes();
  report_closed(process);
  return packets;
}

size_t TcpNetwork::read_fairly(Process& process) {
  reading_.swap(readable_);
  const bool was_contended = std::exchange(contended_, false);
  if (was_contended) {
    std::erase_if(reading_, [&](LinkId link) { return find(link) == nullptr; });
    std::ranges::stable_sort(reading_, {}, [&](LinkId link) { return find(link)->time_served; });
  }
  size_t packets = 0;
  Duration spent{};
  const auto note_waiting = [&](const Slot& slot) {
    if (!std::exchange(contended_, true)) least_time_served_ = slot.time_served;
    least_time_served_ = std::min(least_time_served_, slot.time_served);
  };
  const auto serve = [&](LinkId link) {
    // The slot outlives the turn, even if the process closes its link.
    Slot* slot = find(link);
    if (slot == nullptr || !slot->is_from_client()) {
      packets += read(link, process);
    } else if (spent < settings_.client_time_per_turn) {
      const Instant began = clock_.now();
      packets += read(link, process, began + settings_.client_time_per_turn - spent);
      const Duration took = clock_.now() - began;
      spent += took;
      // A link that was interrupted goes behind those that have waited meanwhile.
      const bool was_interrupted = slot->readable && slot->link.has_rest();
      if (was_interrupted) note_waiting(*slot);
      if (!was_contended && !was_interrupted) return;
      slot->time_served += took;
      owners_.charge(slot->owner, took);
    } else {
      note_waiting(*slot);
      readable_.push_back(link);
    }
  };
  for (const LinkId link : reading_) {
    const Slot* slot = was_contended ? find(link) : nullptr;
    if (slot != nullptr && slot->is_from_client()) {
      owners_.push({slot->owner, static_cast<uint64_t>(link)}, FairQueue::Stage::kContinues);
    } else {
      serve(link);
    }
  }
  while (!owners_.empty() && spent < settings_.client_time_per_turn) {
    serve(LinkId{owners_.pop().id});
  }
  for (const uint64_t link : owners_.take_all()) serve(LinkId{link});
  behind_ |= contended_;
  reading_.clear();
  return packets;
}

size_t TcpNetwork::deliver_favoured(Process& process) {
  size_t packets = 0;
  reading_.swap(readable_);
  for (const LinkId link : reading_) {
    if (const Slot* slot = find(link); slot != nullptr && slot->favoured) {
      packets += read(link, process);
    } else {
      readable_.push_back(link);
    }
  }
  reading_.clear();
  return packets;
}

void TcpNetwork::flush() {
  const Instant now = clock_.now();
  next_flush_ = kNever;
  std::erase_if(writable_, [&](LinkId link) {
    Slot* slot = find(link);
    if (slot == nullptr) return true;
    const Instant again = slot->link.write(now);
    enforce_quota(*slot);
    if (slot->link.is_broken()) failed_.push_back(link);
    next_flush_ = std::min(next_flush_, again);
    // A link whose socket is full is listed again when the poller reports room.
    slot->writable = again != kNever;
    return !slot->writable;
  });
  closed_.clear();
}

Instant TcpNetwork::next_delivery() const {
  if (!readable_.empty() || !failed_.empty()) return kAtOnce;
  return std::min({accept_at_, clock_watch_.due(),
                   handshakes_.empty() ? kNever : handshakes_.front().deadline});
}

TcpNetwork::Slot* TcpNetwork::find(LinkId link) const {
  const auto found = slots_.find(link);
  return found != slots_.end() ? found->second.get() : nullptr;
}

LinkId TcpNetwork::add_link(std::string peer) {
  const LinkId link{++last_link_};
  slots_[link] = std::make_unique<Slot>(Slot{Link(std::move(peer), settings_.round_trip / 2)});
  set_deadline(link, *find(link));
  return link;
}

void TcpNetwork::note_worker_steps() {
  if (!worker_) return;
  for (const uint64_t tag : worker_->take_done()) {
    if (Slot* slot = find(LinkId{tag})) mark_readable(LinkId{tag}, *slot);
  }
}

Duration TcpNetwork::retransmission_limit() const {
  return std::max(settings_.silence_timeout, time_to_find_smaller_mtu());
}

void TcpNetwork::connect(LinkId link, const std::optional<Endpoint>& endpoint) {
  const Duration silence = listener_ ? retransmission_limit() : settings_.late_timeout;
  Descriptor socket = endpoint ? begin_connect(*endpoint, silence) : Descriptor();
  if (socket && settings_.resets_at_close) reset_at_close(socket);
  if (endpoint && !socket && (errno == EMFILE || errno == ENFILE)) {
    last_refusal_ = "This process has no file descriptor left to connect with; raise ulimit -n.";
  }
  if (settings_.spares_descriptors && !can_be_spared(socket, Use::kUpkeep)) socket = {};
  if (socket && poller_.watch(socket, static_cast<uint64_t>(link))) {
    find(link)->link.attach_dialled(std::move(socket), settings_.tls.get());
    if (find(link)->link.is_broken()) failed_.push_back(link);
  } else {
    failed_.push_back(link);
  }
}

void TcpNetwork::connect_resolved() {
  const std::scoped_lock lock(resolved_mutex_);
  for (const auto& [address, endpoint] : resolved_) {
    std::vector<LinkId> waiting;
    for (const Handshake& handshake : handshakes_) {
      if (!is_current(handshake)) continue;
      const Link& link = find(handshake.link)->link;
      if (!link.has_socket() && link.peer() == address) waiting.push_back(handshake.link);
    }
    if (endpoint && waiting.empty()) late_answers_[address] = {*endpoint, clock_.now()};
    for (const LinkId link : waiting) {
      // The lookup may have used nearly all its time.
      set_deadline(link, *find(link));
      connect(link, endpoint);
    }
  }
  resolved_.clear();
}

void TcpNetwork::accept_waiting() {
  const Duration silence = retransmission_limit();
  for (int accepted = 0; accepted < kAcceptsPerTurn; accepted++) {
    Endpoint from;
    const bool full = slots_.size() >= settings_.max_links;
    Descriptor socket = full ? Descriptor() : accept_from(listener_, from, silence);
    if (socket) {
      admit(std::move(socket), from.address());
    } else if (full || errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS) {
      warnings().warn(
          "No room for more than {} connections; use fewer clients, or raise ulimit -n.",
          slots_.size());
      accept_at_ = clock_.now() + kAcceptPause;
      return;
    } else if (errno == EAGAIN) {
      accept_at_ = kNever;
      return;
    }
  }
}

void TcpNetwork::admit(Descriptor socket, const Address& from) {
  if (!can_be_spared(socket, Use::kUpkeep)) {
    if (may_warn()) {
      warnings().warn("Rejected {} for lack of descriptors; raise ulimit -n.", from.host);
    }
    return;
  }
  Quotas::Share share = quotas_.admit(from.host);
  if (!share) {
    if (may_warn()) warnings().warn("Rejected {}: it has too many connections.", from.host);
    return;
  }
  if (quotas_.handshakes() > settings_.max_handshakes) end_an_old_handshake();
  const LinkId link = add_link(from.to_string());
  if (!can_be_spared(socket, Use::kClient) ||
      slots_.size() > settings_.max_links - settings_.max_links / kReserveDivisor * 2) {
    add_to_reserve(link);
  }
  Slot& slot = *find(link);
  slot.share = std::move(share);
  slot.owner = from.host;
  // Any dialler may be far away.
  if (!settings_.tls) set_deadline(link, slot);
  if (worker_) slot.link.use_worker(*worker_, from.host, static_cast<uint64_t>(link));
  // If the socket cannot be watched, the link is left for its handshake to time out.
  if (!poller_.watch(socket, static_cast<uint64_t>(link))) return;
  slot.link.attach_accepted(std::move(socket), settings_.tls.get());
}

void TcpNetwork::add_to_reserve(LinkId link) {
  std::erase_if(reserve_,
                [&](LinkId each) { return find(each) == nullptr || find(each)->favoured; });
  reserve_.push_back(link);
  if (reserve_.size() <= std::min(descriptor_limit(), settings_.max_links) / kReserveDivisor)
    return;
  if (may_warn()) {
    warnings().warn(
        "No room for more than {} connections, so new ones replace each other; use fewer clients, "
        "or raise ulimit -n.",
        slots_.size());
  }
  failed_.push_back(reserve_.front());
  reserve_.pop_front();
}

size_t TcpNetwork::read(LinkId link, Process& process, Instant until) {
  Slot* slot = find(link);
  if (slot == nullptr) return 0;
  slot->readable = false;
  const bool was_connected = slot->link.is_connected();
  // The client has left, and whoever ran it may have made other calls since (client/giving_up.h).
  if (slot->was_reset && was_connected && slot->is_from_client()) {
    failed_.push_back(link);
    return 0;
  }
  const bool was_established = is_established(slot->link);
  const bool more = slot->share.is_in_handshake() && settings_.tls ? read_handshake(*slot)
                                                                   : slot->link.read(read_buffer_);
  // This reads the end of the handshake too, which may come together with packets.
  std::optional<std::string_view> packet = slot->link.next_packet();
  if (!was_connected && slot->link.is_connected() && settings_.tls) {
    const Principal& holder = *principal_of(link);
    slot->owner += fmt::format(" {} {}", name_of(holder.role), holder.name);
  }
  if (packet && slot->is_late) {
    slot->link.abandon("it sent a packet before it was asked anything; check that program");
    packet.reset();
  }
  size_t packets = 0;
  for (; packet; packet = slot->link.next_packet()) {
    slot->known = true;
    packets++;
    process.receive(link, *packet);
    if (!closed_.empty() && find(link) == nullptr) return packets;
    if (until != kNever && slot->link.has_rest() && clock_.now() >= until) {
      slot->link.keep_rest();
      mark_readable(link, *slot);
      break;
    }
  }
  if (slot->link.is_broken()) {
    failed_.push_back(link);
    return packets;
  }
  // With TLS, a read that completes no record does not even begin a frame.
  if (slot->link.is_mid_frame() || (was_connected && packets == 0)) {
    slot->partly_read_at = clock_.now();
  }
  if (more) mark_readable(link, *slot);
  behind_ |= more;
  if (!was_connected) mark_writable(link, *slot);
  if (!was_connected && slot->link.is_connected()) {
    slot->share.end_handshake();
    backoff_.note_success(slot->link.peer());
    resolver_.note_connected(slot->link.peer());
    if (clock_.now() - slot->connecting_since < settings_.connect_timeout / 2) may_be_far_ = false;
    if (!listener_) limit_silence(slot->link.socket(), retransmission_limit());
    if (!slot->is_late) close(late_link_to(slot->link.peer()));
  } else if (!slot->share && !slot->is_late && !was_established && is_established(slot->link)) {
    // A server has answered. The time so far may have gone on this process's other handshakes.
    set_deadline(link, *slot);
  }
  enforce_quota(*slot);
  if (slot->is_late && slot->link.is_connected() && !more) give_to_waiting_dial(link);
  return packets;
}

// Returns whether there may be more to read, as there is if this turn has no time for it.
bool TcpNetwork::read_handshake(Slot& slot) {
  if (handshake_time_this_turn_ >= settings_.handshake_time_per_turn) return true;
  const Instant began = clock_.now();
  const bool more = slot.link.read(read_buffer_);
  handshake_time_this_turn_ += clock_.now() - began;
  return more;
}

// Counts the link's memory against its host's quota. If the host is over it, one of its links is
// closed, and if all hosts together are over, one of anybody's. That is the fullest link of the
// owner that holds the most. The fullest of all would be an honest one, if a hoarder took care to
// leave a little on each of many links.
void TcpNetwork::enforce_quota(Slot& slot) {
  if (slot.share.hold(slot.link.is_broken() ? 0 : slot.link.held_bytes())) return;
  const bool blames_host = slot.share.is_host_over_limit();
  struct Holdings {
    size_t bytes = 0;
    size_t most_of_link = 0;
    LinkId fullest{};
  };
  absl::flat_hash_map<std::string_view, Holdings> owners;
  for (const auto& [link, other] : slots_) {
    const size_t bytes = other->share.held_bytes();
    if (bytes == 0 || (blames_host && !other->share.is_of_same_host(slot.share))) continue;
    Holdings& holdings = owners[other->owner];
    holdings.bytes += bytes;
    if (bytes > holdings.most_of_link) holdings = {holdings.bytes, bytes, link};
  }
  const LinkId chosen = std::ranges::max_element(owners, {}, [](const auto& owner) {
                          return owner.second.bytes;
                        })->second.fullest;
  find(chosen)->link.abandon("its host leaves too much unread or unfinished; check its programs");
  find(chosen)->share.hold(0);
  failed_.push_back(chosen);
}

void TcpNetwork::mark_readable(LinkId link, Slot& slot) {
  // A link saves up no time while it is idle.
  slot.time_served = std::max(slot.time_served, least_time_served_);
  if (!std::exchange(slot.readable, true)) readable_.push_back(link);
}

void TcpNetwork::mark_writable(LinkId link, Slot& slot) {
  if (!std::exchange(slot.writable, true)) writable_.push_back(link);
  next_flush_ = kAtOnce;
}

void TcpNetwork::report_closed(Process& process) {
  // The process may dial again, and fail again, while it is being told.
  for (const LinkId link : std::exchange(failed_, {})) {
    auto entry = slots_.extract(link);
    if (!entry || !entry.mapped()->known) continue;
    const Link& closed = entry.mapped()->link;
    if (!closed.is_connected()) note_refusal(closed);
    // A connection that was refused cost the server nothing, and may be tried again at once.
    if (!closed.is_connected() && closed.has_sent() && backs_off()) {
      backoff_.note_failure(closed.peer(), clock_.now());
    }
    const bool was_connected = closed.is_connected();
    if (!was_connected) keep_as_late_link(std::move(entry.mapped()));
    process.link_closed(link, was_connected);
  }
}

// Only a server logs the refusal. A client gives it as the reason why its calls fail.
void TcpNetwork::note_refusal(const Link& dialled) {
  if (dialled.tls() == nullptr || dialled.tls()->fault().empty()) return;
  last_refusal_ = fmt::format("Gave up on {} because {}.", dialled.peer(), dialled.tls()->fault());
  if (listener_ && may_warn()) warnings().warn("{}", last_refusal_);
}

}  // namespace roamtree::net

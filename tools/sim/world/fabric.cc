#include "sim/world/fabric.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/ids.h"

namespace roamtree::sim {
namespace {

// The pause before a kernel tries again. Linux's own least is 200 ms.
constexpr Duration kLeastRetransmitPause = 20ms;
constexpr Duration kMostRetransmitPause = 300ms;
constexpr size_t kSegmentBytes = 1400;
// A packet that is on the wire for this long is sure to be read in parts.
constexpr Duration kLeastNoticedTransfer = 100ms;

}  // namespace

Host& Fabric::add_host(const std::string& address) {
  RT_CHECK(!holders_.contains(address));
  const uint64_t seed = random_.next();
  hosts_.push_back(host_maker_ ? host_maker_(scheduler_, *this, address, seed) : nullptr);
  if (!hosts_.back()) hosts_.back() = std::make_unique<Host>(scheduler_, *this, address, seed);
  return *(holders_[address] = hosts_.back().get());
}

Host& Fabric::add_twin(const std::string& address) {
  RT_CHECK(holders_.contains(address));
  routes_.try_emplace(address);
  return *hosts_.emplace_back(std::make_unique<Host>(scheduler_, *this, address, random_.next()));
}

void Fabric::give_address_to(Host& machine) {
  holders_[machine.address()] = &machine;
  routes_[machine.address()].clear();
}

void Fabric::route(const Host& peer, Host& machine) {
  routes_[machine.address()][&peer] = &machine;
}

Host* Fabric::machine_at(const std::string& address, const Host& seen_by) const {
  if (const auto routes = routes_.find(address); routes != routes_.end()) {
    const auto route = routes->second.find(&seen_by);
    if (route != routes->second.end()) return route->second;
  }
  const auto holder = holders_.find(address);
  return holder == holders_.end() ? nullptr : holder->second;
}

void Fabric::heal(const Host& from, const Host& to) {
  const auto cut = cuts_.find({&from, &to});
  if (cut != cuts_.end() && --cut->second == 0) cuts_.erase(cut);
}

void Fabric::reset_links(const Host& host) {
  for (const LinkId link : links_of(host)) fail(link);
}

LinkId Fabric::dial(Host& host, const std::string& address) {
  const LinkId link = add_end({.host = &host,
                               .remote = machine_at(address, host),
                               .waiting_since = host.clock().busy_until()});
  scheduler_.at(host.clock().busy_until() + draw_delay() + draw_delay(),
                [this, link] { try_to_connect(link); });
  return link;
}

void Fabric::try_to_connect(LinkId link) {
  End* end = find(link);
  if (end == nullptr) return;
  if (end->remote == nullptr) return fail(link);
  if (!reaches(*end->host, *end->remote) || !reaches(*end->remote, *end->host)) {
    return retry_later(link, &Fabric::try_to_connect);
  }
  if (!end->remote->running()) return fail(link);
  end->far_end = add_end({.host = end->remote, .remote = end->host, .far_end = link});
  send_waiting(link);
}

void Fabric::retry_later(LinkId link, void (Fabric::*attempt)(LinkId)) {
  if (scheduler_.now() - find(link)->waiting_since > conditions_.link_timeout) return fail(link);
  scheduler_.after(random_.between(kLeastRetransmitPause, kMostRetransmitPause),
                   [this, link, attempt] { (this->*attempt)(link); });
}

void Fabric::send(LinkId link, std::string packet) {
  RT_CHECK(packet.size() <= kMaxPacketBytes);
  End* end = find(link);
  if (end == nullptr) return;
  if (backlog(link) > conditions_.most_backlog_bytes) return fail(link);
  scheduler_.trace(packet);
  if (spdlog::should_log(spdlog::level::trace)) {
    spdlog::trace("sends {} bytes on link {}; trace hash {:016x}", packet.size(), raw(link),
                  scheduler_.trace_hash());
  }
  end->waiting_bytes += packet.size();
  end->waiting.push_back(std::move(packet));
  if (end->far_end != kNoLink && end->waiting.size() == 1) {
    end->waiting_since = end->host->clock().busy_until();
    send_waiting(link);
  }
}

void Fabric::send_waiting(LinkId link) {
  End* end = find(link);
  if (end == nullptr) return;
  const bool open = reaches(*end->host, *end->remote);
  if (!open && !routes_.empty()) {
    // Another machine now has the address, and its kernel answers with a reset.
    const Host* holder = machine_at(end->remote->address(), *end->host);
    if (holder != end->remote && reaches(*end->host, *holder)) return fail(link);
  }
  if (!open && conditions_.cuts_hold_packets) return retry_later(link, &Fabric::send_waiting);
  for (; !end->waiting.empty(); end->waiting.pop_front()) {
    std::string& packet = end->waiting.front();
    const size_t bytes = packet.size();
    const bool leaves = open && !end->failed;
    if (leaves && !fits(*end, bytes)) return retry_later(link, &Fabric::send_waiting);
    end->waiting_bytes -= bytes;
    if (leaves) transmit(link, *end, std::move(packet));
  }
}

bool Fabric::fits(const End& end, size_t bytes) const {
  return std::ranges::none_of(packet_limits_, [&](const auto& limit) {
    return bytes > limit.second && (limit.first == end.host || limit.first == end.remote);
  });
}

void Fabric::transmit(LinkId link, End& end, std::string packet) {
  if (strikes(conditions_.reset, "link reset")) return fail(link);
  const std::chrono::duration<double> on_wire(static_cast<double>(packet.size()) /
                                              conditions_.bytes_per_s);
  const Instant leaves_at = std::max(scheduler_.now(), end.host->clock().busy_until());
  end.wire_free_at = std::max(end.wire_free_at, leaves_at) + std::chrono::ceil<Duration>(on_wire);
  if (strikes(conditions_.loss, "packet lost")) return;

  const auto lag = lags_.find({end.host, end.remote});
  const Duration delay = draw_delay() + (lag == lags_.end() ? 0s : lag->second);
  end.last_arrival = std::max(end.last_arrival, pass_narrow_lines(end, packet.size()) + delay);
  const auto launch = [&](Parcel parcel, bool late) {
    const Duration lateness = late ? random_.between(0s, conditions_.most_lateness) : 0s;
    const Instant arrives_at = end.last_arrival + lateness;
    scheduler_.at(arrives_at, [this, link, parcel = std::move(parcel)]() mutable {
      arrive(link, std::move(parcel));
    });
  };
  Parcel parcel{end.host, end.remote, end.far_end, std::move(packet)};
  if (strikes(conditions_.duplication, "packet duplicated")) launch(parcel, true);
  launch(std::move(parcel), strikes(conditions_.reordering, "packet reordered"));
}

// Returns when the packet that has just been put on the wire is through.
Instant Fabric::pass_narrow_lines(End& end, size_t bytes) {
  Instant through_at = end.wire_free_at;
  end.transfer_bytes_per_s = conditions_.bytes_per_s;
  if (static_cast<double>(bytes) > conditions_.bytes_per_s * to_seconds(kLeastNoticedTransfer)) {
    end.transfer_ends_at = through_at;
  }
  if (lines_.empty()) return through_at;
  for (const auto& [host, direction] :
       {std::pair(end.host, &Line::up_free_at), std::pair(end.remote, &Line::down_free_at)}) {
    const auto line = lines_.find(host);
    if (line == lines_.end()) continue;
    const std::chrono::duration<double> takes(static_cast<double>(bytes) /
                                              line->second.bytes_per_s);
    end.transfer_bytes_per_s = std::min(end.transfer_bytes_per_s, line->second.bytes_per_s);
    Instant& free_at = line->second.*direction;
    through_at = free_at = std::max(free_at, through_at) + std::chrono::ceil<Duration>(takes);
    if (bytes > kSegmentBytes) end.transfer_ends_at = through_at;
  }
  return through_at;
}

void Fabric::arrive(LinkId sent_on, Parcel parcel) {
  if (find(parcel.link) == nullptr) {
    // A kernel answers a packet for a connection that it does not know with a reset.
    if (parcel.to->powered() && reaches(*parcel.to, *parcel.from)) {
      scheduler_.after(draw_delay(), [this, sent_on] { fail(sent_on); });
    }
    return;
  }
  find(parcel.link)->last_received_at = scheduler_.now();
  if (!filter_ || filter_(parcel)) deliver(std::move(parcel));
}

void Fabric::deliver(Parcel parcel) {
  const End* end = find(parcel.link);
  if (end != nullptr) end->host->accept(std::move(parcel));
}

size_t Fabric::backlog(LinkId link) const {
  if (!is_open(link)) return 0;
  const End& end = *end_of(link);
  const Duration queued = std::max<Duration>(end.wire_free_at - end.host->clock().busy_until(), 0s);
  return end.waiting_bytes + static_cast<size_t>(to_seconds(queued) * conditions_.bytes_per_s);
}

Duration Fabric::time_since_transfer(LinkId link) const {
  Duration least = Duration::max();
  if (!is_open(link)) return least;
  for (const End* end : {end_of(link), end_of(end_of(link)->far_end)}) {
    if (end == nullptr || !end->transfer_ends_at) continue;
    least = std::clamp<Duration>(scheduler_.now() - *end->transfer_ends_at, 0s, least);
  }
  return least;
}

// As if the next packet had followed the last at once.
size_t Fabric::arriving_bytes(LinkId link) const {
  const End* sender = is_open(link) ? end_of(end_of(link)->far_end) : nullptr;
  if (sender == nullptr || sender->transfer_ends_at < scheduler_.now()) return 0;
  const Duration elapsed = scheduler_.now() - end_of(link)->last_received_at;
  return static_cast<size_t>(to_seconds(elapsed) * sender->transfer_bytes_per_s);
}

void Fabric::close(LinkId link) {
  if (const End* end = find(link)) tell_far_end(*end);
  if (is_open(link)) ends_[raw(link) - 1].reset();
}

void Fabric::close_all(const Host& host) {
  for (const LinkId link : links_of(host)) close(link);
}

void Fabric::fail(LinkId link) {
  End* end = find(link);
  if (end == nullptr) return;
  end->failed = true;
  tell_far_end(*end);
  end->host->post([this, link, host = end->host, ever_connected = end->far_end != kNoLink] {
    if (!is_open(link)) return;
    ends_[raw(link) - 1].reset();
    host->process().link_closed(link, ever_connected);
  });
}

// If the news cannot get through, the far end stays half open until it next sends.
void Fabric::tell_far_end(const End& end) {
  if (end.far_end == kNoLink || !end.host->powered() || !reaches(*end.host, *end.remote)) return;
  scheduler_.at(std::max(end.last_arrival, end.host->clock().busy_until() + draw_delay()),
                [this, link = end.far_end] { fail(link); });
}

LinkId Fabric::add_end(End end) {
  ends_.push_back(std::make_unique<End>(std::move(end)));
  return LinkId{ends_.size()};
}

Fabric::End* Fabric::end_of(LinkId link) const {
  return link == kNoLink || raw(link) > ends_.size() ? nullptr : ends_[raw(link) - 1].get();
}

Fabric::End* Fabric::find(LinkId link) {
  End* end = end_of(link);
  return end == nullptr || end->failed ? nullptr : end;
}

std::vector<LinkId> Fabric::links_of(const Host& host) const {
  std::vector<LinkId> links;
  for (size_t index = 0; index < ends_.size(); index++) {
    if (ends_[index] && ends_[index]->host == &host) links.push_back(LinkId{index + 1});
  }
  return links;
}

bool Fabric::reaches(const Host& from, const Host& to) const {
  if (!to.powered() || cuts_.contains({&from, &to})) return false;
  if (routes_.empty() || twins_dial_out_) return true;
  return machine_at(to.address(), from) == &to && machine_at(from.address(), to) == &from;
}

Duration Fabric::draw_delay() {
  return random_.between(conditions_.least_delay, conditions_.most_delay);
}

bool Fabric::strikes(double chance, const char* mishap) {
  if (chance == 0 || !random_.chance(chance)) return false;
  mishaps_[mishap]++;
  return true;
}

}  // namespace roamtree::sim

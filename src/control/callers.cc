#include "control/callers.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace roamtree::control {
namespace {

// A client that is in use attaches to its relay anew in every second.
constexpr Duration kClientLife = 2s;
// Clients that are short of cores take turns, so that one period shows only some of a crowd.
constexpr double kWeightOfEarlierPackets = 0.8;

}  // namespace

void add_notice(const pb::TopologyNotice& notice, pb::Packet& packet) {
  if (packet.control().empty() || !packet.control().rbegin()->has_topology_notice()) {
    packet.add_control();
  }
  packet.mutable_control()->rbegin()->mutable_topology_notice()->MergeFrom(notice);
}

void Callers::tell_all(const pb::TopologyNotice& notice) {
  for (const auto& [link, client] : clients_) add_notice(notice, transport_.to(client.id));
}

void Callers::note_operations(LinkId link, PeerId sender, size_t operations) {
  if (!transport_.address_of(sender).empty()) {
    forwarded_ += operations;
    return;
  }
  operations_ += operations;
  Client& client = hear(link, sender);
  client.packets++;
  if (client.told_version != directory_.topology().version()) notify(client);
}

void Callers::note_query(LinkId link, PeerId sender, const pb::DirectoryQuery& query) {
  if (query.attaches() || clients_.contains(link))
    hear(link, sender).is_attached = query.attaches();
}

// A client that is new here has just asked for the directory, or is told by those that it called.
Callers::Client& Callers::hear(LinkId link, PeerId sender) {
  const Client fresh{.told_version = directory_.topology().version()};
  Client& client = clients_.try_emplace(link, fresh).first->second;
  client.id = sender;
  client.heard_at = period_began_;
  return client;
}

pb::TopologyNotice& Callers::notify(Client& client) {
  client.told_version = directory_.topology().version();
  pb::TopologyNotice& notice = *transport_.to(client.id).add_control()->mutable_topology_notice();
  notice.set_directory_version(client.told_version);
  return notice;
}

const pb::CallerCounts& Callers::count(Instant now) {
  const Instant began = std::exchange(period_began_, now);
  absl::erase_if(clients_, [&](const auto& entry) {
    return entry.second.heard_at < std::min(began, now - kClientLife);
  });
  const double seconds = std::max<Duration>(now - began, 1ms) / 1.0s;
  const auto take_rate = [&](uint64_t& total) {
    return static_cast<uint32_t>(static_cast<double>(std::exchange(total, 0)) / seconds);
  };
  uint64_t packets = 0;
  double sum = 0;
  double squares = 0;
  for (auto& [link, client] : clients_) {
    packets += client.packets;
    client.recent_packets = kWeightOfEarlierPackets * client.recent_packets +
                            static_cast<double>(std::exchange(client.packets, 0));
    sum += client.recent_packets;
    squares += client.recent_packets * client.recent_packets;
  }
  // Kish's effective sample size, rounded.
  counts_.set_clients(packets == 0 ? 0 : std::lround(sum * sum / squares));
  counts_.set_attached(
      std::ranges::count_if(clients_, [](const auto& entry) { return entry.second.is_attached; }));
  counts_.set_packets_per_s(take_rate(packets));
  counts_.set_operations_per_s(take_rate(operations_));
  counts_.set_forwarded_per_s(take_rate(forwarded_));
  return counts_;
}

void Callers::transfer(const pb::ClientTransfers& transfers) {
  if (transfers.to().empty() || transfers.serial() == last_transfers_) return;
  last_transfers_ = transfers.serial();
  std::vector<Client*> attached;
  for (auto& [link, client] : clients_) {
    if (client.is_attached) attached.push_back(&client);
  }
  for (const uint64_t relay : transfers.to()) {
    if (attached.empty()) return;
    std::swap(attached[random_.below(attached.size())], attached.back());
    attached.back()->is_attached = false;
    notify(*attached.back()).set_take_relay(relay);
    attached.pop_back();
  }
}

void Callers::announce(const pb::RouteAnswer& routes) {
  for (const auto& [link, client] : clients_) {
    if (!client.is_attached || transport_.is_backlogged(client.id)) continue;
    *transport_.to(client.id, flow::Urgency::kBatched).add_control()->mutable_route_answer() =
        routes;
  }
}

}  // namespace roamtree::control

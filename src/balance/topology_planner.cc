#include "balance/topology_planner.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/features.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "flow/signal.h"

namespace roamtree::balance {
namespace {

// A server's figures are the means of about this many reports.
constexpr int kReportsInMean = 8;
// Clients are cheap to move, so they follow a shorter mean.
constexpr int kReportsInWait = 3;
// One stall of a machine counts for no more than this.
constexpr Duration kLongestCountedDelay = 20ms;
// After this many report periods, clients have done as they were told, and the reports show it.
constexpr int kPeriodsPerTransfer = 4;
// A client that changes its relay costs a handshake, and no relay has time for that if all are this
// busy.
constexpr float kBusyWithoutRoom = 0.8F;
// A relay that has missed this many reports may be dead, and would only seem to have room.
constexpr int kMissedReportsOfRelay = 2;
// A server is deaf once it has missed the planner's answers for so many periods, and until it has
// had them for as many. That is longer than a change of planners takes.
constexpr int kPeriodsOfDeafness = 8;

template <typename Value>
void add_to_mean(Value& mean, Value sample, bool is_first) {
  mean += (sample - mean) / (is_first ? 1 : kReportsInMean);
}

Demand higher_of(Demand one, Demand other) {
  return {std::max(one.clients, other.clients),
          std::max(one.busiest_operations_per_s, other.busiest_operations_per_s),
          std::max(one.busy, other.busy)};
}

}  // namespace

void TopologyPlanner::hear(const pb::Report& report, const pb::Directory& directory, Instant now,
                           pb::PlannerAdvice& advice) {
  const PeerId id = server_id(report.server().address());
  const bool is_first = !heard_.contains(id);
  if (is_first && heard_.size() >= kMaxServers) return;
  auto& [server, heard_at, wait, deaf_since, deaf_until] = heard_[id];
  heard_at = now;
  if (report.indirect()) {
    if (is_first || now - deaf_until > deafness_time(directory)) deaf_since = now;
    deaf_until = now;
  }
  server.id = id;
  server.leads = !report.groups().empty();
  server.callers = report.callers();
  server.stolen = report.stolen() > 0 ? std::min(report.stolen(), 1.0F) : 0;
  const flow::Signal signal = flow::Signal::from(report.signal());
  server.latest_busy = {signal.busy, server.latest_busy[0]};
  add_to_mean(server.busy, signal.busy, is_first);
  add_to_mean(server.work, signal.work(), is_first);
  add_to_mean(server.delay, std::min(signal.late + signal.network, kLongestCountedDelay), is_first);
  wait += (std::min(signal.delay(), kLongestCountedDelay) - wait) / kReportsInWait;
  add_to_mean(server.packet_cost, signal.cost(flow::Work::kPacket), is_first);

  const pb::Topology& topology = directory.topology();
  is_urgent_ |= topology.relays().empty() && !topology.setting().has_relays() &&
                server.callers.clients() >= settings_.topology.many_clients &&
                is_short_of_packets(server, directory.servers_size(), settings_.topology);
  if (const auto found = transfers_.find(id); found != transfers_.end()) {
    pb::ClientTransfers& transfers = *advice.mutable_client_transfers();
    transfers.set_serial(transfers_serial_);
    for (const PeerId relay : found->second) transfers.add_to(raw(relay));
  }
}

void TopologyPlanner::note_lost(PeerId server, const pb::Directory& directory) {
  heard_.erase(server);
  is_urgent_ |= std::ranges::count(directory.topology().relays(), raw(server)) != 0;
}

pb::Verdict TopologyPlanner::fix(const pb::TopologySetting& setting,
                                 const pb::Directory& directory) {
  pb::Verdict verdict;
  if (1us * setting.gap_us() > kLongestFixedGap) {
    verdict.set_reason(fmt::format("A gap can be {} ms at most.", kLongestFixedGap / 1ms));
  }
  if (!verdict.reason().empty()) {
    verdict.set_kind(pb::Verdict::REFUSED);
  } else if (serialize(setting) == serialize(directory.topology().setting())) {
    verdict.set_kind(pb::Verdict::DONE);
    to_fix_.reset();
  } else {
    to_fix_ = setting;
    is_urgent_ = true;
  }
  return verdict;
}

std::optional<pb::Topology> TopologyPlanner::plan(const pb::Directory& directory, Instant now) {
  is_urgent_ = false;
  const Duration period = settings_.period_for(directory.servers_size());
  const Duration freshness = period * settings_.missed_reports;
  // Servers that a paused planner has not heard are not absent.
  if (now - std::exchange(planned_at_, now) > freshness) listening_since_ = now;
  absl::erase_if(heard_, [&](const auto& entry) { return now - entry.second.at > freshness; });
  const Duration listened = now - listening_since_;
  if (listened < freshness) return std::nullopt;

  const TopologySettings& settings = settings_.topology;
  const std::vector<TopologyServer> servers = candidates(directory);
  // The planner is the likelier one to be cut off, and must not send all clients to the few that it
  // hears.
  if (!to_fix_ && !hears_most(directory)) return std::nullopt;
  pb::Topology next = directory.topology();
  Demand demand = highest_demand(demand_on(servers), now);
  const bool knows_demand = listened >= settings.settling_time;
  if (!knows_demand && !next.relays().empty()) {
    demand = higher_of(demand, {settings.many_clients, settings.many_packets_per_s});
  }
  if (const std::optional<pb::TopologySetting> setting = std::exchange(to_fix_, std::nullopt)) {
    // What is no longer fixed is chosen afresh.
    if (next.setting().has_relays() && !setting->has_relays()) next.clear_relays();
    next.clear_gap_us();
    next.set_gather_leaders(true);
    *next.mutable_setting() = *setting;
  }
  Stillness stillness = Stillness::kJustChanged;
  if (now - changed_at_ >= period * (kPeriodsPerTransfer + kReportsInMean))
    stillness = Stillness::kMeasured;
  if (knows_demand && now - changed_at_ >= settings.settling_time) stillness = Stillness::kSettled;
  next = choose_topology(next, servers, demand, stillness, settings);
  if (serialize(next) != serialize(directory.topology())) {
    RT_REACHED("planner: the topology changed");
    changed_at_ = now;
    transfers_.clear();
    return next;
  }
  if (now - std::max(changed_at_, transferred_at_) >= period * kPeriodsPerTransfer) {
    transfers_ = share_out_clients(shares_in(next, now - period * kMissedReportsOfRelay));
    if (!transfers_.empty()) {
      transfers_serial_ = random_.nonzero();
      transferred_at_ = now;
    }
  }
  return std::nullopt;
}

bool TopologyPlanner::hears_most(const pb::Directory& directory) const {
  ptrdiff_t margin = 0;
  for (const pb::Directory::Group& group : directory.groups()) {
    for (const uint64_t member : group.members())
      margin += heard_.contains(PeerId{member}) ? 1 : -1;
  }
  return margin > 0;
}

std::vector<TopologyServer> TopologyPlanner::candidates(const pb::Directory& directory) const {
  absl::flat_hash_map<PeerId, std::vector<PeerId>> fellows;
  for (const pb::Directory::Group& group : directory.groups()) {
    for (const uint64_t member : group.members()) {
      std::vector<PeerId>& known = fellows[PeerId{member}];
      for (const uint64_t other : group.members()) {
        if (std::ranges::count(known, PeerId{other}) == 0) known.push_back(PeerId{other});
      }
    }
  }
  std::vector<TopologyServer> servers;
  for (const pb::Directory::Server& listed : directory.servers()) {
    const auto heard = heard_.find(server_id(listed.address()));
    if (heard == heard_.end() || listed.draining()) continue;
    TopologyServer& server = servers.emplace_back(heard->second.server);
    server.machine = listed.machine();
    server.zone = listed.zone();
    server.fellows = std::move(fellows[server.id]);
  }
  // A server that cannot hear others cannot bring their replies. If most are so, the fault is the
  // planner's.
  const auto is_deaf = [this, time = deafness_time(directory)](const TopologyServer& server) {
    const Heard& heard = heard_.at(server.id);
    return heard.deaf_until - heard.deaf_since >= time && heard.at - heard.deaf_until <= time;
  };
  if (2 * std::ranges::count_if(servers, is_deaf) < std::ssize(servers))
    std::erase_if(servers, is_deaf);
  return servers;
}

Duration TopologyPlanner::deafness_time(const pb::Directory& directory) const {
  return kPeriodsOfDeafness * settings_.period_for(directory.servers_size());
}

std::vector<RelayShare> TopologyPlanner::shares_in(const pb::Topology& topology,
                                                   Instant heard_since) const {
  std::vector<RelayShare> shares;
  bool has_room = false;
  for (const uint64_t relay : topology.relays()) {
    const auto found = heard_.find(PeerId{relay});
    if (found == heard_.end() || found->second.at < heard_since) continue;
    const Heard& heard = found->second;
    has_room |= heard.server.busy < kBusyWithoutRoom;
    shares.push_back({PeerId{relay}, heard.server.callers.attached(), heard.wait});
  }
  return has_room ? shares : std::vector<RelayShare>();
}

Demand TopologyPlanner::highest_demand(Demand present, Instant now) {
  if (now - stretch_began_ >= settings_.topology.settling_time) {
    stretch_began_ = now;
    peaks_ = {Demand{}, peaks_[0]};
  }
  peaks_[0] = higher_of(peaks_[0], present);
  return higher_of(peaks_[0], peaks_[1]);
}

}  // namespace roamtree::balance

#include <spdlog/spdlog.h>

#include "sim/faults.h"
#include "sim/nemesis.h"

namespace roamtree::sim {
namespace {

bool storm(Nemesis& nemesis) {
  NetworkConditions& conditions = nemesis.cluster.world().fabric.conditions();
  conditions = nemesis.model.storm;
  nemesis.later([&nemesis, &conditions] { conditions = nemesis.model.calm; });
  return true;
}

bool partition(Nemesis& nemesis) {
  std::vector<Host*> side = nemesis.cluster.hosts();
  std::erase_if(side, [&](Host* /*host*/) { return nemesis.random.chance(0.6); });
  nemesis.isolate_for(nemesis.draw_length(), side);
  return !side.empty();
}

bool cut_some_paths(Nemesis& nemesis) {
  const std::vector<Host*> hosts = nemesis.cluster.hosts();
  const Duration length = nemesis.draw_length();
  for (uint64_t paths = 1 + nemesis.random.below(4); paths > 0; paths--) {
    Host* server = &nemesis.random.pick(nemesis.cluster.servers()).host();
    Host* other = nemesis.random.pick(hosts);
    nemesis.cut_for(length, {server}, {other});
    nemesis.cut_for(length, {other}, {server});
  }
  return true;
}

bool cut_one_way(Nemesis& nemesis) {
  const std::vector<Host*> hosts = nemesis.cluster.hosts();
  std::vector<Host*> from = {nemesis.random.pick(hosts)};
  std::vector<Host*> to = nemesis.hosts_but(from);
  if (nemesis.random.chance(0.5)) {
    std::erase_if(to, [&](Host* /*host*/) { return nemesis.random.chance(0.5); });
  }
  if (nemesis.random.chance(0.5)) std::swap(from, to);
  nemesis.cut_for(nemesis.draw_length(), from, to);
  return true;
}

bool strand_client_with_server(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.running_server();
  if (server == nullptr) return false;
  SimulatedClient& client = nemesis.random.pick(nemesis.cluster.clients());
  const Duration length = nemesis.draw_length();
  nemesis.isolate_for(length, {&server->host(), &client.host()});

  const auto lease =
      std::chrono::ceil<Duration>(nemesis.model.raft().lease / nemesis.model.slowest_clock());
  const Instant leases_over = server->host().clock().busy_until() + lease;
  nemesis.strandings++;
  nemesis.after(length, [&nemesis, &client, leases_over] {
    nemesis.strandings--;
    if (leases_over >= nemesis.cluster.now()) return;
    nemesis.cluster.history().isolations.push_back(
        {client.number(), leases_over, nemesis.cluster.now()});
  });
  return true;
}

bool lose_large_packets(Nemesis& nemesis) {
  const Host& host = nemesis.random.pick(nemesis.cluster.servers()).host();
  Fabric& fabric = nemesis.cluster.world().fabric;
  fabric.limit_packets(host, 200 + nemesis.random.below(4000));
  nemesis.later([&fabric, &host] { fabric.lift_packet_limit(host); });
  return true;
}

bool narrow_a_clients_link(Nemesis& nemesis) {
  const Host& host = nemesis.random.pick(nemesis.cluster.clients()).host();
  Fabric& fabric = nemesis.cluster.world().fabric;
  fabric.narrow(host, static_cast<double>(uint64_t{100'000} << nemesis.random.below(6)));
  nemesis.later([&fabric, &host] { fabric.widen(host); });
  return true;
}

bool reset_links(Nemesis& nemesis) {
  const std::vector<Host*> hosts = nemesis.cluster.hosts();
  nemesis.cluster.world().fabric.reset_links(*nemesis.random.pick(hosts));
  return true;
}

}  // namespace

Faults network_faults() {
  return {{"network storm", storm},
          {"partition", partition},
          {"partial partition", cut_some_paths},
          {"one-way partition", cut_one_way},
          {"client stranded with a minority", strand_client_with_server},
          {"large packets lost", lose_large_packets},
          {"narrow link of a client", narrow_a_clients_link},
          {"all links of a host reset", reset_links}};
}

}  // namespace roamtree::sim

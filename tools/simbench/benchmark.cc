#include "simbench/benchmark.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "check/checker.h"
#include "simbench/preload.h"

namespace roamtree::sim {
namespace {

// For the clients to learn of the cluster, before their first call.
constexpr Duration kLeadTime = 200ms;

size_t server_machines(const Fleet& fleet) {
  return (fleet.servers + fleet.servers_per_machine - 1) / fleet.servers_per_machine;
}

BenchmarkSettings completed(BenchmarkSettings settings) {
  settings.workload.clients = settings.fleet.clients;
  settings.workload.keys =
      settings.keys != 0 ? settings.keys : few_keys(settings.workload, settings.fleet.servers);
  settings.client.options.policy = settings.policy;
  settings.client.options.timeout = settings.timeout;
  scale_settings(settings.fleet.scale, settings.server, settings.client);
  leave_data_in_place(settings.server);
  // A segment is filled with zeros beforehand, and here those take memory.
  settings.server.replica.log.max_segment_bytes = 1 << 20;
  return settings;
}

std::deque<Machine> make_machines(const Fleet& fleet, uint64_t seed) {
  Random random(seed);
  std::deque<Machine> machines;
  while (machines.size() < server_machines(fleet) + fleet.client_machines) {
    const double slowness = fleet.slowness * std::pow(fleet.spread, random.fraction() - 0.5);
    machines.emplace_back(fleet.machine, slowness, random.next());
  }
  return machines;
}

}  // namespace

Benchmark::Benchmark(BenchmarkSettings settings)
    : settings_(completed(std::move(settings))),
      machines_(make_machines(settings_.fleet, settings_.workload.seed)),
      worked_before_(machines_.size()),
      cluster_(cluster_settings()) {
  const Fleet& fleet = settings_.fleet;
  set_sync_time(fleet.sync);
  preload(cluster_, settings_.workload);
  is_loaded_ = true;

  NetworkConditions& network = cluster_.world().fabric.conditions();
  network.least_delay = fleet.round_trip * 45 / 100;
  network.most_delay = fleet.round_trip * 55 / 100;
  tariff_ = {fleet.prices, fleet.scale, 2 * fleet.round_trip};
  for (uint32_t index = 0; index < fleet.clients; index++) {
    client::Engine& engine = cluster_.add_client(settings_.client).engine();
    clients_.emplace_back(index, *client_hosts_.back(), engine, history_);
  }
}

ClusterSettings Benchmark::cluster_settings() {
  return {.seed = settings_.workload.seed,
          .servers = settings_.fleet.servers,
          .servers_per_machine = settings_.fleet.servers_per_machine,
          .server = settings_.server,
          .host_maker = std::bind_front(&Benchmark::make_host, this)};
}

// The loader, and any client or server that a test adds, gets a plain host.
std::unique_ptr<Host> Benchmark::make_host(Scheduler& scheduler, Fabric& fabric,
                                           const std::string& address, uint64_t seed) {
  const Fleet& fleet = settings_.fleet;
  const bool is_server = server_hosts_.size() < fleet.servers;
  if (!is_server && (!is_loaded_ || client_hosts_.size() == fleet.clients)) return nullptr;
  Machine& machine =
      machines_[is_server ? server_hosts_.size() / fleet.servers_per_machine
                          : server_machines(fleet) + client_hosts_.size() % fleet.client_machines];
  auto host =
      std::make_unique<PricedHost>(scheduler, fabric, address, seed,
                                   PricedHost::Placement{machine, tariff_, is_server, fleet.loop});
  (is_server ? server_hosts_ : client_hosts_).push_back(host.get());
  return host;
}

void Benchmark::at(Duration time, std::function<void()> action) {
  actions_.emplace_back(time, std::move(action));
}

Report Benchmark::run(const RunSettings& settings) {
  const double scale = settings_.fleet.scale;
  traffic::Stage stage{.rate = settings.rate / scale,
                       .warmup_start = cluster_.now() + kLeadTime,
                       .start = cluster_.now() + kLeadTime + settings.warmup,
                       .seconds = settings.seconds,
                       .elapsed = settings.skip,
                       .ramp = settings.ramp ? settings.warmup * 2 / 3 : 0ns,
                       .surge = settings.surge};
  stage.surge.rate /= scale;
  traffic::CallerSettings caller{.workload = settings_.workload,
                                 .timeout = settings_.timeout,
                                 .p99_limit = settings_.fleet.p99_limit,
                                 .first_nonce = cluster_.world().random.next(),
                                 .unix_offset = MachineClock::kBeginning.time_since_epoch()};
  caller.workload.held_still = settings.held_still;
  for (TrafficClient& client : clients_) client.begin(caller, stage);
  for (auto& [time, action] : std::exchange(actions_, {})) {
    cluster_.world().scheduler.at(stage.start + time, std::move(action));
  }

  Report report{.workload = caller.workload,
                .fleet = settings_.fleet,
                .policy = settings_.policy,
                .rate = settings.rate,
                .tally = traffic::Tally(settings.seconds)};
  for (Instant next = stage.start; next <= stage.end(); next += 1s) {
    cluster_.wait(next - cluster_.now());
    std::ranges::transform(machines_, worked_before_.begin(), &Machine::time_worked);
    report.snapshots.push_back(take_snapshot());
  }
  while (!std::ranges::all_of(clients_, &TrafficClient::is_done)) cluster_.wait(20ms);
  for (TrafficClient& client : clients_) report.tally.merge(client.finish());
  audit(report);
  return report;
}

void Benchmark::audit(Report& report) {
  const check::Verdict verdict = check::check_history(history_);
  report.audited_calls = history_.calls.size();
  report.tally.wrong_answers += verdict.violations.size();
  if (!verdict.ok()) report.tally.add_example(describe(verdict.violations.front(), history_));
}

Snapshot Benchmark::take_snapshot() {
  Snapshot snapshot;
  for (size_t index = 0; index < server_hosts_.size(); index++) {
    Snapshot::Process& process = snapshot.servers.emplace_back(server_hosts_[index]->usage());
    SimulatedServer& server = cluster_.servers()[index];
    if (!server.running()) continue;
    for (const auto& [name, value] : server.process().counters()) process.counters[name] = value;
  }
  for (size_t index = 0; index < clients_.size(); index++) {
    snapshot.clients.push_back({client_hosts_[index]->usage(), clients_[index].counters()});
  }
  for (const Machine& machine : machines_) {
    const bool holds_servers = snapshot.server_machines.size() < server_machines(settings_.fleet);
    (holds_servers ? snapshot.server_machines : snapshot.client_machines)
        .push_back(machine.time_worked());
  }
  return snapshot;
}

Machine& Benchmark::busiest_machine() {
  const auto worked = [&](size_t index) {
    return machines_[index].time_worked() - worked_before_[index];
  };
  size_t busiest = 0;
  for (size_t index = 0; index < server_machines(settings_.fleet); index++) {
    if (worked(index) > worked(busiest)) busiest = index;
  }
  return machines_[busiest];
}

void Benchmark::cut_power(const Machine& machine) {
  for (size_t index = 0; index < server_hosts_.size(); index++) {
    if (&server_hosts_[index]->machine() == &machine) cluster_.servers()[index].cut_power();
  }
}

void Benchmark::set_sync_time(Duration mean, const Machine* machine) {
  for (size_t index = 0; index < server_hosts_.size(); index++) {
    if (machine != nullptr && &server_hosts_[index]->machine() != machine) continue;
    cluster_.servers()[index].set_disk_behaviour({.min_latency = mean / 2,
                                                  .max_latency = mean * 3 / 2,
                                                  .acts_at_once = true,
                                                  .cached_chance = 1});
  }
}

}  // namespace roamtree::sim

// The benchmark's workloads on a simulated fleet whose work has costs. It is deterministic, so it
// serves for tests of the control of load as well as for experiments:
//
//   Benchmark benchmark({.fleet = named_fleets().at("tiny"), .workload = {.name = "onsale"}});
//   benchmark.at(1s, [&] { benchmark.cut_power(benchmark.busiest_machine()); });
//   const Report report = benchmark.run({.rate = 100'000, .seconds = 3});
//   EXPECT_EQ(report.errors(), 0) << to_text(report);
//
// Rates are given and reported as on the real fleet, whatever the scale (simbench/scale.h).
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "sim/cluster.h"
#include "simbench/fleet.h"
#include "simbench/priced_host.h"
#include "simbench/report.h"
#include "simbench/traffic_client.h"

namespace roamtree::sim {

struct BenchmarkSettings {
  Fleet fleet;
  // Its number of clients is the fleet's. Its seed is also that of the machines and the network.
  traffic::WorkloadSettings workload;
  // If not zero, the number of keys. By default there are few, but at least one event for each
  // server. The number in `workload` is ignored.
  uint64_t keys = 0;
  Policy policy = Policy::kAdaptive;
  Duration timeout = 4s;
  // As on the real fleet. Those that are rates are scaled.
  server::ServerSettings server;
  client::EngineSettings client;
};

struct RunSettings {
  // At the workload's busiest moment.
  double rate = 0;
  uint32_t seconds = 8;
  Duration warmup = 3s;
  // Whether the rate rises through the first two thirds of the warm-up.
  bool ramp = true;
  // How far into the workload's schedule the measurement begins.
  Duration skip{};
  traffic::Surge surge;
  // For a shape of `random`.
  bool held_still = false;
};

class Benchmark {
 public:
  // Founds the cluster and loads the keys, at no cost. Each event lies whole in one group, and the
  // planner is told to leave the groups' sizes alone.
  explicit Benchmark(BenchmarkSettings settings);

  // Returns when every call has ended. Another run may follow, on the cluster as this one left it.
  Report run(const RunSettings& settings);
  // Does something this long after the next run's warm-up has ended.
  void at(Duration time, std::function<void()> action);

  Cluster& cluster() { return cluster_; }
  // Of the servers' machines, the one that has worked the most lately.
  Machine& busiest_machine();
  void cut_power(const Machine& machine);
  // On one machine, or on all if it is null.
  void set_sync_time(Duration mean, const Machine* machine = nullptr);

 private:
  std::unique_ptr<Host> make_host(Scheduler& scheduler, Fabric& fabric, const std::string& address,
                                  uint64_t seed);
  ClusterSettings cluster_settings();
  Snapshot take_snapshot();
  void audit(Report& report);

  const BenchmarkSettings settings_;
  Tariff tariff_;
  // The servers' come first.
  std::deque<Machine> machines_;
  std::vector<Duration> worked_before_;
  std::vector<PricedHost*> server_hosts_;
  std::vector<PricedHost*> client_hosts_;
  bool is_loaded_ = false;
  std::vector<std::pair<Duration, std::function<void()>>> actions_;
  check::History history_{.preloaded = true};
  // Before the cluster, whose clients end their calls as they are destroyed.
  std::deque<TrafficClient> clients_;
  Cluster cluster_;
};

}  // namespace roamtree::sim

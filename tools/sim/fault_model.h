// All that one seed decides before its run begins.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/cluster.h"
#include "sim/workload.h"

namespace roamtree::sim {

struct FaultModel {
  static FaultModel draw(uint64_t seed);

  ClusterSettings cluster;
  std::vector<client::EngineSettings> clients;
  WorkloadShape workload;

  // How long the faults go on.
  Duration length;
  // Drawn from with equal odds. Each run has only some, so that a few can come thick and fast
  // without the others keeping the cluster down.
  std::vector<std::string> faults;
  // Each of these strikes once while the cluster is being created.
  std::vector<std::string> founding_faults;
  Duration mean_fault_gap;
  Duration longest_fault;
  Duration mean_move_gap;
  // An operator changes the topology about this often, to at most so many relays. Zero for never.
  Duration mean_topology_gap{};
  uint32_t most_relays = 0;
  // The most replicas that a group is ever to have. The operator keeps enough machines for that.
  int most_replicas = balance::kUsualReplicas;

  // The network usually, and during a storm.
  NetworkConditions calm;
  NetworkConditions storm;
  // The share of the paths between hosts that are slow in one direction, and by how much at most.
  double slow_paths = 0;
  Duration most_lag{};
  store::DiskBehaviour disk;
  // Each process lets up to this much pass between its turns.
  Duration most_pace;
  // Each host is told that its turns spend up to this long on packets, so that there are gaps
  // and narrow windows.
  Duration most_claimed_overhead;
  // The chance that a process stalls in mid-turn, at each reading of its clock.
  double stall_chance;
  Duration longest_stall;
  // The bounds that this run has shrunk, with their values.
  std::map<std::string, size_t> small_bounds;

  const raft::Settings& raft() const { return cluster.server.replica.raft; }
  // Against a true clock: just within the margin that leases allow.
  double slowest_clock() const { return 1 - 0.999 * raft().drift_margin; }
  std::string describe() const;
};

}  // namespace roamtree::sim

#include "sim/run_kinds.h"

#include <set>

#include "sim/faults.h"
#include "sim/small_bounds.h"

namespace roamtree::sim {
namespace {

void share_machines(FaultModel& model) {
  model.cluster.servers = 6;
  model.cluster.servers_per_machine = 2;
  model.cluster.zones = 0;
  // These two make replicas move within a machine.
  model.faults.insert(model.faults.end(), {"server drained", "server added"});
  model.faults.emplace_back("machine loses its disks");
}

// The other faults come as often as they would have.
void grow_and_shrink(FaultModel& model) {
  model.faults.insert(model.faults.end(), model.faults.size() + 1, "cluster grows or shrinks");
  model.mean_fault_gap /= 2;
  model.length *= 2;
}

// An old disk cannot be told from a sound one, so no promise covers it beside another bad one.
void spare_the_disks(FaultModel& model) {
  const std::set<std::string> harmless = {"network storm",
                                          "partition",
                                          "partial partition",
                                          "one-way partition",
                                          "pause",
                                          "kill",
                                          "clean stop",
                                          "power cut",
                                          "disk slow",
                                          "disk hung",
                                          "server added",
                                          "power cut to all",
                                          "kill beside a silent server"};
  std::erase_if(model.faults, [&](const std::string& name) { return !harmless.contains(name); });
}

// Groups then share all their servers or none.
void make_two_sets_of_servers(FaultModel& model) {
  model.cluster.servers = 6;
  model.cluster.zones = 0;
  model.founding_faults.clear();
}

// A stall or a slow path would be a second fault, and so would a demotion after two heartbeats.
void leave_one_fault(FaultModel& model) {
  model.faults.clear();
  model.founding_faults.clear();
  model.stall_chance = 0;
  model.slow_paths = 0;
  model.disk.copy_expiry_chance = 0;
  model.small_bounds.clear();
  const server::ServerSettings usual;
  server::ServerSettings& server = model.cluster.server;
  server.replica.raft.demote_after = usual.replica.raft.demote_after;
  server.home.session_bytes = usual.home.session_bytes;
  server.home.request_id_table_bytes = usual.home.request_id_table_bytes;
}

// No machine reboots, since holds might then last longer. A load's rows end at the wall-clock times
// that they are given.
void let_clocks_jump(FaultModel& model, bool are_followed) {
  const std::set<std::string> kept = {"network storm",     "partition",   "partial partition",
                                      "one-way partition", "pause",       "disk slow",
                                      "disk hung",         "client crash"};
  std::erase_if(model.faults, [&](const std::string& name) { return !kept.contains(name); });
  model.faults.insert(model.faults.end(), model.faults.size() / 3 + 1, "clocks jump and return");
  model.founding_faults.clear();
  model.workload.holds = std::max(model.workload.holds, 0.3);
  model.cluster.server.home.jump_wait = 1min;
  if (!are_followed) {
    model.cluster.time_daemon = MachineClock::Daemon::kWhileRight;
    return;
  }
  model.faults.insert(model.faults.end(), {"all clocks jump for good", "time reset"});
  model.workload.loads = 0;
  model.workload.longest_ttl += 5s;
  model.cluster.server.home.jump_wait = model.longest_fault / 8;
}

void upset_all_clocks(FaultModel& model) {
  let_clocks_jump(model, /*are_followed=*/true);
  model.faults.insert(model.faults.end(),
                      {"kill", "power cut", "power cut to all", "server added", "clock drift",
                       "pause in which the clocks stop", "several pauses in which the clocks stop",
                       "small steps of clocks", "reboots with wrong clocks",
                       "reboots with wrong clocks", "slow clock beside a silent server"});
}

// A storm or a slow path may reorder packets, and a hold may lose the delay of a late one.
void slow_one_clock(FaultModel& model) {
  const std::set<std::string> kept = {"partition", "pause", "disk slow", "client crash"};
  std::erase_if(model.faults, [&](const std::string& name) { return !kept.contains(name); });
  model.faults.insert(model.faults.end(), model.faults.size() + 1,
                      "slow clock beside a silent server");
  model.founding_faults.clear();
  model.slow_paths = 0;
  model.workload.holds = std::max(model.workload.holds, 0.3);
  model.workload.longest_ttl += 1s;
}

void allow_five_replicas(FaultModel& model, const RunKind& kind) {
  model.most_replicas = balance::kMostReplicas;
  model.cluster.servers += balance::kMostReplicas - balance::kUsualReplicas;
  if (kind.replicas == RunKind::kFive || model.cluster.seed % 2 == 0) {
    model.cluster.replicas = balance::kMostReplicas;
  }
  if (kind.lasting_fault == darken_zone_and_strike) model.cluster.zones = 3;
  if (kind.family != RunKind::kPassingFaults) return;
  model.faults.insert(model.faults.end(),
                      {"two disks rolled back while the third copy is down",
                       "a home and a follower are cut off", "power cut to a zone"});
  if (kind.replicas == RunKind::kChanging) {
    model.faults.insert(model.faults.end(), model.faults.size() / 4 + 1,
                        "number of replicas changed");
  }
}

}  // namespace

std::map<std::string, RunKind> run_kinds() {
  std::map<std::string, RunKind> kinds = {{"passing-faults", {}},
                                          {"shared-machines", {RunKind::kSharedMachines}},
                                          {"grow-and-shrink", {RunKind::kGrowAndShrink}},
                                          {"after-a-rescue", {RunKind::kAfterARescue}},
                                          {"lost-servers-return", {RunKind::kLostServersReturn}},
                                          {"staggered-restore", {RunKind::kDisksOfDifferentAges}},
                                          {"brief-jumps", {RunKind::kBriefJumps}},
                                          {"followed-jumps", {RunKind::kFollowedJumps}},
                                          {"slow-clock", {RunKind::kSlowClock}},
                                          {"wrong-clocks", {RunKind::kWrongClocks}},
                                          {"two-bad-disks", {RunKind::kTwoBadDisks}}};
  for (const auto& [name, fault] : lasting_faults()) {
    kinds["lasting-" + name] = {RunKind::kLastingFault, fault};
  }
  kinds["five-replicas"] = {.replicas = RunKind::kFive};
  kinds["changing-replicas"] = {.replicas = RunKind::kChanging};
  kinds["five-pairs"] = {.family = RunKind::kPairsOfFaults, .replicas = RunKind::kFive};
  kinds["five-lasting-pair"] = {RunKind::kLastingFault, strike_both, RunKind::kFive};
  kinds["five-zone-and-one"] = {RunKind::kLastingFault, darken_zone_and_strike, RunKind::kFive};
  kinds["five-wrong-clocks"] = {.family = RunKind::kWrongClocks, .replicas = RunKind::kFive};
  kinds["five-after-a-rescue"] = {.family = RunKind::kAfterARescue, .replicas = RunKind::kFive};
  return kinds;
}

FaultModel draw_model(uint64_t seed, const RunKind& kind) {
  FaultModel model = FaultModel::draw(seed);
  if (kind.replicas != RunKind::kThree) allow_five_replicas(model, kind);
  if (kind.family == RunKind::kLastingFault || kind.family == RunKind::kPairsOfFaults) {
    leave_one_fault(model);
    return model;
  }
  if (kind.family == RunKind::kSharedMachines) share_machines(model);
  if (kind.family == RunKind::kGrowAndShrink) grow_and_shrink(model);
  if (kind.may_need_a_rescue()) spare_the_disks(model);
  if (kind.family == RunKind::kDisksOfDifferentAges) make_two_sets_of_servers(model);
  if (kind.family == RunKind::kSlowClock) {
    slow_one_clock(model);
  } else if (kind.family == RunKind::kWrongClocks) {
    upset_all_clocks(model);
  } else if (kind.has_jumps()) {
    let_clocks_jump(model, kind.family == RunKind::kFollowedJumps);
  }
  if (kind.family == RunKind::kAfterARescue) {
    // A quarter of all faults, or more.
    model.faults.insert(model.faults.end(), model.faults.size() / 3 + 1,
                        "disk rolled back to the rescue");
  }
  return with_small_bounds(std::move(model));
}

}  // namespace roamtree::sim

#include "sim/fault_model.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <limits>
#include <span>

#include "sim/faults.h"

namespace roamtree::sim {
namespace {

// In one run of so many, no kernel ever says that its clock is synchronised.
constexpr uint64_t kSeedsPerRunWithoutDaemon = 5;

// Most settings matter by their order of magnitude, so these draw evenly over the logarithm.
class Dice {
 public:
  // Not the world's own sequence, which has the same seed.
  explicit Dice(uint64_t seed) : random_(~seed) {}

  bool chance(double probability) { return random_.chance(probability); }
  double number(double low, double high) { return low * std::pow(high / low, random_.fraction()); }
  // In [low, high].
  uint32_t count(uint32_t low, uint32_t high) {
    return static_cast<uint32_t>(number(low, high + 1.0));
  }
  Duration time(Duration low, Duration high) {
    return scaled(1s, number(to_seconds(low), to_seconds(high)));
  }
  // Zero in half the runs.
  double maybe(double low, double high) { return chance(0.5) ? number(low, high) : 0; }
  template <typename T>
  T one_of(const std::vector<T>& choices) {
    return random_.pick(choices);
  }

  static Duration scaled(Duration length, double factor) {
    return std::chrono::ceil<Duration>(length * factor);
  }

 private:
  Random random_;
};

constexpr uint32_t kKiB = 1 << 10;
constexpr uint32_t kMiB = 1 << 20;

raft::Settings draw_raft(Dice& dice) {
  raft::Settings raft;
  raft.lease = dice.time(150ms, 500ms);
  raft.heartbeat = Dice::scaled(raft.lease, dice.number(0.15, 0.35));
  raft.election_min = Dice::scaled(raft.lease, dice.number(1, 1.3));
  raft.election_max = Dice::scaled(raft.election_min, dice.number(1.3, 2));
  raft.transfer_timeout = dice.time(100ms, 600ms);
  raft.demote_after = Dice::scaled(raft.heartbeat, dice.number(2, 60));
  raft.max_append_bytes = dice.count(100, 512 * kKiB);
  raft.max_in_flight_bytes = raft.max_append_bytes * dice.count(2, 16);
  raft.max_uncommitted_bytes = dice.count(64 * kKiB, 16 * kMiB);
  raft.max_unsynced_bytes = dice.count(64 * kKiB, 64 * kMiB);
  return raft;
}

replica::Settings draw_replica(Dice& dice) {
  replica::Settings replica{.raft = draw_raft(dice)};
  replica.log.first_segment_bytes = store::kBlockBytes * dice.count(2, 16);
  replica.log.max_segment_bytes = replica.log.first_segment_bytes * dice.count(1, 8);
  replica.log.max_free_segments = dice.count(1, 8) - 1;
  replica.snapshot.chunk_bytes = dice.count(256, 128 * kKiB);
  replica.snapshot.window_chunks = dice.count(2, 8);
  replica.snapshot.bytes_per_s = dice.count(32 * kKiB, 48 * kMiB);
  replica.snapshot.timeout = dice.time(500ms, 2s);
  replica.snapshot.max_silence = dice.time(2s, 60s);
  replica.cache_bytes = dice.count(16 * kKiB, 4 * kMiB);
  replica.apply_entries_per_turn = dice.count(1, 1024);
  replica.prefetch_entries = dice.count(1, 128);
  replica.max_unapplied_bytes = dice.count(32 * kKiB, 8 * kMiB);
  replica.checkpoint_bytes = dice.count(2 * kKiB, kMiB);
  replica.checkpoint_age = dice.time(300ms, 30s);
  replica.max_log_bytes = dice.count(256 * kKiB, 4 * kMiB);
  replica.max_concurrent_checkpoints = dice.count(1, 3);
  replica.max_dirty_bytes = dice.count(32 * kKiB, 16 * kMiB);
  replica.max_uncheckpointed_entry_bytes = dice.count(32 * kKiB, 16 * kMiB);
  replica.tail_bytes = dice.count(1, 64 * kKiB);
  replica.max_catch_up_bytes = dice.count(kKiB, 16 * kMiB);
  replica.scrub = {.bytes_per_s = dice.count(16 * kKiB, 2 * kMiB),
                   .step_bytes = dice.count(100, 256 * kKiB),
                   .pause = dice.time(200ms, 30s)};
  return replica;
}

home::Settings draw_home(Dice& dice) {
  home::Settings home;
  if (dice.chance(0.85)) home.node_bytes = dice.count(160, 1000);
  if (dice.chance(0.7)) home.retention = dice.time(4s, 30s);
  if (dice.chance(0.3)) home.session_bytes = dice.count(80 * kKiB, 256 * kKiB);
  if (dice.chance(0.3)) home.request_id_table_bytes = dice.count(64 * kKiB, kMiB);
  home.max_wait = dice.time(10ms, 300ms);
  home.max_waiting = dice.count(4, 1000);
  home.scan_window_bytes = dice.count(100, 64 * kKiB);
  home.slice_pages = dice.count(4, 64);
  home.move_retry = dice.time(30ms, 300ms);
  home.slice_pause = dice.time(1ms, 50ms);
  home.load_streak_bytes = dice.count(kKiB, kMiB);
  home.tidy_interval = dice.time(200ms, 3s);
  return home;
}

control::ControlSettings draw_control_plane(Dice& dice) {
  control::ControlSettings control_plane;
  control_plane.tick = dice.time(30ms, 100ms);
  control_plane.gossip_period = dice.time(300ms, 2s);
  control_plane.hand_over_delay = dice.time(300ms, 3s);
  control_plane.placement.groups_per_server = dice.count(1, 3);
  control_plane.placement.report_period = dice.time(100ms, 400ms);
  control_plane.placement.repair_after = dice.time(1s, 10s);
  control_plane.placement.unlist_after = control_plane.placement.repair_after / 6;
  control_plane.placement.outage_multiplier = static_cast<int>(dice.count(1, 3));
  control_plane.placement.forget_after = dice.time(10s, 1h);
  control_plane.placement.copies_in = static_cast<int>(dice.count(1, 3));
  control_plane.placement.slack_pages = dice.count(2, 64);
  control_plane.placement.max_order_pages = dice.count(8, 256);
  return control_plane;
}

walk::WalkerSettings draw_walker(Dice& dice) {
  walk::WalkerSettings walker;
  walker.cache_bytes = dice.count(4 * kKiB, 4 * kMiB);
  walker.max_routes = dice.count(4, 1000);
  walker.max_waiting = dice.count(16, 10'000);
  walker.top_copy_max_age = dice.time(10ms, 3s);
  walker.checks.least_wait = dice.time(1ms, 30ms);
  return walker;
}

client::EngineSettings draw_client(Dice& dice) {
  client::EngineSettings client{.walker = draw_walker(dice)};
  client.options.policy = dice.one_of<Policy>({walk::kPolicies.begin(), walk::kPolicies.end()});
  client.options.timeout = dice.time(100ms, 3s);
  client.options.cache_bytes = client.walker.cache_bytes;
  client.attempt_timeout = dice.time(20ms, 300ms);
  client.load_chunk_bytes = dice.count(200, 128 * kKiB);
  // Some calls end before their first attempt has timed out.
  if (dice.chance(0.15)) client.options.timeout = client.attempt_timeout * 3 / 4;
  return client;
}

ClusterSettings draw_cluster(Dice& dice, uint64_t seed) {
  ClusterSettings cluster{.seed = seed, .servers = dice.count(3, 6)};
  cluster.zones = dice.one_of<size_t>({0, 0, 2, 3});
  cluster.server.control_plane = draw_control_plane(dice);
  cluster.server.replica = draw_replica(dice);
  cluster.server.home = draw_home(dice);
  cluster.server.walker = draw_walker(dice);
  cluster.server.max_operations_per_turn = dice.count(8, 20'000);
  return cluster;
}

WorkloadShape draw_workload(Dice& dice) {
  return {.keys = dice.count(20, 600),
          .most_key_padding = dice.chance(0.1) ? kMaxKeyBytes : dice.count(1, 40),
          .hot_keys = dice.count(1, 30),
          .large_values = dice.maybe(0.001, 0.05),
          .lanes = dice.count(1, 4),
          .most_rest = dice.time(20ms, 100ms),
          .lookups = dice.number(0.1, 0.6),
          .scans = dice.number(0.05, 0.25),
          .loads = dice.maybe(0.003, 0.05),
          .caller_ids = dice.maybe(0.1, 0.9),
          .wave = dice.time(1s, 6s)};
}

// These clients read slowly and write much, so mirrors must come far more easily than they would
// pay.
walk::RangeSettings draw_ranges(Dice& dice) {
  return {.reads_remembered = static_cast<float>(dice.number(2, 256)),
          .least_reads = static_cast<float>(dice.count(1, 4) - 1),
          .cost_factor = static_cast<float>(dice.maybe(0.001, 1))};
}

void draw_mirroring(Dice dice, FaultModel& model) {
  model.cluster.server.home.feeds = {.max_bytes = dice.count(kKiB, kMiB),
                                     .life = dice.time(200ms, 20s),
                                     .offer_chance = dice.number(0.25, 1)};
  model.cluster.server.walker.ranges = draw_ranges(dice);
  model.cluster.server.walker.scan_window_bytes = dice.count(100, 64 * kKiB);
  for (client::EngineSettings& client : model.clients) {
    client.walker.ranges = draw_ranges(dice);
    client.walker.scan_window_bytes = dice.count(100, 64 * kKiB);
  }
}

void draw_holds(Dice& dice, FaultModel& model) {
  model.workload.holds = dice.maybe(0.1, 1);
  model.workload.longest_ttl = dice.time(20ms, 4s);
  model.workload.swaps = dice.maybe(0.05, 0.5);
  model.cluster.server.home.expiry = {.interval = dice.time(1ms, 300ms),
                                      .time_per_leaf = dice.time(10us, 10ms),
                                      .leaves_per_entry = dice.count(1, 32),
                                      .grace = dice.time(50ms, 1s)};
}

void draw_time(Dice& dice, server::ServerSettings& server) {
  server.home.jump_wait = dice.chance(0.3) ? dice.time(50ms, 3s) : 0s;
  server.home.max_date_intervals = dice.count(1, 32);
  server.home.least_relabelling = dice.time(100ms, 1s);
  // This keeps the later draws of the seeds that have failed.
  dice.time(1s, 1h);
}

void draw_health(Dice dice, server::ServerSettings& server) {
  server.control_plane.placement.probation = dice.time(500ms, 20s);
  server.home.outages = {.threshold = dice.time(500ms, 2s),
                         .check_interval = dice.time(20ms, 200ms),
                         .least_wait = dice.time(1ms, 25ms),
                         .max_watched_ranges = dice.count(1, 4)};
}

NetworkConditions draw_calm(Dice& dice) {
  NetworkConditions calm;
  calm.least_delay = dice.time(20us, 2ms);
  calm.most_delay = Dice::scaled(calm.least_delay, dice.number(1, 4));
  calm.bytes_per_s = dice.number(5e6, 1e9);
  calm.cuts_hold_packets = dice.chance(0.6);
  calm.link_timeout = dice.time(300ms, 5s);
  return calm;
}

NetworkConditions draw_storm(Dice& dice, NetworkConditions storm) {
  storm.most_delay = dice.time(storm.most_delay, 100ms);
  storm.bytes_per_s = dice.number(1e5, 1e9);
  storm.loss = dice.maybe(0.005, 0.3);
  storm.duplication = dice.maybe(0.005, 0.3);
  storm.reset = dice.maybe(0.0005, 0.03);
  storm.reordering = dice.maybe(0.005, 0.5);
  storm.most_lateness = dice.time(2ms, 3s);
  storm.most_backlog_bytes = dice.count(64 * kKiB, 64 * kMiB);
  return storm;
}

// Simulated work takes no time, so servers are told that each operation took some.
void draw_load(Dice& dice, home::Settings& home) {
  home.meter.longest_round = dice.time(50ms, 500ms);
  home.comfortable_load = static_cast<float>(dice.number(0.05, 0.9));
  home.meter.least_cost = dice.time(100us, 30ms);
  home.meter.work_per_round = dice.time(20ms, 200ms);
  home.meter.shortest_round = dice.time(10ms, 50ms);
}

client::WindowSettings draw_windows(Dice& dice) {
  client::WindowSettings windows;
  if (dice.chance(0.5)) windows.least_width = static_cast<float>(dice.count(1, 8));
  windows.first_width = windows.least_width * static_cast<float>(dice.count(1, 8));
  return windows;
}

// In a third of the runs the planner takes these few clients for a crowd, and in as many an
// operator keeps changing the topology.
void draw_topology(Dice dice, FaultModel& model) {
  if (dice.chance(0.35)) {
    model.cluster.server.control_plane.placement.topology = {
        .many_clients = dice.count(1, 3),
        .many_packets_per_s = dice.count(1, 100),
        .bearable_packets_per_s = dice.count(10, 2000),
        .settling_time = dice.time(100ms, 5s)};
  }
  if (dice.chance(0.35)) {
    model.mean_topology_gap = dice.time(500ms, 5s);
    model.most_relays = dice.count(2, 5);
  }
}

// A read may share a fetch, its client's check or a relay's check. A stale answer from each needs
// several conditions that seldom meet by chance, so a run with races arranges those of one.
void draw_races(Dice& dice, FaultModel& model) {
  model.workload.races = dice.number(0.3, 1);
  model.slow_paths = dice.number(0.1, 0.3);
  model.most_lag = dice.time(20ms, 80ms);
  const auto policy = dice.one_of<Policy>({Policy::kFetch, Policy::kStatic, Policy::kAdaptive});
  // The first client keeps its own policy.
  for (client::EngineSettings& client : std::span(model.clients).subspan(1)) {
    client.options.policy = policy;
    client.attempt_timeout = std::max(client.attempt_timeout, 2 * model.most_lag);
  }
  home::Settings& home = model.cluster.server.home;
  if (policy == Policy::kFetch) {
    // A leaf is fetched only if it is not held, and if moves have left it a parent.
    model.small_bounds = {{"client.cache_bytes", 0},
                          {"bound: copies in the smallest cache", dice.count(6, 16)}};
    home.node_bytes = dice.count(160, 300);
    model.workload.keys = dice.count(200, 600);
    model.workload.loads = 0.05;
    model.mean_move_gap = dice.time(2s, 10s);
  } else if (policy == Policy::kStatic) {
    // A check meets a sealed leaf only during a move.
    model.mean_move_gap = dice.time(10ms, 50ms);
  } else {
    // A relay mirrors only ranges that are hot, and that their callers do not mirror.
    model.workload.keys = dice.count(4, 20);
    for (client::EngineSettings& client : model.clients) {
      client.walker.ranges.least_reads = std::numeric_limits<float>::max();
    }
    model.cluster.server.walker.ranges = {.least_reads = 0, .cost_factor = 0};
    model.mean_topology_gap = 5s;
    model.most_relays = 1;
    model.mean_move_gap = dice.time(500ms, 5s);
  }
}

JointShape draw_joint_calls(Dice& dice) {
  return {.lanes = dice.count(1, 3),
          .adds = dice.maybe(0.02, 0.2),
          .touches = dice.maybe(0.02, 0.15),
          .claims = dice.maybe(0.05, 0.35),
          .takes = dice.maybe(0.02, 0.15),
          .counts = dice.maybe(0.02, 0.2),
          .range_deletes = dice.maybe(0.003, 0.05),
          .most_steps = dice.count(2, 8),
          .long_batches = dice.maybe(0.003, 0.03),
          .counters = dice.count(1, 6),
          .counter_steps = dice.maybe(0.05, 0.5),
          .conditions = dice.number(0.05, 0.5),
          .races = dice.number(0.05, 0.5)};
}

// No disk is lost before there is a second copy of anything.
std::vector<std::string> draw_founding_faults(Dice& dice) {
  const std::vector<std::string> choices = {"network storm",
                                            "partition",
                                            "partial partition",
                                            "one-way partition",
                                            "all links of a host reset",
                                            "pause",
                                            "kill",
                                            "power cut",
                                            "power cut to all",
                                            "disk slow",
                                            "disk full",
                                            "disk fails syncs"};
  std::vector<std::string> faults(dice.chance(0.25) ? dice.count(1, 5) : 0);
  for (std::string& fault : faults) fault = dice.one_of(choices);
  return faults;
}

}  // namespace

FaultModel FaultModel::draw(uint64_t seed) {
  Dice dice(seed);
  FaultModel model{.cluster = draw_cluster(dice, seed), .workload = draw_workload(dice)};
  for (size_t clients = dice.count(2, 5); clients > 0; clients--) {
    model.clients.push_back(draw_client(dice));
  }
  draw_mirroring(Dice(~seed), model);

  model.length = dice.time(8s, 20s);
  const double share_of_faults = dice.number(0.15, 0.8);
  for (const auto& [name, fault] : all_faults()) {
    if (dice.chance(share_of_faults)) model.faults.push_back(name);
  }
  model.mean_fault_gap = dice.time(200ms, 1500ms);
  model.longest_fault = dice.time(500ms, 5s);
  model.mean_move_gap = dice.time(30ms, 1s);

  model.calm = draw_calm(dice);
  model.storm = draw_storm(dice, model.calm);
  model.disk.min_latency = dice.time(20us, 1ms);
  model.disk.max_latency = Dice::scaled(model.disk.min_latency, dice.number(1, 10));
  model.disk.copy_expiry_chance = dice.maybe(1e-4, 3e-3);
  model.disk.cached_chance = Dice(seed + 2).maybe(0.1, 1);
  model.cluster.server.replica.raft.spare_batch_bytes = Dice(seed + 3).count(100, 64 * kKiB);
  model.cluster.server.home.max_waiting_bytes = Dice(seed + 4).count(64 * kKiB, 32 * kMiB);
  model.cluster.server.home.offer_timeout = Dice(seed + 41).time(500ms, 10s);
  model.cluster.server.control_plane.slow_delay = Dice(seed + 5).time(2ms, 40ms);
  model.most_pace = dice.time(10us, 5ms);
  model.most_claimed_overhead = Dice(seed + 6).time(100us, 12ms);
  model.stall_chance = dice.maybe(1e-6, 1e-4);
  model.longest_stall = dice.time(10ms, 1s);

  draw_load(dice, model.cluster.server.home);
  for (client::EngineSettings& client : model.clients) client.windows = draw_windows(dice);
  model.founding_faults = draw_founding_faults(dice);
  if (dice.chance(0.15)) model.workload.most_load_rows = model.workload.keys;
  if (dice.chance(0.3)) model.cluster.retention_spread = dice.number(1, 10);
  if (seed % kSeedsPerRunWithoutDaemon == 0)
    model.cluster.time_daemon = MachineClock::Daemon::kNever;
  if (dice.chance(0.3)) {
    model.cluster.server.transport.max_pending_bytes = dice.count(16 * kKiB, kMiB);
    model.cluster.server.home.leader_silence =
        Dice::scaled(model.raft().heartbeat, dice.number(1.5, 4));
  }
  draw_holds(dice, model);
  draw_health(Dice(seed + 80), model.cluster.server);
  draw_topology(Dice(seed + 230), model);
  if (Dice races(seed + 90); races.chance(0.4)) draw_races(races, model);
  if (Dice chain(seed + 91); chain.chance(0.2)) {
    model.workload.callbacks_before_call = chain.count(1, 4);
  }
  if (Dice joint(seed + 92); joint.chance(0.5)) model.workload.joint = draw_joint_calls(joint);
  draw_time(dice, model.cluster.server);
  model.cluster.server.replica.raft.superseded_pause = Dice(seed + 55).time(50ms, 2s);
  model.cluster.server.replica.raft.max_former_members = Dice(seed + 56).count(1, 8) - 1;
  model.cluster.server.replica.raft.trust_after = Dice(seed + 57).time(10ms, 3s);
  return model;
}

std::string FaultModel::describe() const {
  std::vector<std::string_view> policies;
  for (const auto& client : clients) policies.push_back(name_of(client.options.policy));
  return fmt::format(
      "{} servers in {} zones, clients ({}), {} lanes of batches, {} keys, nodes of {} bytes, a "
      "lease of {:.3f} s, IDs "
      "kept for {:.1f} s, and {:.1f} s of: {}. Small bounds: {}",
      cluster.servers, cluster.zones, fmt::join(policies, ", "), workload.joint.lanes,
      workload.keys, cluster.server.home.node_bytes, to_seconds(raft().lease),
      to_seconds(cluster.server.home.retention), to_seconds(length), fmt::join(faults, ", "),
      small_bounds);
}

}  // namespace roamtree::sim

#include <spdlog/spdlog.h>

#include "balance/retirement.h"
#include "sim/faults.h"
#include "sim/nemesis.h"

namespace roamtree::sim {
namespace {

constexpr int kMostSpareServers = 6;
constexpr Duration kLongestAmbush = 1s;

bool may_add_server(Nemesis& nemesis) {
  return nemesis.strandings == 0 &&
         std::ssize(nemesis.cluster.servers()) < nemesis.model.most_replicas + kMostSpareServers;
}

bool pause(Nemesis& nemesis) {
  const std::vector<Host*> hosts = nemesis.cluster.hosts();
  Host* host = nemesis.random.pick(hosts);
  if (!host->running() || host->paused()) return false;
  spdlog::info("{} is paused", host->address());
  host->pause();
  nemesis.later([host] { host->resume(); });
  return true;
}

bool kill(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.running_server();
  if (server == nullptr) return false;
  server->kill();
  nemesis.restart_later(*server);
  return true;
}

// Too soon for the first to be demoted, so the second may have to rely on its restart token.
bool kill_beside_a_silent_server(Nemesis& nemesis) {
  SimulatedServer* silent = nemesis.running_server();
  SimulatedServer* killed = nemesis.running_server();
  if (silent == killed) return false;
  const raft::Settings& raft = nemesis.model.raft();
  nemesis.isolate_for(raft.trust_after + raft.election_max + nemesis.draw_length(),
                      {&silent->host()});
  killed->kill();
  nemesis.simulated_operator.restart(*killed);
  return true;
}

bool stop_cleanly(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.running_server();
  if (server == nullptr) return false;
  server->stop();
  // The restart may come first, and then cuts the stop short.
  nemesis.later([&nemesis, server] {
    if (server->is_stopping()) server->kill();
    nemesis.simulated_operator.restart(*server);
  });
  return true;
}

bool cut_power(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.running_server();
  if (server == nullptr) return false;
  server->cut_power();
  nemesis.restart_later(*server);
  return true;
}

size_t unsynced_bytes(const store::Drive& drive) {
  size_t bytes = 0;
  for (const auto& [id, file] : drive.log) {
    for (const store::Drive::File::Write& write : file.unsynced) bytes += write.bytes.size();
  }
  return bytes;
}

// A disk is seldom in the middle of a write, so this lies in wait for one of at least `bytes`.
void ambush(Nemesis& nemesis, SimulatedServer& server, size_t bytes, Instant give_up_at) {
  if (nemesis.stopped() || !server.running()) return;
  if (unsynced_bytes(server.drive) >= bytes || nemesis.cluster.now() >= give_up_at) {
    server.cut_power();
    return nemesis.restart_later(server);
  }
  nemesis.after(nemesis.model.disk.max_latency,
                [=, &nemesis, &server] { ambush(nemesis, server, bytes, give_up_at); });
}

bool cut_power_in_mid_write(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.running_server();
  if (server == nullptr) return false;
  const size_t blocks = 1 + nemesis.random.below(2);
  ambush(nemesis, *server, blocks * store::kBlockBytes, nemesis.cluster.now() + kLongestAmbush);
  return true;
}

bool cut_all_power(Nemesis& nemesis) {
  for (SimulatedServer& server : nemesis.cluster.servers()) {
    if (server.running()) nemesis.restart_later(server);
    server.cut_power();
  }
  return true;
}

bool crash_client(Nemesis& nemesis) {
  SimulatedClient& client = nemesis.random.pick(nemesis.cluster.clients());
  if (nemesis.random.chance(0.5)) client.host().cut_power();
  nemesis.workload.crash(client);
  return true;
}

bool add_server(Nemesis& nemesis) {
  if (!may_add_server(nemesis)) return false;
  nemesis.cluster.add_server(
      nemesis.random.pick(nemesis.cluster.servers()).settings.control_plane.zone);
  return true;
}

// Holds back the offers to some group, or its answers, for long enough that it may retire. Its own
// moves go on. Offers may then arrive all at once, after it has closed.
void hold_up_moves_to(GroupId target, Nemesis& nemesis) {
  const bool holds_offers = nemesis.random.chance(0.5);
  const Duration length = nemesis.random.between(1s, 8s);
  const auto hold = [&](Duration how_long, Trap::Predicate wanted) {
    Trap& trap = nemesis.cluster.intercept(std::move(wanted));
    nemesis.after(how_long, [&trap] { trap.release(); });
  };
  hold(length, [target](const Message& message) {
    return message.move().has_outcome() && GroupId{message.move().sender().group()} == target;
  });
  if (holds_offers) {
    hold(nemesis.random.between(0s, length), [target](const Message& message) {
      return message.move().has_offer() && GroupId{message.move().to_group()} == target;
    });
  }
  nemesis.cluster.begin_move(nemesis.workload.draw_range(), target);
}

bool begin_drain(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.running_server();
  if (server == nullptr || std::ranges::count(nemesis.casualties(), server) != 0 ||
      !nemesis.simulated_operator.begin_drain(*server)) {
    return false;
  }
  pb::Directory directory = nemesis.cluster.directory();
  for (pb::Directory::Server& listed : *directory.mutable_servers()) {
    if (listed.address() == server->address()) listed.set_draining(true);
  }
  balance::mark_surplus_groups(directory,
                               server->settings.control_plane.placement.groups_per_server);
  for (const pb::Directory::Group& group : directory.groups()) {
    if (group.retiring() && nemesis.random.chance(0.5))
      hold_up_moves_to(GroupId{group.id()}, nemesis);
  }
  return true;
}

bool drain_server(Nemesis& nemesis) { return may_add_server(nemesis) && begin_drain(nemesis); }

// Adds a server to each zone if the cluster is down to its first size, and otherwise drains one.
bool resize_cluster(Nemesis& nemesis) {
  constexpr size_t kAddedAtOnce = 3;
  Cluster& cluster = nemesis.cluster;
  const size_t size = std::ranges::count_if(cluster.servers(), [&](const SimulatedServer& server) {
    return !nemesis.simulated_operator.is_gone(server);
  });
  if (nemesis.strandings != 0) return false;
  if (size > nemesis.model.cluster.servers) return begin_drain(nemesis);
  for (size_t added = 0; added < kAddedAtOnce; added++) {
    cluster.add_server(cluster.servers()[added].settings.control_plane.zone);
  }
  return true;
}

bool lose_server(Nemesis& nemesis) {
  if (!may_add_server(nemesis)) return false;
  SimulatedServer* server = nemesis.claim_casualty();
  if (server == nullptr) return false;
  server->cut_power();
  nemesis.simulated_operator.write_off(*server);
  return true;
}

store::Drive draw_replacement_drive(Nemesis& nemesis, const SimulatedServer& server) {
  if (nemesis.random.chance(0.4)) return {};
  store::Drive drive = nemesis.random.chance(0.5) ? server.drive : nemesis.backup_of(server);
  drive.cut_power(nemesis.random);
  return copy_to_another_machine(std::move(drive));
}

// The old machine gets some of the other hosts to itself, and often a side of a partition too.
void wake_twin(Nemesis& nemesis, SimulatedServer& twin, Duration length) {
  spdlog::info("The machine that was replaced at {} wakes", twin.address());
  Fabric& fabric = nemesis.cluster.world().fabric;
  twin.host().resume();
  if (twin.running() && nemesis.random.chance(0.3)) {
    nemesis.crash(twin);
    nemesis.simulated_operator.restart(twin);
  }
  std::vector<Host*> side = nemesis.cluster.hosts();
  std::erase_if(side, [&](const Host* host) {
    return host->address() == twin.address() || nemesis.random.chance(0.5);
  });
  for (const Host* peer : side) fabric.route(*peer, twin.host());
  fabric.let_twins_dial_out(nemesis.random.chance(0.3));
  side.push_back(&twin.host());
  if (nemesis.random.chance(0.7)) nemesis.isolate_for(length, side);
}

// One machine is left, which starts afresh with the disk of either.
void end_twins(Nemesis& nemesis, SimulatedServer& twin, SimulatedServer& replacement) {
  replacement.cut_power();
  twin.cut_power();
  if (nemesis.random.chance(0.5)) twin.drive = replacement.drive;
  nemesis.cluster.world().fabric.give_address_to(twin.host());
  nemesis.cluster.world().fabric.let_twins_dial_out(false);
  nemesis.hidden_damages--;
  nemesis.simulated_operator.restart(twin);
}

// A machine is given up for dead and replaced at its address, and then wakes. Of the two disks one
// is always old, so the address is the casualty throughout.
bool replace_and_wake(Nemesis& nemesis) {
  SimulatedServer* twin = nemesis.strandings == 0 ? nemesis.claim_casualty() : nullptr;
  if (twin == nullptr) return false;
  nemesis.hidden_damages++;
  if (nemesis.random.chance(0.5)) twin->host().pause();
  SimulatedServer& replacement =
      nemesis.cluster.replace(*twin, draw_replacement_drive(nemesis, *twin));

  const Duration election = nemesis.model.raft().election_max;
  const Duration asleep = nemesis.random.between(0s, 4 * election) + nemesis.draw_length();
  const Duration awake = nemesis.random.between(election, 4 * election) + nemesis.draw_length();
  nemesis.after(asleep, [&nemesis, twin, awake] {
    if (!nemesis.stopped()) wake_twin(nemesis, *twin, awake);
  });
  nemesis.after(asleep + awake,
                [&nemesis, twin, &replacement] { end_twins(nemesis, *twin, replacement); });
  return true;
}

}  // namespace

Faults resizing_faults() { return {{"cluster grows or shrinks", resize_cluster}}; }

Faults machine_faults() {
  return {{"pause", pause},
          {"kill", kill},
          {"kill beside a silent server", kill_beside_a_silent_server},
          {"clean stop", stop_cleanly},
          {"power cut", cut_power},
          {"power cut in mid-write", cut_power_in_mid_write},
          {"power cut to all", cut_all_power},
          {"client crash", crash_client},
          {"server added", add_server},
          {"server drained", drain_server},
          {"server lost", lose_server},
          {"server replaced at its address wakes", replace_and_wake}};
}

}  // namespace roamtree::sim

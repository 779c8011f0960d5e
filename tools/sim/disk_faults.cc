#include <spdlog/spdlog.h>

#include "sim/faults.h"
#include "sim/nemesis.h"
#include "store/file.h"

namespace roamtree::sim {
namespace {

void restart_on_exit(Nemesis& nemesis, SimulatedServer& server) {
  server.on_exit = [&nemesis, &server](const std::string& last_words) {
    // As the server advises, the operator copies what can be read of a file that it gave up on.
    if (last_words.starts_with("Cannot read log/")) {
      for (auto& [id, file] : server.drive.log) file.zero_unreadable();
    }
    nemesis.restart_later(server);
  };
}

bool misbehave(Nemesis& nemesis, const store::DiskBehaviour& behaviour) {
  SimulatedServer* server = nemesis.running_server();
  if (server == nullptr) return false;
  spdlog::info("{}'s disk misbehaves", server->address());
  server->set_disk_behaviour(behaviour);
  if (behaviour.full || behaviour.sync_failure_chance > 0) restart_on_exit(nemesis, *server);
  nemesis.later([&nemesis, server] { server->set_disk_behaviour(nemesis.model.disk); });
  return true;
}

bool slow_disk(Nemesis& nemesis) {
  store::DiskBehaviour behaviour = nemesis.model.disk;
  behaviour.stall_chance = nemesis.random.fraction();
  behaviour.max_stall = nemesis.draw_length() / 2;
  return misbehave(nemesis, behaviour);
}

bool hung_disk(Nemesis& nemesis) {
  store::DiskBehaviour behaviour = nemesis.model.disk;
  behaviour.hung = true;
  return misbehave(nemesis, behaviour);
}

bool full_disk(Nemesis& nemesis) {
  store::DiskBehaviour behaviour = nemesis.model.disk;
  behaviour.full = true;
  return misbehave(nemesis, behaviour);
}

// Servers hold the same data, so they run short of room together.
bool nearly_full_disks(Nemesis& nemesis) {
  store::DiskBehaviour behaviour = nemesis.model.disk;
  behaviour.nearly_full = true;
  bool struck = false;
  for (uint64_t disks = 1 + nemesis.random.below(4); disks > 0; disks--) {
    struck |= misbehave(nemesis, behaviour);
  }
  return struck;
}

bool failing_syncs(Nemesis& nemesis) {
  store::DiskBehaviour behaviour = nemesis.model.disk;
  behaviour.sync_failure_chance = 0.1;
  return misbehave(nemesis, behaviour);
}

bool wipe_disk(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.claim_casualty();
  if (server == nullptr) return false;
  nemesis.crash(*server);
  server->drive = {};
  nemesis.restart_later(*server);
  return true;
}

bool roll_back_disk(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.claim_casualty();
  if (server == nullptr) return false;
  nemesis.crash(*server);
  const store::Drive& backup = nemesis.backup_of(*server);
  if (const double part = nemesis.random.fraction(); part < 0.15) {
    server->drive.log = backup.log;
  } else if (part < 0.3) {
    server->drive.stores = backup.stores;
  } else {
    server->drive = backup;
  }
  server->drive.cut_power(nemesis.random);
  nemesis.restart_later(*server);
  return true;
}

// Somebody has put another group's node store, or another server's log, in place of the right one.
bool misplace_file(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.claim_casualty();
  if (server == nullptr) return false;
  nemesis.crash(*server);
  store::Drive donor =
      copy_to_another_machine(nemesis.random.pick(nemesis.cluster.servers()).drive);
  donor.cut_power(nemesis.random);
  const auto any_store = [&](store::Drive& drive) -> store::Drive::Store& {
    const auto place = static_cast<ptrdiff_t>(nemesis.random.below(drive.stores.size()));
    return std::next(drive.stores.begin(), place)->second;
  };
  if (nemesis.random.chance(0.3) || donor.stores.empty() || server->drive.stores.empty()) {
    server->drive.log = donor.log;
  } else {
    const store::Drive::Store& misplaced = any_store(donor);
    any_store(server->drive) = misplaced;
  }
  nemesis.restart_later(*server);
  return true;
}

void rot(store::Drive& drive, Random& random) {
  if (random.chance(0.2)) drive.rot_identity();
  for (uint64_t spots = 1 + random.below(3); spots > 0; spots--) {
    if (random.chance(0.5)) {
      drive.rot_log(random);
    } else {
      drive.rot_store(random);
    }
  }
}

bool rot_disk(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.claim_casualty();
  if (server == nullptr) return false;
  nemesis.crash(*server);
  rot(server->drive, nemesis.random);
  nemesis.restart_later(*server);
  return true;
}

bool spoil_sectors(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.claim_casualty();
  if (server == nullptr) return false;
  nemesis.crash(*server);
  for (uint64_t spots = 1 + nemesis.random.below(6); spots > 0; spots--) {
    server->drive.spoil_log_sector(nemesis.random);
  }
  restart_on_exit(nemesis, *server);
  nemesis.restart_later(*server);
  return true;
}

// No byte is bad, so this may strike any number of servers at once.
bool fail_reads_for_a_moment(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.running_server();
  if (server == nullptr) return false;
  nemesis.crash(*server);
  server->drive.passing_read_errors = nemesis.random.below(store::kReadAttempts + 1);
  server->drive.passing_listing_errors = nemesis.random.below(2);
  restart_on_exit(nemesis, *server);
  nemesis.restart_later(*server);
  return true;
}

// Ends with a restart, which finds whatever no read has found.
bool rot_disk_in_use(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.claim_casualty();
  if (server == nullptr) return false;
  rot(server->drive, nemesis.random);
  nemesis.hidden_damages++;
  nemesis.later([&nemesis, server] {
    nemesis.hidden_damages--;
    if (!server->running()) return;
    nemesis.crash(*server);
    nemesis.restart_later(*server);
  });
  return true;
}

// The hard case: writes reach only A and B, then A is down and B returns without them. B and C are
// a majority that has never heard of those writes, and must wait for A.
bool forget_on_half_a_majority(Nemesis& nemesis) {
  SimulatedServer* a = nemesis.running_server();
  SimulatedServer* b = nemesis.running_server();
  SimulatedServer* c = nemesis.running_server();
  if (!nemesis.casualties().empty() || a == b || b == c || c == a) return false;
  const Duration length = 2 * nemesis.model.raft().election_max + nemesis.draw_length() / 4;
  nemesis.isolate_for(length, {&c->host()});
  nemesis.after(length, [&nemesis, a, b, backup = b->drive] {
    if (nemesis.stopped() || !a->running() || !b->running() || !nemesis.claim_casualty(*b)) return;
    nemesis.crash(*a);
    nemesis.after(4 * nemesis.model.raft().election_max + nemesis.draw_length(),
                  [&nemesis, a] { nemesis.simulated_operator.restart(*a); });
    nemesis.crash(*b);
    b->drive = backup;
    b->drive.cut_power(nemesis.random);
    nemesis.simulated_operator.restart(*b);
    if (nemesis.random.chance(0.5)) return;
    // The disk is now the one that the last process left, and still old.
    nemesis.after(nemesis.random.between(0s, nemesis.model.raft().election_max), [&nemesis, b] {
      if (!b->running()) return;
      b->kill();
      nemesis.simulated_operator.restart(*b);
    });
  });
  return true;
}

// C is down for long enough to be demoted, and B then returns without the writes made meanwhile. B
// recovers from A alone.
bool forget_while_another_is_demoted(Nemesis& nemesis) {
  SimulatedServer* b = nemesis.running_server();
  SimulatedServer* c = nemesis.running_server();
  if (!nemesis.casualties().empty() || b == c) return false;
  const raft::Settings& raft = nemesis.model.raft();
  const Duration length = raft.demote_after + nemesis.random.between(0s, 2 * raft.election_max);
  nemesis.crash(*c);
  nemesis.after(length + 4 * raft.election_max + nemesis.draw_length(),
                [&nemesis, c] { nemesis.simulated_operator.restart(*c); });
  nemesis.after(length, [&nemesis, b, backup = b->drive] {
    if (nemesis.stopped() || !b->running() || !nemesis.claim_casualty(*b)) return;
    nemesis.crash(*b);
    b->drive = nemesis.random.chance(0.5) ? backup : store::Drive{};
    b->drive.cut_power(nemesis.random);
    nemesis.simulated_operator.restart(*b);
  });
  return true;
}

bool wipe_machine(Nemesis& nemesis) {
  const SimulatedServer* first = nemesis.claim_casualty();
  if (first == nullptr) return false;
  for (SimulatedServer& server : nemesis.cluster.servers()) {
    if (server.machine() != first->machine()) continue;
    nemesis.simulated_operator.note_change_of_disk(server);
    server.cut_power();
    server.drive = {};
    nemesis.restart_later(server);
  }
  return true;
}

// It was then a lone voter's, or one that the rescue had given up.
bool roll_back_to_rescue(Nemesis& nemesis) {
  SimulatedServer* server = nemesis.claim_casualty();
  if (server == nullptr) return false;
  nemesis.crash(*server);
  server->drive = nemesis.drives_after_rescue[server->id()];
  server->drive.cut_power(nemesis.random);
  nemesis.isolate_for(nemesis.draw_length(),
                      {&server->host(), &nemesis.random.pick(nemesis.cluster.clients()).host()});
  nemesis.simulated_operator.restart(*server);
  return true;
}

// In a way that the server notices, which is not so of an old disk.
void ruin_disk(Nemesis& nemesis, SimulatedServer& server) {
  spdlog::info("{}'s disk is ruined", server.address());
  nemesis.crash(server);
  if (const double way = nemesis.random.fraction(); way < 0.6) {
    server.drive = {};
  } else if (way < 0.8) {
    server.drive.stores.clear();
  } else {
    for (size_t spots = 2 * server.drive.stores.size(); spots > 0; spots--) {
      server.drive.rot_store(nemesis.random);
    }
  }
  nemesis.restart_later(server);
}

// A third server misses the last writes before the first loss, and may have been demoted.
bool ruin_two_disks(Nemesis& nemesis) {
  std::vector<SimulatedServer*> three;
  while (three.size() < 3) {
    SimulatedServer* server = &nemesis.random.pick(nemesis.cluster.servers());
    if (std::ranges::count(three, server) == 0) three.push_back(server);
  }
  const Duration absence = nemesis.draw_length();
  const Duration gap = nemesis.random.chance(0.5) ? 0s : nemesis.draw_length() / 4;
  nemesis.isolate_for(absence, {&three[2]->host()});
  nemesis.after(absence, [&nemesis, first = three[0]] { ruin_disk(nemesis, *first); });
  nemesis.after(absence + gap, [&nemesis, second = three[1]] { ruin_disk(nemesis, *second); });
  return true;
}

}  // namespace

Faults special_faults() {
  return {{"machine loses its disks", wipe_machine},
          {"disk rolled back to the rescue", roll_back_to_rescue},
          {"two disks ruined", ruin_two_disks}};
}

Faults disk_faults() {
  return {{"disk slow", slow_disk},
          {"disk hung", hung_disk},
          {"disk full", full_disk},
          {"disks nearly full", nearly_full_disks},
          {"disk fails syncs", failing_syncs},
          {"disk wiped", wipe_disk},
          {"disk rolled back", roll_back_disk},
          {"disk holds a misplaced file", misplace_file},
          {"disk rots", rot_disk},
          {"disk has unreadable sectors", spoil_sectors},
          {"disk fails reads for a moment", fail_reads_for_a_moment},
          {"disk rots while in use", rot_disk_in_use},
          {"disk rolled back while the other copy is down", forget_on_half_a_majority},
          {"disk lost while another member is demoted", forget_while_another_is_demoted}};
}

}  // namespace roamtree::sim

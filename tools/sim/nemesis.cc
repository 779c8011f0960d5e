#include "sim/nemesis.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace roamtree::sim {
namespace {

constexpr Duration kShortestFault = 5ms;
constexpr Duration kMostBackupGap = 1s;
// About as long as an undisturbed `init` takes.
constexpr Duration kFoundingLength = 1s;

}  // namespace

Faults all_faults() {
  Faults faults = network_faults();
  faults.merge(machine_faults());
  faults.merge(disk_faults());
  faults.merge(clock_faults());
  return faults;
}

store::Drive copy_to_another_machine(store::Drive drive) {
  drive.passing_read_errors = 0;
  drive.passing_listing_errors = 0;
  for (auto& [id, file] : drive.log) file.zero_unreadable();
  return drive;
}

Nemesis::Nemesis(const FaultModel& drawn, Cluster& victim, Workload& load,
                 SimulatedOperator& keeper)
    : model(drawn),
      cluster(victim),
      workload(load),
      simulated_operator(keeper),
      random(victim.world().random.next()),
      scheduler_(victim.world().scheduler) {}

void Nemesis::harass_founders() {
  for (const std::string& name : model.founding_faults) {
    scheduler_.after(random.between(0s, kFoundingLength), [this, name] { strike_with(name); });
  }
  if (!model.founding_faults.empty()) struck_["troubled init"]++;
}

void Nemesis::start() {
  for (Host* host : cluster.hosts()) {
    host->space_turns(random.between(0s, model.most_pace));
    host->claim_for_each_turn(random.chance(0.5) ? random.between(0s, model.most_claimed_overhead)
                                                 : 0s);
    host->clock().set_stalls(model.stall_chance, model.longest_stall);
  }
  for (SimulatedServer& server : cluster.servers()) server.set_disk_behaviour(model.disk);
  back_up();
  force_move();
  change_topology();
  lag_paths();
  strike();
}

void Nemesis::stop() {
  stopped_ = true;
  while (!undos_.empty()) undos_.extract(undos_.begin()).mapped()();
  for (Host* host : cluster.hosts()) host->clock().set_stalls(0, 0s);
  cluster.world().fabric.clear_lags();
  for (SimulatedServer& server : cluster.servers()) {
    store::DiskBehaviour behaviour = server.disk_behaviour();
    behaviour.spares_copies_that_need_no_room = true;
    server.set_disk_behaviour(behaviour);
  }
}

void Nemesis::strike() {
  scheduler_.after(random.between(0s, 2 * model.mean_fault_gap), [this] {
    if (stopped_ || model.faults.empty()) return;
    review_casualty();
    strike_with(random.pick(model.faults));
    strike();
  });
}

bool Nemesis::strike_with(const std::string& name) {
  Faults faults = all_faults();
  faults.merge(special_faults());
  faults.merge(jump_faults());
  faults.merge(resizing_faults());
  faults.merge(double_faults());
  if (!faults.at(name)(*this)) return false;
  spdlog::info("FAULT: {}", name);
  struck_[name]++;
  return true;
}

void Nemesis::force_move() {
  scheduler_.after(random.between(0s, 2 * model.mean_move_gap), [this] {
    if (stopped_) return;
    if (const std::vector<GroupId> groups = cluster.data_groups(); !groups.empty()) {
      const KeyRange range = workload.draw_range();
      if (cluster.begin_move(range, random.pick(groups))) struck_["forced move"]++;
    }
    force_move();
  });
}

// The last setting stays while the cluster recovers, and must be no obstacle to that.
void Nemesis::change_topology() {
  if (stopped_ || model.most_relays == 0) return;
  pb::TopologySetting setting;
  if (random.chance(0.85)) setting.set_relays(1 + random.below(model.most_relays));
  if (random.chance(0.5)) setting.set_gap_us(1000 * random.below(6));
  if (random.chance(0.5)) setting.set_gather_leaders(random.chance(0.5));
  if (!topology_admin_) topology_admin_.emplace(cluster.world(), "topologist");
  topology_admin_->begin(
      {.cluster = cluster.addresses()},
      [setting](auto& admin, auto done) { admin.set_topology(setting, done); },
      [this](const admin::AdminResult& result) {
        if (result.outcome == Outcome::kDone) struck_["change of topology"]++;
        scheduler_.after(random.between(0s, 2 * model.mean_topology_gap),
                         [this] { change_topology(); });
      });
}

// An answer on a slow path is still on its way when a write on quick ones has been acknowledged.
void Nemesis::lag_paths() {
  if (stopped_ || model.slow_paths == 0) return;
  const std::vector<Host*> hosts = cluster.hosts();
  for (const Host* from : hosts) {
    for (const Host* to : hosts) {
      const bool is_slow = random.chance(model.slow_paths);
      cluster.world().fabric.set_lag(*from, *to, is_slow ? random.between(0s, model.most_lag) : 0s);
    }
  }
  struck_["slow paths"]++;
  scheduler_.after(draw_length(), [this] { lag_paths(); });
}

void Nemesis::back_up() {
  if (stopped_) return;
  const SimulatedServer& server = random.pick(cluster.servers());
  backups_[server.id()] = server.drive;
  scheduler_.after(random.between(0s, kMostBackupGap), [this] { back_up(); });
}

void Nemesis::after(Duration length, Task task) {
  undos_[++undos_made_] = std::move(task);
  scheduler_.after(length, [this, number = undos_made_] {
    if (auto undo = undos_.extract(number)) undo.mapped()();
  });
}

// Skewed to the short, so that faults end on both sides of every timeout.
Duration Nemesis::draw_length() {
  const double share = random.fraction();
  return kShortestFault + std::chrono::ceil<Duration>(model.longest_fault * share * share);
}

SimulatedServer* Nemesis::running_server() {
  std::vector<SimulatedServer*> running;
  for (SimulatedServer& server : cluster.servers()) {
    if (server.running()) running.push_back(&server);
  }
  return running.empty() ? nullptr : random.pick(running);
}

void Nemesis::cut_for(Duration length, const std::vector<Host*>& from,
                      const std::vector<Host*>& to) {
  Fabric& fabric = cluster.world().fabric;
  for (const Host* sender : from) {
    for (const Host* receiver : to) {
      spdlog::debug("{} cannot reach {} for {:.3f} s", sender->address(), receiver->address(),
                    to_seconds(length));
      fabric.cut(*sender, *receiver);
      after(length, [&fabric, sender, receiver] { fabric.heal(*sender, *receiver); });
    }
  }
}

void Nemesis::isolate_for(Duration length, const std::vector<Host*>& side) {
  cut_for(length, side, hosts_but(side));
  cut_for(length, hosts_but(side), side);
}

std::vector<Host*> Nemesis::hosts_but(const std::vector<Host*>& these) {
  std::vector<Host*> others = cluster.hosts();
  std::erase_if(others, [&](Host* host) { return std::ranges::count(these, host) != 0; });
  return others;
}

void Nemesis::crash(SimulatedServer& server) {
  if (random.chance(0.5)) return server.kill();
  server.cut_power();
}

void Nemesis::restart_later(SimulatedServer& server) {
  later([this, &server] { simulated_operator.restart(server); });
}

SimulatedServer* Nemesis::claim_casualty() {
  SimulatedServer* server = running_server();
  return server != nullptr && claim_casualty(*server) ? server : nullptr;
}

bool Nemesis::claim_casualty(SimulatedServer& server) {
  if (!casualties_.empty() && !may_be_second_casualty(server)) return false;
  // Read now: what the server knows of its own groups is about to be lost.
  for (const pb::Directory::Group& group : cluster.directory().groups()) {
    // The planner may have given a replica to a lost server before it noticed the loss.
    for (const SimulatedServer& other : cluster.servers()) {
      if (std::ranges::count(casualties_, &other) != 0) continue;
      if (simulated_operator.is_gone(other) && names(group, other.id())) return false;
    }
  }
  // A bad sector that did no harm at one start may cost entries at the next, and be a second fault.
  for (SimulatedServer& other : cluster.servers()) {
    if (std::ranges::count(casualties_, &other) != 0) continue;
    for (auto& [id, file] : other.drive.log) {
      if (file.unreadable.empty() || &other == &server) continue;
      if (!has_recovered(other)) return false;
      file.unreadable.clear();
    }
  }
  spdlog::info("{} is the casualty", server.address());
  if (!casualties_.empty()) simulated_operator.distrust({casualties_.front()->id(), server.id()});
  casualties_.push_back(&server);
  simulated_operator.note_change_of_disk(server);
  return true;
}

// Every other member must know that its group has five votes.
bool Nemesis::may_be_second_casualty(const SimulatedServer& server) {
  if (model.most_replicas == balance::kUsualReplicas) return false;
  const SimulatedServer& first = *casualties_.front();
  if (casualties_.size() > 1 || &first == &server) return false;
  // Further faults could leave the two as a quorum before either has noticed anything.
  if (hidden_damages > 0 && !model.faults.empty()) return false;
  for (const pb::Directory::Group& group : cluster.directory().groups()) {
    for (const PeerId member : balance::members_of(group)) {
      if (member == first.id()) continue;
      const auto status = cluster.server(member).status_of(GroupId{group.id()});
      if (!status || status->role == raft::Role::kRecovering) return false;
      if (status->membership.fewest_copies() == raft::kFewestVoters) return false;
      // A third member that is being demoted has failed already, and its vote is about to go.
      const PeerId leaving = status->membership.leaving;
      if (status->membership.is_demoted(leaving) && leaving != first.id() &&
          leaving != server.id()) {
        return false;
      }
    }
  }
  struck_["second casualty"]++;
  return true;
}

void Nemesis::review_casualty() {
  if (hidden_damages > 0) return;
  std::erase_if(casualties_, [&](const SimulatedServer* casualty) {
    // The other servers of its machine may have lost their disks with it.
    return std::ranges::all_of(cluster.servers(), [&](SimulatedServer& server) {
      return server.machine() != casualty->machine() || has_recovered(server);
    });
  });
  if (casualties_.empty()) simulated_operator.distrust({});
}

bool Nemesis::has_recovered(SimulatedServer& server) {
  if (!server.running() && !simulated_operator.is_gone(server)) return false;
  return std::ranges::all_of(cluster.directory().groups(), [&](const auto& group) {
    const GroupId id{group.id()};
    // An old disk brings back replicas that have moved away, and --trust-disk would cover them too.
    const bool is_involved = names(group, server.id()) || server.status_of(id).has_value();
    return !is_involved || server.has_caught_up(id);
  });
}

}  // namespace roamtree::sim

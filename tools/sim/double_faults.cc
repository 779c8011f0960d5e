// Faults that strike two servers of five together, which chance would seldom arrange.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "sim/faults.h"
#include "sim/nemesis.h"

namespace roamtree::sim {
namespace {

// The members of some group, in any order. Empty unless five are running.
std::vector<SimulatedServer*> draw_five_members(Nemesis& nemesis) {
  Cluster& cluster = nemesis.cluster;
  std::vector<SimulatedServer*> members;
  for (const PeerId id : balance::members_of(nemesis.random.pick(cluster.directory().groups()))) {
    if (!cluster.server(id).running()) continue;
    members.push_back(&cluster.server(id));
    std::swap(members[nemesis.random.below(members.size())], members.back());
  }
  if (members.size() != balance::kMostReplicas) members.clear();
  return members;
}

// Writes reach only the first three members. Then one of those is down, and the other two return
// without the writes. Four have never heard of them, and must wait for the fifth.
bool forget_on_two_of_three(Nemesis& nemesis) {
  const std::vector<SimulatedServer*> members = draw_five_members(nemesis);
  if (members.empty() || !nemesis.casualties().empty()) return false;
  const raft::Settings& raft = nemesis.model.raft();
  const Duration length =
      nemesis.random.between(0s, std::min(raft.demote_after, 3 * raft.election_max));
  nemesis.isolate_for(length, {&members[3]->host(), &members[4]->host()});
  const std::vector<store::Drive> backups = {members[0]->drive, members[1]->drive};
  nemesis.after(length, [&nemesis, members, backups] {
    if (nemesis.stopped() || !std::ranges::all_of(members, &SimulatedServer::running)) return;
    size_t claimed = 0;
    while (claimed < backups.size() && nemesis.claim_casualty(*members[claimed])) claimed++;
    for (size_t i = 0; i < claimed; i++) {
      nemesis.crash(*members[i]);
      members[i]->drive = nemesis.random.chance(0.7) ? backups[i] : store::Drive{};
      members[i]->drive.cut_power(nemesis.random);
      nemesis.simulated_operator.restart(*members[i]);
    }
    nemesis.crash(*members[2]);
    nemesis.after(4 * nemesis.model.raft().election_max + nemesis.draw_length(),
                  [&nemesis, last = members[2]] { nemesis.simulated_operator.restart(*last); });
  });
  return true;
}

// They would be a majority of three.
bool cut_off_a_home_and_a_follower(Nemesis& nemesis) {
  Cluster& cluster = nemesis.cluster;
  const std::string& key = nemesis.random.pick(nemesis.workload.keys());
  const auto home = std::ranges::find_if(
      cluster.servers(), [&](SimulatedServer& each) { return each.believes_it_is_home_of(key); });
  SimulatedServer* follower = nemesis.running_server();
  SimulatedClient& reader = nemesis.random.pick(cluster.clients());
  if (home == cluster.servers().end() || follower == &*home || home->host().paused()) return false;
  Host& host = home->host();
  spdlog::info("{} and {} are cut off with a client", host.address(), follower->address());
  const Duration election = nemesis.model.raft().election_max;
  nemesis.isolate_for(4 * election, {&host, &follower->host(), &reader.host()});
  // Then its lease does not end either.
  if (nemesis.random.chance(0.5)) host.freeze();
  nemesis.after(3 * election / 2, [&nemesis, &key, &reader] {
    for (SimulatedClient& writer : nemesis.cluster.clients()) {
      if (&writer != &reader && !writer.host().paused()) nemesis.workload.overwrite(writer, key);
    }
  });
  nemesis.after(3 * election, [&nemesis, &host, &reader, &key] {
    host.resume();
    nemesis.workload.look_up(reader, key);
  });
  return true;
}

bool cut_power_to_a_zone(Nemesis& nemesis) {
  const SimulatedServer* first = nemesis.running_server();
  if (first == nullptr || first->settings.control_plane.zone.empty()) return false;
  for (SimulatedServer& server : nemesis.cluster.servers()) {
    if (server.settings.control_plane.zone != first->settings.control_plane.zone) continue;
    if (server.running()) nemesis.restart_later(server);
    server.cut_power();
  }
  return true;
}

bool change_replicas(Nemesis& nemesis) {
  const bool has_five =
      balance::replicas_per_group(nemesis.cluster.directory()) == balance::kMostReplicas;
  nemesis.simulated_operator.ask_for_replicas(has_five ? balance::kUsualReplicas
                                                       : balance::kMostReplicas);
  return true;
}

}  // namespace

Faults double_faults() {
  return {{"two disks rolled back while the third copy is down", forget_on_two_of_three},
          {"a home and a follower are cut off", cut_off_a_home_and_a_follower},
          {"power cut to a zone", cut_power_to_a_zone},
          {"number of replicas changed", change_replicas}};
}

}  // namespace roamtree::sim

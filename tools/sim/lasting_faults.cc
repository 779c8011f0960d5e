#include "sim/lasting_faults.h"

#include "sim/cluster.h"

namespace roamtree::sim {
namespace {

// What fits in one Ethernet frame.
constexpr size_t kLargestPacketBytes = 1400;
// As a service manager would.
constexpr Duration kRestartPause = 1s;

void die(Cluster& /*cluster*/, SimulatedServer& victim, SimulatedServer& /*other*/) {
  victim.cut_power();
}

void hang_disk(Cluster& /*cluster*/, SimulatedServer& victim, SimulatedServer& /*other*/) {
  store::DiskBehaviour behaviour = victim.disk_behaviour();
  behaviour.hung = true;
  victim.set_disk_behaviour(behaviour);
}

void fill_disk(Cluster& cluster, SimulatedServer& victim, SimulatedServer& /*other*/) {
  store::DiskBehaviour behaviour = victim.disk_behaviour();
  behaviour.full = true;
  victim.set_disk_behaviour(behaviour);
  victim.on_exit = [&cluster, &victim](const std::string& /*last_words*/) {
    cluster.world().scheduler.after(kRestartPause, [&victim] { victim.start(); });
  };
}

void lose_large_packets(Cluster& cluster, SimulatedServer& victim, SimulatedServer& /*other*/) {
  cluster.world().fabric.limit_packets(victim.host(), kLargestPacketBytes);
}

void cut_link(Cluster& cluster, SimulatedServer& victim, SimulatedServer& other) {
  cluster.cut_between(victim.host(), other.host());
}

void cut_link_one_way(Cluster& cluster, SimulatedServer& victim, SimulatedServer& other) {
  cluster.world().fabric.cut(victim.host(), other.host());
}

void deafen(Cluster& cluster, SimulatedServer& victim, SimulatedServer& /*other*/) {
  for (SimulatedServer& server : cluster.servers()) {
    if (&server != &victim) cluster.world().fabric.cut(server.host(), victim.host());
  }
}

void mute(Cluster& cluster, SimulatedServer& victim, SimulatedServer& /*other*/) {
  for (SimulatedServer& server : cluster.servers()) {
    if (&server != &victim) cluster.world().fabric.cut(victim.host(), server.host());
  }
}

}  // namespace

std::map<std::string, LastingFault> lasting_faults() {
  return {{"death", die},           {"hung-disk", hang_disk},
          {"full-disk", fill_disk}, {"loss-of-large-packets", lose_large_packets},
          {"cut-link", cut_link},   {"one-way-cut", cut_link_one_way},
          {"deafness", deafen},     {"muteness", mute}};
}

}  // namespace roamtree::sim

// Strikes a cluster with random faults, which overlap, and undoes each after a while.
//
// It stays within the promises. An acknowledged write is on two disks, so only one server at a time
// is the *casualty*, whose disk is old, empty, damaged or gone. That lasts until every group which
// names the server, or has a replica on it, has caught it up or let it go. While every group has
// five voters, there may be a second. All other faults strike freely.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/cluster.h"
#include "sim/fault_model.h"
#include "sim/faults.h"
#include "sim/report.h"
#include "sim/simulated_operator.h"
#include "sim/workload.h"

namespace roamtree::sim {

// A drive's files as they arrive on another machine. Errors in reading belong to the device and
// stay behind, and a block that could not be read is zeros.
store::Drive copy_to_another_machine(store::Drive drive);

class Nemesis {
 public:
  Nemesis(const FaultModel& drawn, Cluster& victim, Workload& load, SimulatedOperator& keeper);

  // Before `start`, for the moments in which the cluster is created.
  void harass_founders();
  void start();
  // Returns false if that fault cannot strike now.
  bool strike_with(const std::string& name);
  // Undoes every fault but the loss of a server and the drift of clocks.
  void stop();
  bool has_undone_all() const { return undos_.empty(); }
  bool stopped() const { return stopped_; }
  const Counts& struck() const { return struck_; }

  // ---- For the faults ----

  Duration draw_length();
  // Both run their task at `stop`, if that comes first.
  void after(Duration length, Task task);
  void later(Task task) { after(draw_length(), std::move(task)); }

  void cut_for(Duration length, const std::vector<Host*>& from, const std::vector<Host*>& to);
  // Both ways, from all the other hosts.
  void isolate_for(Duration length, const std::vector<Host*>& side);
  std::vector<Host*> hosts_but(const std::vector<Host*>& these);

  // One at random, or null.
  SimulatedServer* running_server();
  // A kill or a power cut.
  void crash(SimulatedServer& server);
  void restart_later(SimulatedServer& server);

  // Both fail if there may be no further casualty, or a group names a server that is gone. The
  // first takes any running server.
  SimulatedServer* claim_casualty();
  bool claim_casualty(SimulatedServer& server);
  // Lets the casualties go whose time is over. Done before each fault.
  void review_casualty();
  const std::vector<SimulatedServer*>& casualties() const { return casualties_; }
  // Its drive as it was some seconds ago; empty if it was never backed up.
  const store::Drive& backup_of(const SimulatedServer& server) { return backups_[server.id()]; }

  const FaultModel& model;
  Cluster& cluster;
  Workload& workload;
  SimulatedOperator& simulated_operator;
  Random random;
  // While a client is stranded no server is added, since it would not be cut off from the newcomer.
  int strandings = 0;
  // So many casualties may look well, and not have read their damage yet.
  int hidden_damages = 0;
  // Each server's drive as it was just after a rescue, if there has been one.
  std::map<PeerId, store::Drive> drives_after_rescue;
  // The one server besides the first whose wall clock may go wild on its own.
  SimulatedServer* second_wild_clock = nullptr;
  // One of `jump_faults` is under way.
  bool clocks_have_jumped = false;

 private:
  void strike();
  void force_move();
  void change_topology();
  void lag_paths();
  void back_up();
  bool has_recovered(SimulatedServer& server);
  bool may_be_second_casualty(const SimulatedServer& server);

  Scheduler& scheduler_;
  bool stopped_ = false;
  Counts struck_;
  std::map<uint64_t, Task> undos_;
  uint64_t undos_made_ = 0;
  std::vector<SimulatedServer*> casualties_;
  std::map<PeerId, store::Drive> backups_;
  std::optional<SimulatedAdmin> topology_admin_;
};

}  // namespace roamtree::sim

// The operator of a cluster under faults, who does what the design leaves to one and no more.
//
// That is: to start servers, to supply a machine when too few would be left, and to see a drain
// through. If a server is gone for good, two waits may also need the operator:
//  - Another rebooted before the group had demoted the lost one, or all that were left restarted
//    together. It is given --trust-disk, once. A process that kept its restart token gets no help
//    beside voters that have not restarted.
//  - The lost one was one of only two voters. An empty server is started at its address.
// A server that stays superseded is restarted only as docs/operations.md says: when a process has
// run at its address on another disk, that process is gone, and `status` advises the restart.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "sim/cluster.h"

namespace roamtree::sim {

class SimulatedOperator {
 public:
  explicit SimulatedOperator(Cluster& cluster, int most_replicas = balance::kUsualReplicas);

  // Does nothing if the server is running or gone.
  void restart(SimulatedServer& server);
  // One at a time. The server is switched off for good once the cluster says that it holds nothing.
  bool begin_drain(SimulatedServer& server);
  // Asks for this many replicas, in place of any earlier request.
  void ask_for_replicas(int replicas);
  // The server is down and will never return.
  void write_off(SimulatedServer& server);
  // The server's disk is about to be replaced, damaged or set back, or to get a twin.
  void note_change_of_disk(const SimulatedServer& server) {
    had_another_disk_.insert(server.id());
    may_be_old_.insert(server.id());
  }
  // From now on no wait is ended.
  void stop_watching() { is_watching_ = false; }
  // Two servers have bad disks together. Either may wait for the other, and nobody would vouch for
  // it.
  void distrust(std::set<PeerId> servers) { distrusted_ = std::move(servers); }

  bool is_gone(const SimulatedServer& server) const { return gone_.contains(server.id()); }
  // Null if no drain is under way.
  const SimulatedServer* draining() const { return draining_; }
  uint64_t disks_trusted() const { return disks_trusted_; }
  uint64_t addresses_reused() const { return addresses_reused_; }
  uint64_t superseded_restarts() const { return superseded_restarts_; }

 private:
  void make_room_for_leaving(const SimulatedServer& server);
  void ask_for_drain();
  void look_for_hopeless_waits();
  bool waits_for_vanished_process(SimulatedServer& server);
  void restart_if_status_says_so(SimulatedServer& server);
  void review(const pb::Directory::Group& group);
  void reuse_address_of(SimulatedServer& lost);
  // The voters by the longest log, and those of them that run and have recovered.
  std::pair<raft::Membership, std::vector<PeerId>> recovered_voters(GroupId group);
  bool token_is_enough(SimulatedServer& server, GroupId group);
  bool waits_for_lost_member(SimulatedServer& server);

  Cluster& cluster_;
  const int most_replicas_;
  SimulatedAdmin admin_;
  std::optional<SimulatedAdmin> resizer_;
  // Asks for the status, which `admin_` cannot do without giving up a drain.
  std::optional<SimulatedAdmin> inquirer_;
  std::set<PeerId> had_another_disk_;
  // Those of them that have not caught up since.
  std::set<PeerId> may_be_old_;
  std::set<PeerId> distrusted_;
  // When each server went for good.
  std::map<PeerId, Instant> gone_;
  SimulatedServer* draining_ = nullptr;
  // For how many looks in a row each server has been waiting for a lost one.
  std::map<PeerId, int> waits_;
  // For how many looks in a row each server has been waiting for a process that has vanished.
  std::map<PeerId, int> superseded_;
  // For how many looks in a row each group has had only two voters, of which one is lost.
  std::map<GroupId, int> halved_;
  // Lost servers that these groups were seen to have demoted, so that nobody should wait for them.
  // Each with an entry by which the demotion was committed.
  std::map<std::pair<GroupId, PeerId>, replica::LogIndex> demoted_;
  bool is_watching_ = true;
  uint64_t disks_trusted_ = 0;
  uint64_t addresses_reused_ = 0;
  uint64_t superseded_restarts_ = 0;
};

}  // namespace roamtree::sim

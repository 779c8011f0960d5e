// Runs the planner while this server leads group 0, and proposes its plans to that group, one at a
// time. Only a directory that group 0 has applied is passed on to anybody.
#pragma once

#include <optional>
#include <string>

#include "balance/planner.h"
#include "balance/topology_planner.h"
#include "control/gossip.h"
#include "replica/host.h"

namespace roamtree::control {

class PlannerRunner {
 public:
  PlannerRunner(const ControlSettings& settings, const Clock& clock, Random& random,
                replica::Host& host, const routing::Directory& directory, Gossip& gossip);

  void tick();
  // Whether this server is the planner at this instant.
  bool is_planner() const { return logged_directory() != nullptr; }
  // Answers a report with the planner's advice or, if this server is not the planner, with the
  // leader of group 0 as far as it is known.
  pb::ControlMessage hear(const pb::Report& report);
  void note_lost(PeerId server);
  pb::Verdict drain(const std::string& address);
  pb::Verdict set_replicas(int replicas);
  pb::Verdict fix_topology(const pb::TopologySetting& setting);

 private:
  // The directory that group 0 has applied. Null unless this server is the planner, and so knows
  // that no directory is newer.
  const pb::Directory* logged_directory() const;
  bool stop_if_gone_back(replica::Replica& top);
  void propose(replica::Replica& top, const pb::Directory& directory);

  const ControlSettings& settings_;
  const Clock& clock_;
  Random& random_;
  replica::Host& host_;
  const routing::Directory& directory_;
  Gossip& gossip_;

  // The members below are valid for this term of group 0 only.
  replica::Term term_{};
  std::optional<balance::Planner> planner_;
  std::optional<balance::TopologyPlanner> topology_;
  replica::LogIndex proposed_{};
  Instant plan_at_{};
};

}  // namespace roamtree::control

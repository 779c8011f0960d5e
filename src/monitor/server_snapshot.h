// One server's state at one instant, copied out of its thread so that others can take their time.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/server.h"

namespace roamtree::monitor {

struct ServerSnapshot {
  struct Replica {
    GroupId group{};
    replica::Status status;
    Soundness soundness;
    // It leads, and could answer a read now.
    bool serving = false;
    uint64_t rows = 0;
    uint64_t branches = 0;
    uint64_t pins = 0;
    uint64_t commits = 0;
    Duration scrub_age{};
  };

  // Call it on the server's thread, between turns. Its cost grows only with the number of groups.
  static ServerSnapshot of(server::Server& server, PeerId self);

  // Sentences on why the server is not ready. There are none if it is in a cluster to stay, and
  // each replica that it should hold is sound (base/soundness.h).
  std::vector<std::string> obstacles() const;

  // Keyed by the names that `roamtree status --json` gives them.
  std::map<std::string, double> counters;
  std::map<std::string, double> gauges;
  pb::Tally tally;
  std::vector<Replica> replicas;
  // The groups that the directory gives this server, and that are not among `replicas` yet.
  std::vector<GroupId> unopened;
  // Outages do not make the server unready: another server would refuse those keys just the same.
  std::vector<pb::Outage> outages;
  bool is_listed = false;
  bool stopping = false;
  bool draining = false;
  int replicas_per_group = 0;
  float price = 1;
  size_t cluster_servers = 0;
  int cluster_groups = 0;
  size_t clean_bytes = 0;
  size_t dirty_bytes = 0;
  uint64_t log_bytes = 0;
  uint64_t unsynced_bytes = 0;
  size_t quarantined = 0;
  // Zero unless this server leads group 0, and a mark has been made.
  std::chrono::milliseconds last_instant_age{};
  // Likewise, if the cluster is a standby.
  std::chrono::milliseconds standby_lag{};
};

}  // namespace roamtree::monitor

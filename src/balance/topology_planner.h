// The planner's memory for choosing the topology (topology.h): the servers' figures, smoothed, the
// highest demand of late, and the time of the last change.
//
// None of it is needed for safety. A new planner starts from the topology in the directory, and
// takes nothing away from it until it has watched for as long as the last one would have.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <optional>

#include "balance/client_shares.h"
#include "balance/settings.h"
#include "balance/topology.h"
#include "base/random.h"
#include "proto/cluster.pb.h"

namespace roamtree::balance {

class TopologyPlanner {
 public:
  // `settings` and `random` must outlive it.
  TopologyPlanner(const Settings& settings, Random& random, Instant now)
      : settings_(settings), random_(random), listening_since_(now), planned_at_(now) {}

  // In every call, `directory` is the one that group 0 holds, or is about to.
  void hear(const pb::Report& report, const pb::Directory& directory, Instant now,
            pb::PlannerAdvice& advice);
  // The link to that server has closed, so it counts as absent until it reports again.
  void note_lost(PeerId server, const pb::Directory& directory);
  // The verdict is PENDING until a directory with this setting has been logged.
  pb::Verdict fix(const pb::TopologySetting& setting, const pb::Directory& directory);

  // Whether `plan` should be called now, and not only once in a report period.
  bool is_urgent() const { return is_urgent_; }
  // Returns the next topology, but for its version, if it should change.
  std::optional<pb::Topology> plan(const pb::Directory& directory, Instant now);

 private:
  struct Heard {
    TopologyServer server;
    Instant at{};
    // As in RelayShare.
    Duration wait{};
    // The first and last of its latest run of indirect reports, which it sends while the planner's
    // answers do not reach it.
    Instant deaf_since{};
    Instant deaf_until{};
  };

  bool hears_most(const pb::Directory& directory) const;
  std::vector<TopologyServer> candidates(const pb::Directory& directory) const;
  Duration deafness_time(const pb::Directory& directory) const;
  // Empty if no relay has room for more clients.
  std::vector<RelayShare> shares_in(const pb::Topology& topology, Instant heard_since) const;
  Demand highest_demand(Demand present, Instant now);

  const Settings& settings_;
  Random& random_;
  absl::btree_map<PeerId, Heard> heard_;
  Instant listening_since_;
  Instant planned_at_;
  Instant changed_at_{};
  bool is_urgent_ = false;
  std::optional<pb::TopologySetting> to_fix_;

  // The highest demand in the present stretch of time, and in the one before it.
  std::array<Demand, 2> peaks_{};
  Instant stretch_began_{};

  ClientTransfers transfers_;
  uint64_t transfers_serial_ = 0;
  Instant transferred_at_{};
};

}  // namespace roamtree::balance

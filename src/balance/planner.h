// Decides, from the servers' reports, how the directory should change and where data should go.
//
// The planner does no I/O and remembers nothing that matters. A plan is a new directory, which
// counts only once group 0 has logged it, and the next planner carries on from that directory. The
// planner edits the members that a group should have; the group's leader then brings Raft's
// membership into line.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "balance/cluster_view.h"
#include "balance/data_balancer.h"
#include "balance/layout.h"
#include "balance/offers.h"
#include "balance/requests.h"
#include "balance/retirement.h"
#include "balance/settings.h"
#include "balance/shared_leads.h"
#include "balance/stall_detector.h"
#include "balance/transfers.h"
#include "base/random.h"

namespace roamtree::balance {

class Planner {
 public:
  // `settings` and `random` must outlive it.
  Planner(const Settings& settings, Random& random, Instant now);

  // In every call, `directory` is the one that group 0 holds.
  pb::PlannerAdvice hear(const pb::Report& report, const pb::Directory& directory, Instant now);
  Requests& requests() { return requests_; }
  // Call once a report period. Returns the next directory, if anything should change.
  std::optional<pb::Directory> plan(const pb::Directory& directory, Instant now);

 private:
  // The highest feature level that every present server offers.
  uint32_t offered_level() const;

  // The steps of a plan, in order.
  void record_progress(pb::Directory& next) const;
  void admit_servers(pb::Directory& next) const;
  void raise_feature_level(pb::Directory& next) const;
  std::set<PeerId> find_lost(const pb::Directory& next) const;
  void drop_groups_that_cannot_start(pb::Directory& next);
  void forget(pb::Directory& next, const std::set<PeerId>& lost) const;
  void change_suspect_leaders(pb::Directory& next) const;
  void keep_working_members(pb::Directory& next, Layout& layout) const;
  void replace_members(pb::Directory& next, Layout& layout, const std::set<PeerId>& lost,
                       Transfers& transfers) const;
  static void relieve_disks(Layout& layout, Transfers& transfers);
  // Returns whether some groups are still on their way to the directory's size.
  bool resize_groups(pb::Directory& next, Layout& layout, Transfers& transfers) const;
  void even_out_replicas(const pb::Directory& next, Layout& layout, Transfers& transfers);
  void gather_sets(pb::Directory& next, Layout& layout, Transfers& transfers);
  void place_leaders(pb::Directory& next, const Layout& layout);

  const Settings& settings_;
  ClusterView cluster_view_;
  StallDetector stalls_{settings_, cluster_view_};
  DataBalancer data_balancer_;
  Offers offers_{cluster_view_};
  SharedLeads shared_leads_;
  Retirement retirement_{settings_, cluster_view_};
  Requests requests_{settings_, cluster_view_, stalls_};
  // Since when each group that is not founded has had all its members up, and no leader.
  std::map<GroupId, Instant> leaderless_since_;
  // The last directory version, set of present servers and set of those with memory to spare, for
  // which no move would even out the replicas. It is cached because, where zones are unequal,
  // finding that out means trying every server with every group.
  std::tuple<uint64_t, std::vector<PeerId>, std::vector<PeerId>> known_even_;
  Instant found_even_at_{};
  // Since when every server has been up, and replicas have moved only to make their sets fewer.
  Instant calm_since_;
  // The last directory version whose replica sets have been looked at.
  uint64_t known_gathered_ = 0;
};

}  // namespace roamtree::balance

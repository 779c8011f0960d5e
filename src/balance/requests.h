// Judges the operators' requests to the planner: drains, and changes of the number of replicas.
//
// A request is granted only if the servers that work can carry it out (balance/objections.h). A
// server is *out of action* if it is silent, says that it waits for its disk, or stores nothing of
// what its leaders send. A request that needs such a server waits for a few seconds, as for a
// restart, and is then refused with that server's address.
//
// To judge a drain is to try it on a copy of the whole cluster, on the loop of a server that also
// leads groups. So only so many are judged singly between two plans, and in a plan. If more are
// asked for, the plan first tries them all as one set.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "balance/cluster_view.h"
#include "balance/objections.h"
#include "balance/stall_detector.h"

namespace roamtree::balance {

class Requests {
 public:
  Requests(const Settings& settings, const ClusterView& cluster_view, const StallDetector& stalls)
      : settings_(settings), cluster_view_(cluster_view), stalls_(stalls) {}

  // Asks for servers to be emptied, either all or none. Their addresses have commas between. The
  // verdict is PENDING until a plan that marks them as draining has been logged.
  pb::Verdict drain(const std::string& addresses, const pb::Directory& directory);
  // Asks for every group to have this many members. The verdict is PENDING until the directory says
  // so, and the groups then follow in turn.
  pb::Verdict set_replicas(int replicas, const pb::Directory& directory);
  // Enters what has been asked for since the last plan into the next.
  void grant(pb::Directory& next);
  bool was_drained_lately(PeerId server) const { return drained_at_.contains(server); }

 private:
  // Returns why the request cannot be carried out with these resources, or "".
  using Objection = absl::FunctionRef<std::string(const Resources&)>;
  using Addresses = std::vector<std::string>;

  // The servers that are to be `drained` need not be up.
  pb::Verdict judge(const pb::Directory& directory, Objection objection,
                    const Addresses& drained = {}) const;
  pb::Verdict judge_drain(const Addresses& addresses, const pb::Directory& directory) const;
  // Returns whether it was safe.
  bool grant_drain(const Addresses& addresses, pb::Directory& next);
  pb::Verdict judge_replicas(int replicas, const pb::Directory& directory) const;
  // Empty for a server that works.
  std::optional<Duration> out_of_action_for(PeerId server) const;

  const Settings& settings_;
  const ClusterView& cluster_view_;
  const StallDetector& stalls_;
  // The drains that have been asked for since the last plan.
  std::set<Addresses> found_safe_;
  std::set<Addresses> unjudged_;
  size_t judged_since_plan_ = 0;
  // The drains that this planner has granted within Settings::forget_drained_after, and when.
  std::map<PeerId, Instant> drained_at_;
  std::optional<int> wanted_replicas_;
};

}  // namespace roamtree::balance

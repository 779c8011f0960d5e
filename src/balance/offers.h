// The planner's part in the plan (balance/plan.h): it tells every server where work could go.
//
// All are told of the same few servers, so that their plans agree. Those are the ones that have the
// most work already, since more costs them no further packets, and the quickest of the idle.
#pragma once

#include "balance/cluster_view.h"

namespace roamtree::balance {

// Whether every other server that could take keys is nearly full. A queue then mostly comes of a
// stall, and a move only adds work to servers that have no time for it.
bool are_all_others_full(const pb::PlannerAdvice& planner_advice);

class Offers {
 public:
  explicit Offers(const ClusterView& cluster_view) : cluster_view_(cluster_view) {}

  void plan(const pb::Directory& directory);
  void advise(PeerId server, pb::PlannerAdvice& planner_advice) const;

 private:
  void judge_speeds();

  const ClusterView& cluster_view_;
  absl::btree_map<PeerId, float> slowness_;
  pb::PlannerAdvice common_;
  absl::btree_map<PeerId, pb::PlannerAdvice::Offer> all_;
};

}  // namespace roamtree::balance

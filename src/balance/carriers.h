// Chooses the few servers that carry all of a crowd's hot slices. See journal/carriers.md.
//
// Behind relays, a home costs every relay a stream of packets however little it holds, and the
// slowest home sets everybody's p99. So hot slices are kept on as few servers as have time for them
// and for a surge, on responsive machines that do no relaying. Everybody else hands hot slices
// straight over (home/move/shedder.h). Two are kept idle, for a leaf that needs a whole server.
//
// Near the cluster's limit even servers with no hot keys are busy, and more carriers would only add
// to that. So all are judged with a handicap: by the share that they use of the time that is left.
//
// This is soft state. A new planner starts with those who seem to be carrying already.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "balance/cluster_view.h"

namespace roamtree::balance {

class Carriers {
 public:
  Carriers(const CarrierSettings& settings, const ClusterView& cluster_view)
      : settings_(settings), cluster_view_(cluster_view) {}

  void plan(const pb::Directory& directory);
  void advise(PeerId server, pb::PlannerAdvice& planner_advice);

 private:
  struct Carrier {
    // One of those that it leads, so that its hot slices share their entries' trips.
    GroupId group;
    // Until it has been told, it would hand on whatever it was given.
    bool told = false;
    int saturated_plans = 0;
    // At the last review.
    bool was_idle = false;
  };
  // For each server, a healthy group that it leads.
  using Candidates = absl::btree_map<PeerId, GroupId>;

  Candidates find_candidates(const pb::Directory& directory) const;
  void measure_work();
  void measure_handicap();
  float handicapped(float busy) const;
  // How many there would be if each did that share of what has been proven.
  size_t count_working_at(float share) const;
  void resize(size_t candidates);
  size_t count_in_need();
  void review(float busy);
  void grow_by(size_t count, float least_share);
  size_t count_idle() const;
  void drop_needless();
  void replace_laggard(const Candidates& candidates, const pb::Directory& directory);
  std::optional<PeerId> best_recruit(const Candidates& candidates,
                                     const pb::Directory& directory) const;
  PeerId laggard() const;
  void retire(PeerId server);
  float median(float ClusterView::Server::*figure) const;
  const ClusterView::Server& heard_of(PeerId server) const {
    return cluster_view_.present().at(server);
  }

  const CarrierSettings& settings_;
  const ClusterView& cluster_view_;
  absl::btree_map<PeerId, Carrier> carriers_;
  absl::btree_map<PeerId, Instant> resting_until_;
  size_t first_count_ = 0;
  size_t wanted_ = 0;
  float idle_below_per_s_ = 0;
  // The cluster's work, and the most that it has lately done for each carrier.
  float total_per_s_ = 0;
  float proven_per_s_ = 0;
  float handicap_ = 0;
  Instant crowd_until_{};
  // The carriers' median since the last review: its sum over the plans, and how many those were.
  float busy_sum_ = 0;
  int plans_ = 0;
  Instant review_at_{};
  PeerId suspect_ = kNobody;
  int lagging_plans_ = 0;
};

}  // namespace roamtree::balance

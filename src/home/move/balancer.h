// Decides which slices a home gives away to keep the tree even and in few pieces.
//
// It follows the planner's orders to give a number of pages to another group, slice by slice. It
// also gives to the owner of the keys on its left any branch that has no reason to stand alone: a
// sliver, which is one nearly empty leaf, or a branch that was lent for its traffic and has cooled.
#pragma once

#include <set>
#include <string>

#include "balance/heat.h"
#include "base/random.h"
#include "home/move/mover.h"
#include "proto/cluster.pb.h"
#include "walk/walker.h"

namespace roamtree::home {

class Balancer {
 public:
  Balancer(const MoveSettings& settings, const LoadSettings& load_settings,
           const Leadership& leadership, Mover& mover, const balance::Heat& heat,
           walk::Walker& walker, const pb::PlannerAdvice& planner_advice, Random& random,
           uint32_t node_bytes, Duration tidy_interval)
      : settings_(settings),
        load_settings_(load_settings),
        leadership_(leadership),
        mover_(mover),
        heat_(heat),
        walker_(walker),
        planner_advice_(planner_advice),
        random_(random),
        node_bytes_(node_bytes),
        tidy_interval_(tidy_interval) {}

  Instant turn(Instant now);

 private:
  struct Order {
    uint64_t serial = 0;
    GroupId target = kTopGroup;
    uint64_t pages_left = 0;
    // Where the last slice ended, so that the target can join the next to it.
    std::optional<std::string> resume_at;
    Instant next_slice_at{};
  };

  Instant follow_orders(Instant now);
  void give_slice();
  std::optional<KeyRange> first_slice_of(const group::OwnedBranch& owned) const;
  bool is_near_tail(const group::OwnedBranch& owned) const;
  void merge_needless_branches();
  float work_per_s_within(const KeyRange& range) const;
  bool is_needless(const group::OwnedBranch& owned) const;

  const MoveSettings& settings_;
  const LoadSettings& load_settings_;
  const Leadership& leadership_;
  Mover& mover_;
  const balance::Heat& heat_;
  walk::Walker& walker_;
  const pb::PlannerAdvice& planner_advice_;
  Random& random_;
  const uint32_t node_bytes_;
  const Duration tidy_interval_;

  Order order_;
  Instant tidy_at_{};
  // The low ends of the branches that had no reason to stand alone at the last look.
  std::set<std::string> needless_;
};

}  // namespace roamtree::home

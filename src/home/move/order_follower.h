// Follows the planner's orders to give a number of pages to another group, which even out the use
// of disks (balance/data_balancer.h).
//
// Any pages will do, so it gives those that cost callers least: slice by slice from the ends of its
// largest branches, and none that has more than its share of the traffic. A retiring group gives
// those too.
#pragma once

#include <string>

#include "balance/load_meter.h"
#include "home/move/mover.h"
#include "proto/cluster.pb.h"

namespace roamtree::home {

class OrderFollower {
 public:
  OrderFollower(const MoveSettings& settings, const Leadership& leadership, Mover& mover,
                const balance::LoadMeter& meter, const pb::PlannerAdvice& planner_advice)
      : settings_(settings),
        leadership_(leadership),
        mover_(mover),
        meter_(meter),
        planner_advice_(planner_advice) {}

  Instant turn(Instant now);

 private:
  struct Order {
    uint64_t serial = 0;
    GroupId target = kTopGroup;
    uint64_t pages_left = 0;
    bool empties = false;
    // The last slice, so that the target can join the next to it.
    std::optional<KeyRange> last_slice;
    Instant next_slice_at{};
    bool awaits_node = false;
  };

  void give_slice();
  bool give_from(Position end);

  const MoveSettings& settings_;
  const Leadership& leadership_;
  Mover& mover_;
  const balance::LoadMeter& meter_;
  const pb::PlannerAdvice& planner_advice_;

  Order order_;
};

}  // namespace roamtree::home

// Decides what a server gives away because of its traffic.
//
// While there is a crowd, hot slices belong on the carriers (balance/carriers.h), and any other
// home hands them straight over. Apart from that, a server that is overworked lends its hottest
// slices to idler ones, but no more than it must: a hot range is cheapest on as few homes as can
// carry it, since each one costs every caller a packet. A lent slice goes back when it has cooled
// (home/move/balancer.h).
#pragma once

#include <span>

#include "home/gauge.h"

namespace roamtree::home {

class Shedder {
 public:
  Shedder(const LoadSettings& settings, const balance::Load& load,
          const pb::PlannerAdvice& planner_advice, Gauge& gauge)
      : settings_(settings), load_(load), planner_advice_(planner_advice), gauge_(gauge) {}

  // Call when the gauge has ended a round.
  void act(std::span<Home* const> homes, Instant now);

 private:
  float busy_limit() const;
  bool is_overworked() const;
  void hand_to_carriers(Home& home);
  void shed(std::span<Home* const> homes);
  // Begins to move the hottest slice that suits `taker`. Returns its work a second, or zero.
  float lend(std::span<Home* const> homes, const pb::PlannerAdvice::IdleGroup& taker,
             float most_per_s, float own_per_s);

  const LoadSettings& settings_;
  const balance::Load& load_;
  const pb::PlannerAdvice& planner_advice_;
  Gauge& gauge_;

  // After a slice is given away, the samples still show its work for a round.
  int rounds_to_sit_out_ = 0;
};

}  // namespace roamtree::home

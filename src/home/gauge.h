// Measures a server's load, round by round (balance/load.h). If packets are the trouble, it asks
// callers to come through relays (routing/relays.h).
#pragma once

#include <bitset>
#include <span>

#include "home/home.h"

namespace roamtree::home {

class Gauge {
 public:
  Gauge(const LoadSettings& settings, balance::Load& load, const Counters& counters,
        const pb::PlannerAdvice& planner_advice, walk::Walker& walker, net::Transport& transport)
      : settings_(settings),
        load_(load),
        counters_(counters),
        planner_advice_(planner_advice),
        walker_(walker),
        transport_(transport) {}

  // Counts distinct callers, roughly. A peer's ID is random but for its lowest bit.
  void note_caller(uint64_t id) { callers_.set((id >> 1) % callers_.size()); }
  void note_turn(Duration length);
  bool is_due(Instant now) const { return now >= round_began_ + settings_.heat_round; }
  void end_round(std::span<Home* const> homes, Instant now);

  float round_seconds() const { return round_seconds_; }
  // The last turn took so long that callers should send less at once.
  bool is_congested() const { return congested_; }
  // LoadSettings::crowded_busy_limit, as a share of the time that is not lost to the handicap
  // (balance/carriers.h).
  float crowded_busy_limit() const;
  // Callers are being held back, so nobody knows how much more they would send.
  bool is_saturated() const;
  // The server has been saturated for longer than a backlog explains, and had no relief meanwhile.
  bool is_stuck() const;
  void note_relief() { saturated_rounds_ = 0; }

 private:
  void measure(std::span<Home* const> homes, Instant now);
  void judge_crowd();

  const LoadSettings& settings_;
  balance::Load& load_;
  const Counters& counters_;
  const pb::PlannerAdvice& planner_advice_;
  walk::Walker& walker_;
  net::Transport& transport_;

  bool congested_ = false;
  Instant round_began_{};
  float round_seconds_ = 1;
  float busy_in_round_ = 0;
  int saturated_rounds_ = 0;
  Duration busy_before_{};
  // In seconds squared: the waiting that this round's turns would cause one arrival a second.
  float waiting_ = 0;
  Counters counted_before_;
  uint64_t relayed_before_ = 0;
  uint64_t packets_before_ = 0;
  std::bitset<1024> callers_;
};

}  // namespace roamtree::home

// Carries out the plan (balance/plan.h) for all the homes on one server.
//
// At the end of each round it sets out what it knows, of its own ranges from a sample of keys and
// of other servers from the planner, and begins the moves that have become worth making. Nobody
// else decides anything about load, so a surge is met without a round trip. What it knows of others
// may be old, so each target is told what load to expect, and may decline. Homes
// that surge together hear of the same idle servers, so that is usual. The plan has paid for itself
// by then, and what is left of it is drawn again at once, without the target that declined.
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "balance/load_meter.h"
#include "balance/rent_or_buy.h"
#include "balance/surge.h"
#include "home/home.h"

namespace roamtree::home {

class LoadBalancer {
 public:
  LoadBalancer(const Settings& settings, const balance::LoadMeter& meter,
               const pb::PlannerAdvice& planner_advice, walk::Walker& walker,
               const MoveChannel& move_channel, PeerId self)
      : settings_(settings),
        meter_(meter),
        planner_advice_(planner_advice),
        walker_(walker),
        move_channel_(move_channel),
        self_(self) {}

  // Call this when the meter has ended a round.
  void act(std::span<Home* const> homes, Instant now);
  // Call this in every turn, after the homes have had theirs. Returns whether they need another.
  bool replace_declined_moves(std::span<Home* const> homes, Instant now);

 private:
  // A load that this server has planned for another, which the planner may not have heard of yet.
  struct Expected {
    float load = 0;
    Instant until{};
    // It has declined a slice, and is offered no other meanwhile.
    bool has_declined = false;
  };

  balance::Situation assess(std::span<Home* const> homes, Instant now);
  void begin(std::span<const balance::Move> moves, const balance::Situation& situation,
             std::span<Home* const> homes, Instant now);
  // Returns whether it has begun any move.
  bool spread_surge(const balance::Situation& situation, std::span<Home* const> homes, Instant now);
  void add_servers(balance::Situation& situation) const;
  void add_neighbours(balance::Situation& situation, Instant now);
  std::optional<balance::Situation::Target> owner_of(Position at, GroupId own, bool refreshes);
  Purpose purpose_of(const balance::Move& move, std::span<const balance::Move> all,
                     const balance::Situation& situation, bool is_lent) const;

  const Settings& settings_;
  const balance::PlanSettings plan_settings_{settings_.comfortable_load,
                                             2 * settings_.tidy_interval};
  const balance::LoadMeter& meter_;
  const pb::PlannerAdvice& planner_advice_;
  walk::Walker& walker_;
  const MoveChannel& move_channel_;
  const PeerId self_;

  balance::RentOrBuy rent_or_buy_{plan_settings_};
  // Those of the last round.
  std::vector<KeyRange> hot_spans_;
  Instant quiet_until_{};
  // The end of the last round that was no surge.
  Instant calm_at_{};
  absl::btree_map<PeerId, Expected> expected_;
  Instant refresh_routes_at_{};
  size_t refresh_offset_ = 0;
};

}  // namespace roamtree::home

// Spreads bulk loads over the groups as they arrive, so that their rows are written once.
//
// A sorted load pours into one gap between rows. When this group has had its share, the gap is
// moved to a lighter one, which costs no more than a leaf, and the rest of the load follows it
// there.
#pragma once

#include <deque>
#include <string>

#include "home/move/mover.h"
#include "proto/cluster.pb.h"

namespace roamtree::home {

class LoadSpreader {
 public:
  LoadSpreader(const MoveSettings& settings, const Leadership& leadership, Mover& mover,
               const pb::PlannerAdvice& planner_advice)
      : settings_(settings),
        leadership_(leadership),
        mover_(mover),
        planner_advice_(planner_advice) {}

  // Returns false if this chunk of a load should wait, mostly because its keys are about to move.
  bool admits(const pb::Continuation& chunk, const group::OwnedBranch& owned);
  void logged(const pb::Continuation& chunk);
  void applied(const pb::Continuation& chunk);

 private:
  bool hand_on(const pb::Continuation& chunk, const group::OwnedBranch& owned);

  const MoveSettings& settings_;
  const Leadership& leadership_;
  Mover& mover_;
  const pb::PlannerAdvice& planner_advice_;

  // The bytes of loads that have been logged since one was last handed on (the streak), and the
  // bytes that are logged but not yet applied.
  uint64_t streak_bytes_ = 0;
  uint64_t pending_bytes_ = 0;
  // The first keys of the latest chunks that were to be handed on. If such a chunk is seen again,
  // its move came to nothing.
  std::deque<std::string> tried_;
};

}  // namespace roamtree::home

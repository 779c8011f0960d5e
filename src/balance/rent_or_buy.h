// Decides when a plan (balance/plan.h) is worth carrying out: once it would have paid for itself.
//
// This is the rent-or-buy rule. A plan is drawn from one round's traffic, and is credited with what
// it would have saved in the rounds after that one. So it is judged only by traffic that it did not
// see. Heat that has moved on by then earns it nothing, whether that is an appended tail, a queue
// or a set that slides, and neither does the chance unevenness of a sample. A saturated home's plan
// pays in one round, and one that only saves some packets takes seconds.
#pragma once

#include <absl/container/btree_map.h>

#include "balance/plan.h"

namespace roamtree::balance {

class RentOrBuy {
 public:
  explicit RentOrBuy(const PlanSettings& settings) : settings_(settings) {}

  // Takes in a round of that length, and returns the moves to make now.
  std::vector<Move> decide(const Situation& situation, Duration round);
  // Forgets the plan that is on trial.
  void end_trial();

 private:
  std::vector<Move> decide_spread(const Situation& situation, float seconds);
  std::vector<Move> decide_joins(const Situation& situation, float seconds);

  const PlanSettings& settings_;
  // The plan that is on trial, what it would have saved since it was drawn, and what a fresh plan
  // for each round would have.
  std::vector<Move> on_trial_;
  float saved_ = 0;
  float could_have_saved_ = 0;
  // What joining each branch would have saved, by its low end.
  absl::btree_map<std::string, float> saved_by_joining_;
  float seconds_until_tidying_ = 0;
};

}  // namespace roamtree::balance

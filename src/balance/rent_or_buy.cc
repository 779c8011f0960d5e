#include "balance/rent_or_buy.h"

#include <algorithm>
#include <utility>

namespace roamtree::balance {

std::vector<Move> RentOrBuy::decide(const Situation& situation, Duration round) {
  const auto seconds = static_cast<float>(round / 1.0s);
  std::vector<Move> moves = decide_spread(situation, seconds);
  return moves.empty() ? decide_joins(situation, seconds) : moves;
}

void RentOrBuy::end_trial() {
  saved_ = could_have_saved_ = 0;
  on_trial_.clear();
}

// A plan that has paid shows that the heat stays where it is. The latest plan is then the one that
// is carried out, since it knows the loads best.
std::vector<Move> RentOrBuy::decide_spread(const Situation& situation, float seconds) {
  std::vector<Move> fresh = spread(situation, settings_);
  saved_ += seconds * saving_of(on_trial_, situation, settings_);
  could_have_saved_ += seconds * saving_of(fresh, situation, settings_);
  const bool holds = saved_ > could_have_saved_ / 2;
  if (holds && (fresh.empty() || saved_ < cost_of(fresh, situation, settings_))) return {};
  end_trial();
  if (holds) return fresh;
  on_trial_ = std::move(fresh);
  // A slice at the end of a branch reaches to keys that had no traffic. If it were credited with
  // those, a tail that grows into them would pass for heat that stays.
  for (Move& move : on_trial_) {
    const KeyRange seen = situation.heat.span_within(move.range);
    if (move.low == Move::End::kKept) move.range.low = seen.low;
    if (move.high == Move::End::kKept) move.range.high = seen.high;
  }
  return {};
}

std::vector<Move> RentOrBuy::decide_joins(const Situation& situation, float seconds) {
  seconds_until_tidying_ -= seconds;
  const auto before = std::exchange(saved_by_joining_, {});
  std::vector<Move> moves;
  for (const Situation::Branch& branch : situation.branches) {
    const std::optional<Move> move = join(situation, settings_, branch);
    if (!move) continue;
    float& saved = saved_by_joining_[branch.range.low];
    const auto earlier = before.find(branch.range.low);
    if (earlier == before.end()) continue;
    const float saving = saving_of({&*move, 1}, situation, settings_);
    saved = std::max(0.0F, earlier->second + seconds * saving);
    const float cost = cost_of({&*move, 1}, situation, settings_);
    // A branch that is leaving cannot be joined, so of two neighbours only one goes at a time.
    const auto is_beside = [&](const Move& other) {
      return other.range.high == move->range.low || other.range.low == move->range.high;
    };
    if (saved < cost || std::ranges::any_of(moves, is_beside)) continue;
    // Slices that cooled together pay together, and so many moves at once would make calls late.
    if (saving < kNegligibleWork && situation.self().work > kNegligibleWork) {
      if (seconds_until_tidying_ > 0) continue;
      seconds_until_tidying_ = static_cast<float>(settings_.join_after / 2.0s);
    }
    // If the neighbour declines, it is asked again in half the time.
    saved = cost / 2;
    moves.push_back(*move);
  }
  return moves;
}

}  // namespace roamtree::balance

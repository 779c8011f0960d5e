#include "admin/tree_check.h"

#include <fmt/format.h>

#include "base/keys.h"

namespace roamtree::admin {

void TreeCheck::add_branches(PeerId leader, const pb::RescueAnswer& answer) {
  if (is_done_ || failure_ || !known_groups_.insert(GroupId{answer.group()}).second) return;
  Lane& lane = lanes_[leader];
  for (const pb::RescueAnswer::Claim& claim : answer.claims()) {
    if (!claim.has_move()) lane.ranges.push_back({claim.low(), claim.high()});
  }
  if (!lane.is_busy) continue_lane(lane);
}

// A range that the chain or another lane has got into is left to that.
void TreeCheck::continue_lane(Lane& lane) {
  while (!lane.ranges.empty() &&
         (lane.ranges.front().low <= reached_ || stretches_.contains(lane.ranges.front().low))) {
    lane.ranges.pop_front();
  }
  lane.is_busy = !lane.ranges.empty();
  if (lane.is_busy) inspect(lane.ranges.front().low, &lane);
}

void TreeCheck::inspect(const std::string& from, Lane* lane) {
  stretches_.try_emplace(from);
  engine_.inspect(from, {},
                  [this, from, lane](const Result& result, const pb::Inspection& inspection) {
                    inspected(from, lane, result, inspection);
                  });
}

void TreeCheck::inspected(const std::string& from, Lane* lane, const Result& result,
                          const pb::Inspection& inspection) {
  if (is_done_ || failure_) return;
  const bool is_answered = result.outcome == Outcome::kDone;
  if (!is_answered && from == reached_) {
    failure_ = {Outcome::kRefused, fmt::format("The tree could not be checked from \"{}\" on. {}",
                                               escape(from), result.message)};
    return on_change_();
  }
  // The chain asks again for a stretch that has failed ahead of it.
  stretches_.erase(from);
  if (is_answered && from >= reached_) stretches_[from] = inspection;
  if (lane != nullptr) {
    KeyRange& range = lane->ranges.front();
    if (is_answered && inspection.next() > from && is_below(inspection.next(), range.high)) {
      range.low = inspection.next();
    } else {
      lane->ranges.pop_front();
    }
    continue_lane(*lane);
  }
  if (from != reached_) return;
  extend_chain();
  on_change_();
}

void TreeCheck::extend_chain() {
  while (true) {
    const auto found = stretches_.find(reached_);
    if (found == stretches_.end()) return inspect(reached_);
    if (!found->second) return;
    const pb::Inspection& stretch = *found->second;
    if (!stretch.problem().empty() || !is_below(reached_, stretch.next())) {
      failure_ = {Outcome::kNo, fmt::format("The tree is broken after \"{}\": {}", escape(reached_),
                                            stretch.problem().empty() ? "its keys go backwards."
                                                                      : stretch.problem())};
      return;
    }
    totals_.rows += stretch.rows();
    totals_.leaves += stretch.leaves();
    totals_.leaf_bytes += stretch.leaf_bytes();
    is_done_ = stretch.next().empty();
    if (is_done_) return;
    reached_ = stretch.next();
    stretches_.erase(stretches_.begin(), stretches_.lower_bound(reached_));
  }
}

}  // namespace roamtree::admin

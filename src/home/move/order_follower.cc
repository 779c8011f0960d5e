#include "home/move/order_follower.h"

#include <algorithm>
#include <vector>

#include "base/probes.h"

namespace roamtree::home {

Instant OrderFollower::turn(Instant now) {
  for (const Mover::Departure& departure : mover_.take_departures()) {
    if (departure.target != order_.target) continue;
    order_.pages_left -= std::min(order_.pages_left, departure.pages);
    order_.last_slice = departure.range;
    order_.next_slice_at = now + settings_.slice_pause;
  }

  const auto& orders = planner_advice_.orders();
  const auto order = std::ranges::find(orders, raw(leadership_.group().id()),
                                       &pb::PlannerAdvice::Order::from_group);
  if (order == orders.end()) return kNever;
  if (order->serial() != order_.serial) {
    order_ = {order->serial(), GroupId{order->to_group()}, order->pages(), order->empties()};
  }
  if (order_.pages_left == 0 || mover_.is_moving_to(order_.target)) return kNever;
  // A small cache keeps a node that has loaded for this turn only.
  if (std::exchange(order_.awaits_node, false) || now >= order_.next_slice_at) {
    // This is brought forward, above, if the slice arrives.
    order_.next_slice_at = now + settings_.move_retry;
    give_slice();
  }
  return order_.next_slice_at;
}

void OrderFollower::give_slice() {
  if (const std::optional<KeyRange> last = std::exchange(order_.last_slice, std::nullopt)) {
    if (!last->high.empty() && give_from({last->high})) return;
    if (!last->low.empty() && give_from({last->low, true})) return;
  }
  std::vector<const tree::Branch*> branches;
  for (const auto& [low, owned] : leadership_.group().owned_branches().all()) {
    branches.push_back(&owned.branch);
  }
  std::ranges::stable_sort(branches, std::greater(),
                           [](const tree::Branch* branch) { return branch->summary.pages; });
  for (const tree::Branch* branch : branches) {
    if (give_from({branch->range.low}) || give_from({branch->range.high, true})) return;
  }
}

// Begins to move the slice at one end of a branch, unless it is warm. Returns true also if a node
// must be loaded first.
bool OrderFollower::give_from(Position end) {
  const group::OwnedBranch* owned = leadership_.group().owned_branches().find(end);
  if (owned == nullptr || mover_.is_leaving(end)) return false;
  // The mover measures from the low end, and could come up a leaf short of the high one.
  const uint64_t most = settings_.slice_pages / (end.before ? 2 : 1);
  const uint64_t pages = std::min({order_.pages_left, most, owned->branch.summary.pages});
  const auto other = tree::key_pages_away(leadership_.nodes(), owned->branch, end, pages);
  if (!other) return order_.awaits_node = true;
  const std::string key(end.key);
  const KeyRange slice = end.before ? KeyRange{*other, key} : KeyRange{key, *other};

  if (order_.empties) return mover_.begin(slice, order_.target, {.lent = owned->lent});
  const float share = meter_.share_within(slice);
  if (share * static_cast<float>(leadership_.group().pages()) > static_cast<float>(pages) ||
      share * meter_.last_round().work > balance::kNegligibleWork) {
    return false;
  }
  return RT_REACHED_IF("balance: an order was followed", mover_.begin(slice, order_.target));
}

}  // namespace roamtree::home

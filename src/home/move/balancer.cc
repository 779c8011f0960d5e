#include "home/move/balancer.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {
namespace {

// A branch is a sliver if it is one leaf, less than this share full.
constexpr uint64_t kSliversPerNode = 3;

}  // namespace

Instant Balancer::turn(Instant now) {
  if (now >= tidy_at_) {
    // The interval is random. If homes looked in step, each of a row of small branches would arrive
    // just as its neighbour left.
    tidy_at_ = now + random_.between(tidy_interval_ / 2, tidy_interval_ * 3 / 2);
    merge_needless_branches();
  }
  return std::min(tidy_at_, follow_orders(now));
}

Instant Balancer::follow_orders(Instant now) {
  for (const Mover::Departure& departure : mover_.take_departures()) {
    if (departure.target != order_.target) continue;
    order_.pages_left -= std::min(order_.pages_left, departure.pages);
    order_.resume_at = departure.range.high;
    order_.next_slice_at = now + settings_.slice_pause;
  }

  const auto& orders = planner_advice_.orders();
  const auto order = std::ranges::find(orders, raw(leadership_.group().id()),
                                       &pb::PlannerAdvice::Order::from_group);
  if (order == orders.end()) return kNever;
  if (order->serial() != order_.serial) {
    order_ = {order->serial(), GroupId{order->to_group()}, order->pages()};
  }
  if (order_.pages_left == 0 || mover_.is_moving_to(order_.target)) return kNever;
  if (now >= order_.next_slice_at) {
    // This is brought forward, above, if the slice arrives.
    order_.next_slice_at = now + settings_.move_retry;
    give_slice();
  }
  return order_.next_slice_at;
}

// Begins to move the next slice of the order: from where the last slice ended, or else from the low
// end of the largest branch.
void Balancer::give_slice() {
  const group::OwnedBranches& owned_branches = leadership_.group().owned_branches();
  const std::string from = std::exchange(order_.resume_at, std::nullopt).value_or("");
  const group::OwnedBranch* owned = from.empty() ? nullptr : owned_branches.find(Position{from});
  if (owned == nullptr || owned->branch.range.low != from || is_near_tail(*owned)) {
    owned = nullptr;
    for (const auto& [low, other] : owned_branches.all()) {
      if (mover_.is_leaving(Position{low}) || is_near_tail(other)) continue;
      if (owned == nullptr || other.branch.summary.pages > owned->branch.summary.pages) {
        owned = &other;
      }
    }
  }
  if (owned == nullptr) return;
  const std::optional<KeyRange> slice = first_slice_of(*owned);
  if (slice && mover_.begin(*slice, order_.target)) RT_REACHED("balance: an order was followed");
}

// Returns nothing if a node is not in memory.
std::optional<KeyRange> Balancer::first_slice_of(const group::OwnedBranch& owned) const {
  const std::string& low = owned.branch.range.low;
  const uint64_t pages = std::min(order_.pages_left, settings_.slice_pages);
  const auto high = tree::key_pages_away(leadership_.nodes(), owned.branch, Position{low}, pages);
  return high ? std::optional(KeyRange{low, *high}) : std::nullopt;
}

// A tail is where rows are being appended (balance/tail.h). Slices are given faster than rows are
// appended, so without this test they would catch up with the tail and move it.
bool Balancer::is_near_tail(const group::OwnedBranch& owned) const {
  if (!heat_.has_tail_in(owned.branch.range)) return false;
  const std::optional<KeyRange> slice = first_slice_of(owned);
  return slice && heat_.has_tail_in(*slice);
}

// A branch that has had no reason to stand alone at two looks running joins the one to its left.
void Balancer::merge_needless_branches() {
  const std::set<std::string> before = std::exchange(needless_, {});
  for (const auto& [low, owned] : leadership_.group().owned_branches().all()) {
    if (low.empty() || owned.sealed_for || !is_needless(owned)) continue;
    needless_.insert(low);
    const std::optional<routing::Owner> left = walker_.routes().find({low, true});
    if (before.contains(low) && left &&
        mover_.begin(owned.branch.range, left->group, {.lent = owned.lent})) {
      RT_REACHED("balance: a sliver or a cooled slice was given back");
    }
    walker_.refresh_routes_at({low, true});
  }
}

float Balancer::work_per_s_within(const KeyRange& range) const {
  return heat_.work_within(range) / static_cast<float>(load_settings_.heat_round / 1.0s);
}

// Whether the branch has little traffic, and either was lent for its traffic or is a sliver.
bool Balancer::is_needless(const group::OwnedBranch& owned) const {
  if (work_per_s_within(owned.branch.range) >= load_settings_.cool_work_per_s) return false;
  if (owned.lent) return true;
  if (owned.branch.root_level != 0) return false;
  const tree::Node* leaf = leadership_.nodes().get(owned.branch.root);
  return leaf != nullptr && (leaf->count() == 0 || leaf->size() * kSliversPerNode <= node_bytes_);
}

}  // namespace roamtree::home

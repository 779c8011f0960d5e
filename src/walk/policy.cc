// The fetch-or-ship decision. The default policy is `savings_after_read` and `choose_by_cost`. The
// other policies, in `choose`, are the rivals that it is measured against.
#include "walk/policy.h"

#include <algorithm>

#include "walk/continuation.h"

namespace roamtree::walk {
namespace {

float price_of_leaves(const Access& access, size_t leaves) {
  return static_cast<float>(leaves) * access.prices->leaf;
}

// Rent or buy. Reads are shipped until a mirror would have saved the price of a leaf, and then that
// leaf is fetched. The mirror is kept until it has lost the price of fetching it again. So a choice
// that turns out wrong wastes no more than the evidence for it had cost.
Choice choose_by_cost(const Access& access) {
  if (access.prices == nullptr) return {Move::kShip, "this process has seldom read the range"};
  if (access.holds_leaf) {
    if (access.savings < -price_of_leaves(access, access.leaves_held)) {
      return {Move::kShip, "the mirror has lost more than it would cost to fetch again"};
    }
    return {Move::kFetch, "the mirror is paying its way"};
  }
  if (access.savings <= price_of_leaves(access, access.leaves_wanted + 1)) {
    return {Move::kShip, "a mirror would not yet have saved the price of the leaf"};
  }
  if (!access.has_room) return {Move::kShip, "the memory for mirrors is full of busier ranges"};
  return {Move::kFetch, "a mirror would have saved the price of the leaf"};
}

}  // namespace

// A mirror saves each read's shipping, and costs that read's share of the checks and the changes.
// Neither old gains nor old losses pile up, so a change of traffic is soon followed.
float savings_after_read(const Access& access, const Upkeep& upkeep) {
  const Prices& price = *access.prices;
  const float gain = price.read - upkeep.checks * price.check - upkeep.changes * price.change;
  return std::clamp(access.savings + gain, -price_of_leaves(access, access.leaves_held + 1),
                    std::max(gain, 0.0F) + price_of_leaves(access, kMaxItemsPerCheck));
}

Choice choose(Policy policy, const Access& access) {
  if (policy == Policy::kShip) return {Move::kShip, "the policy copies nothing"};
  // Above the leaves a copy is a hint, so it has no upkeep. In the top branch it saves a message
  // for every operation. Within a branch it saves nothing, because the leaf has the same home.
  if (access.in_top) return {Move::kFetch, "a copy of the top branch costs nothing to keep"};

  switch (policy) {
    case Policy::kFetch:
      return {Move::kFetch, "the policy copies every node"};
    case Policy::kRoute:
      return {Move::kShip, "the policy copies no leaf"};
    case Policy::kStatic:
      return {Move::kFetch, "the policy copies whatever it reads"};
    case Policy::kRepeat:
      if (access.reads_repeat) return {Move::kFetch, "reads of the leaf have been repeating"};
      return {Move::kShip, "no read has repeated since the leaf was written"};
    default:
      return choose_by_cost(access);
  }
}

}  // namespace roamtree::walk

// The names that flags and reports use.
namespace roamtree {

std::string_view name_of(Policy policy) {
  switch (policy) {
    case Policy::kAdaptive:
      return "adaptive";
    case Policy::kFetch:
      return "fetch";
    case Policy::kShip:
      return "ship";
    case Policy::kRoute:
      return "route";
    case Policy::kStatic:
      return "static";
    case Policy::kRepeat:
      return "repeat";
  }
  return {};
}

std::optional<Policy> parse_policy(std::string_view name) {
  for (const Policy policy : walk::kPolicies) {
    if (name_of(policy) == name) return policy;
  }
  return std::nullopt;
}

}  // namespace roamtree

// The fetch-or-ship decision. `choose` applies a policy to one access. The default policy is
// `choose_adaptively`, and the others are the rivals that it is measured against.
#include "walk/policy.h"

namespace roamtree::walk {
namespace {

// Once a policy has chosen to copy a leaf, this picks the cheaper way to keep the copy current: a
// lease, or a version check before each use.
Choice copy(const Access& access, const Thresholds& needed, std::string_view why) {
  const bool lease_pays = access.own_reads_per_s >= needed.reads_per_s &&
                          access.own_reads_per_s >= needed.reads_per_recall * access.writes_per_s;
  return {lease_pays ? Move::kLease : Move::kFetch, why};
}

// Ships, unless this caller reads the leaf often enough to pay for keeping a copy current.
Choice choose_adaptively(const Access& access, const Thresholds& needed) {
  const float favour = access.holds_copy ? 1 / needed.hysteresis : 1;
  const float reads = favour * access.own_reads_per_s;
  if (reads < needed.reads_per_s) {
    return {Move::kShip, "this caller seldom reads the leaf, or it is often written"};
  }
  if (reads >= needed.reads_per_patch * access.writes_per_s) {
    return copy(access, needed, "this caller reads the leaf more often than everybody writes it");
  }
  if (favour * access.reads_per_check >= needed.reads_per_check) {
    return copy(access, needed, "many of this caller's reads can share one check of the leaf");
  }
  return {Move::kShip, "keeping a copy current would cost more than these reads do"};
}

}  // namespace

Choice choose(Policy policy, const Access& access, const Thresholds& needed) {
  if (policy == Policy::kShip) return {Move::kShip, "the policy copies nothing"};
  if (access.in_top) return {Move::kFetch, "the top branch is read far more often than it changes"};
  if (policy == Policy::kFetch) return copy(access, needed, "the policy copies every node");
  if (access.is_write) return {Move::kShip, "a write has to reach the home anyway"};

  switch (policy) {
    case Policy::kRoute:
      return {Move::kShip, "the policy copies no leaf"};
    case Policy::kStatic:
      return copy(access, needed, "the policy copies whatever it reads");
    case Policy::kRepeat:
      // The home sends a copy when reads repeat, and has it dropped when a write comes between.
      if (access.holds_copy) return copy(access, needed, "reads of the leaf have been repeating");
      return {Move::kShip, "no read has repeated since the leaf was written"};
    default:
      return choose_adaptively(access, needed);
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

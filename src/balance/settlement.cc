#include "balance/settlement.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

namespace roamtree::balance {
namespace {

using Testimony = std::map<GroupId, pb::RescueAnswer>;

struct Claimant {
  GroupId group;
  uint64_t epoch = 0;
  // The group was not revived and did not go back, so all that it says was committed, and it has
  // forgotten nothing.
  bool is_sound = false;
  // The group has sealed the keys, and the move's target says that it adopted them.
  bool has_successor = false;
};

// The groups that claim each stretch of keys, by the stretch's low end. No claim begins or ends
// inside a stretch.
using Stretches = std::map<std::string, std::vector<Claimant>>;

bool was_adopted(GroupId source, const pb::RescueAnswer::Claim& claim, const Testimony& frozen) {
  const auto target = frozen.find(GroupId{claim.move().group()});
  return claim.has_move() && target != frozen.end() &&
         std::ranges::any_of(target->second.adopted(), [&](const pb::RescueAnswer::Move& move) {
           return GroupId{move.group()} == source && move.number() == claim.move().number();
         });
}

Stretches divide(const Testimony& frozen) {
  Stretches stretches = {{"", {}}};
  for (const auto& [group, answer] : frozen) {
    for (const pb::RescueAnswer::Claim& claim : answer.claims()) {
      stretches.try_emplace(claim.low());
      stretches.try_emplace(claim.high());
    }
  }
  for (const auto& [group, answer] : frozen) {
    for (const pb::RescueAnswer::Claim& claim : answer.claims()) {
      const Claimant claimant{.group = group,
                              .epoch = claim.epoch(),
                              .is_sound = !answer.state().revived() && !answer.state().went_back(),
                              .has_successor = was_adopted(group, claim, frozen)};
      for (auto each = stretches.find(claim.low());
           each != stretches.end() && (claim.high().empty() || each->first < claim.high());
           ++each) {
        each->second.push_back(claimant);
      }
    }
  }
  return stretches;
}

// The later owner has the newer rows, but a revived group's epoch proves nothing: its copy may end
// in an adoption that was never committed, and that raises the epoch of the slice's neighbours too.
// So it counts only once the last sound owner is known to have passed the keys on.
GroupId choose_owner(const std::vector<Claimant>& claimants) {
  if (claimants.empty()) return kFirstGroup;
  const Claimant last_sound = std::ranges::max(
      claimants, {}, [](const Claimant& each) { return std::pair(each.is_sound, each.epoch); });
  if (!last_sound.has_successor) return last_sound.group;
  return std::ranges::max(claimants, {}, &Claimant::epoch).group;
}

}  // namespace

std::map<GroupId, pb::Settlement> settle(const Testimony& frozen) {
  std::map<GroupId, pb::Settlement> settlements;
  for (const auto& [group, answer] : frozen) settlements.try_emplace(group);

  const Stretches stretches = divide(frozen);
  for (auto each = stretches.begin(); each != stretches.end();) {
    const auto& [low, claimants] = *each++;
    pb::Route route;
    route.set_low(low);
    route.set_high(each == stretches.end() ? "" : each->first);

    const GroupId owner = choose_owner(claimants);
    route.set_group(raw(owner));
    if (claimants.empty()) *settlements[owner].add_emptied() = route;
    for (const Claimant& claimant : claimants) {
      if (claimant.group != owner) *settlements[claimant.group].add_given_up() = route;
    }
    *settlements[kTopGroup].add_routes() = route;
  }
  return settlements;
}

}  // namespace roamtree::balance

#include "balance/settlement.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "routing/recency.h"

namespace roamtree::balance {
namespace {

using Testimony = std::map<GroupId, pb::RescueAnswer>;

struct Claimant {
  GroupId group;
  routing::Recency recency;
  // If the group has sealed the keys.
  std::optional<uint64_t> seal_stamp;
  // The group was not revived and did not go back, so all that it says was committed, and it has
  // forgotten nothing.
  bool is_sound = false;
  // The group has sealed the keys, and the move's target is known to have adopted them.
  bool has_successor = false;
  std::optional<GroupId> sealed_for;
};

// The groups that claim each stretch of keys, by the stretch's low end. No claim begins or ends
// inside a stretch.
using Stretches = std::map<std::string, std::vector<Claimant>>;

// A target that has been retired cannot testify. But it had later routes recorded for all the keys
// that it adopted (retirement.h).
bool was_adopted(GroupId source, const pb::RescueAnswer::Claim& claim, const Testimony& frozen,
                 std::optional<routing::Owner> recorded) {
  if (!claim.has_move()) return false;
  const auto target = frozen.find(GroupId{claim.move().group()});
  if (target == frozen.end()) {
    return recorded && recorded->group != source && recorded->epoch > claim.epoch();
  }
  return std::ranges::any_of(target->second.adopted(), [&](const pb::RescueAnswer::Move& move) {
    return GroupId{move.group()} == source && move.number() == claim.move().number();
  });
}

Stretches divide(const Testimony& frozen, const routing::Routes& recorded) {
  Stretches stretches = {{"", {}}};
  for (const auto& [group, answer] : frozen) {
    for (const pb::RescueAnswer::Claim& claim : answer.claims()) {
      stretches.try_emplace(claim.low());
      stretches.try_emplace(claim.high());
      for (const auto& stamp : claim.stamps()) stretches.try_emplace(stamp.low());
    }
  }
  for (const auto& [group, answer] : frozen) {
    for (const pb::RescueAnswer::Claim& claim : answer.claims()) {
      Claimant claimant{.group = group,
                        .recency = {.epoch = claim.epoch()},
                        .is_sound = !answer.state().revived() && !answer.state().went_back()};
      if (claim.has_move()) {
        claimant.seal_stamp = claim.seal_stamp();
        claimant.sealed_for = GroupId{claim.move().group()};
      }
      for (auto each = stretches.find(claim.low());
           each != stretches.end() && (claim.high().empty() || each->first < claim.high());
           ++each) {
        for (const auto& stamp : claim.stamps()) {
          if (stamp.low() == each->first) claimant.recency.stamp = stamp.stamp();
        }
        claimant.has_successor =
            was_adopted(group, claim, frozen, recorded.find(Position{each->first}));
        each->second.push_back(claimant);
      }
    }
  }
  return stretches;
}

// Whether the keys have gone on to `latest` from the group that `source` sealed them for. That
// needs no word from the target, which may have been retired or have forgotten them.
bool have_moved_on(const Claimant& source, const Claimant& latest) {
  return source.seal_stamp && era_of(latest.recency.epoch) == era_of(source.recency.epoch) &&
         latest.recency.stamp > *source.seal_stamp + 1;
}

// The later owner has the newer rows. But a sound group has them on more disks, and may have served
// them until now, so it yields only if it is known to have passed the keys on.
GroupId choose_owner(const std::vector<Claimant>& claimants) {
  if (claimants.empty()) return kFirstGroup;
  const Claimant latest = std::ranges::max(claimants, {}, &Claimant::recency);
  const Claimant last_sound = std::ranges::max(claimants, {}, [](const Claimant& each) {
    return std::pair(each.is_sound, each.recency.epoch);
  });
  const bool stays =
      last_sound.is_sound && !last_sound.has_successor && !have_moved_on(last_sound, latest);
  return stays ? last_sound.group : latest.group;
}

bool may_be_newer(const Claimant& loser, const Claimant& owner) {
  if (loser.group == owner.group || loser.is_sound || loser.has_successor) return false;
  if (loser.recency.stamp != 0 || owner.recency.stamp != 0) return false;
  if (era_of(loser.recency.epoch) != era_of(owner.recency.epoch)) return false;
  if (!owner.is_sound) return true;
  // A move's own target can say whether it has adopted the keys.
  return owner.sealed_for && owner.sealed_for != loser.group && loser.recency > owner.recency;
}

}  // namespace

KeyRanges doubtfully_settled(const Testimony& frozen, const routing::Routes& recorded) {
  KeyRanges doubtful;
  const Stretches stretches = divide(frozen, recorded);
  for (auto each = stretches.begin(); each != stretches.end();) {
    const auto& [low, claimants] = *each++;
    const auto owner = std::ranges::find(claimants, choose_owner(claimants), &Claimant::group);
    const auto is_rival = [&](const Claimant& other) { return may_be_newer(other, *owner); };
    if (std::ranges::any_of(claimants, is_rival)) {
      append(doubtful, {low, each == stretches.end() ? "" : each->first});
    }
  }
  return doubtful;
}

bool needs_recorded_routes(const Testimony& frozen) {
  const auto lacks_target = [&](const pb::RescueAnswer::Claim& claim) {
    return claim.has_move() && !frozen.contains(GroupId{claim.move().group()});
  };
  return std::ranges::any_of(frozen, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.claims(), lacks_target);
  });
}

std::map<GroupId, pb::Settlement> settle(const Testimony& frozen, const routing::Routes& recorded) {
  std::map<GroupId, pb::Settlement> settlements;
  for (const auto& [group, answer] : frozen) settlements.try_emplace(group);

  const Stretches stretches = divide(frozen, recorded);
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

#include "home/upkeep/outage_tracker.h"

#include <algorithm>

#include "home/group_state_machine.h"
#include "walk/continuation.h"
#include "walk/operation.h"

namespace roamtree::home {
namespace {

// With keys of the greatest length, an outage then takes 64 KiB.
constexpr int kMostListedRanges = 32;

bool stops(const Obstacle& obstacle, const Touch& operation) {
  return (operation.is_write ? obstacle.writes : obstacle.reads) &&
         (!obstacle.range || obstacle.range->contains(operation.at));
}

void add_range(const KeyRange& range, pb::Outage& outage) {
  if (outage.ranges_size() == kMostListedRanges) {
    return outage.set_unlisted_ranges(outage.unlisted_ranges() + 1);
  }
  pb::Outage::Range& listed = *outage.add_ranges();
  listed.set_low(range.low);
  listed.set_high(range.high);
}

// A pin on the operation's own key, or on the way of a scan that has had to wait for one.
const pb::Pin* pin_in_the_way(const group::Intents& intents, const pb::Continuation& operation) {
  KeyRange keys{operation.key(), successor_of(operation.key())};
  if (operation.has_scan()) {
    if (!operation.has_pins_seen()) return nullptr;
    keys = {operation.key(), operation.scan().bound()};
    if (operation.before()) std::swap(keys.low, keys.high);
  }
  const pb::Pin* nearest = nullptr;
  intents.visit_pins(keys.low, keys.high,
                     walk::changes_state(operation) ? group::Access::kWrite : group::Access::kRead,
                     [&](const pb::Pin& pin, uint64_t /*arrival*/) {
                       if (nearest == nullptr || operation.before()) nearest = &pin;
                     });
  return nearest;
}

bool is_stopped_by_full_disks(const replica::Replica& replica) {
  return replica.leads() && replica.group() != kTopGroup &&
         !group_of(replica).owned_branches().all().empty() &&
         !replica.voters_without_room().empty();
}

}  // namespace

void OutageTracker::check(Instant now) {
  if (now < check_at_) return;
  check_at_ = now + settings_.check_interval;
  const WallTime cluster_time = transport_.median_wall_clock(now);
  std::map<GroupId, Examined> earlier = std::exchange(examined_, {});
  for (const replica::Replica* replica : replicas_.replicas()) {
    const Examined& before = earlier[replica->group()];
    Examined& examined = examined_[replica->group()];
    examined.applied = replica->applied_index();
    for (Obstacle& obstacle :
         diagnose(*replica, before.applied, cluster_time, transport_.era(), now)) {
      const auto same = std::ranges::find_if(before.episodes, [&](const Episode& episode) {
        return episode.obstacle.range == obstacle.range;
      });
      // A new obstacle may have arisen just after the last check.
      const Instant since =
          same != before.episodes.end() ? same->first_seen : now - settings_.check_interval;
      examined.episodes.push_back({std::move(obstacle), since, now});
    }
  }
  for (auto& [group, watches] : watches_) {
    std::erase_if(watches, [&](const Watch& watch) {
      return now - watch.episode.last_seen > settings_.threshold;
    });
  }
  std::erase_if(watches_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(last_refusals_,
                [&](const auto& entry) { return now - entry.second.second > settings_.threshold; });
}

void OutageTracker::note_refusal(const replica::Replica& led, const pb::Continuation& operation,
                                 pb::Outage::Cause cause, Instant now) {
  if (const group::OwnedBranch* owned =
          group_of(led).owned_branches().find(walk::position_of(operation))) {
    watch(led.group(), operation, cause, owned->branch.range, now);
  }
}

void OutageTracker::note_timeout(const replica::Replica& led, const pb::Continuation& operation,
                                 Duration waited, Instant now) {
  // In the top branch, a caller can wait for a route of any epoch that it cares to make up.
  const bool awaits_route = led.group() == kTopGroup && !operation.fetch().top();
  const group::OwnedBranch* owned =
      group_of(led).owned_branches().find(walk::position_of(operation));
  if (waited < settings_.least_wait || awaits_route || owned == nullptr) return;
  // A read may need an entry too, which erases an ended hold or resolves a pin.
  const std::optional<pb::Outage::Cause> stall = stall_of(led.group());
  if (const pb::Pin* pin = pin_in_the_way(group_of(led).intents(), operation)) {
    const KeyRange keys{std::min(pin->key(), operation.key()),
                        successor_of(std::max(pin->key(), operation.key()))};
    return watch(led.group(), operation, stall.value_or(pb::Outage::PINNED), keys, now, waited);
  }
  if (!operation.contended_key().empty()) {
    const KeyRange key{operation.key(), successor_of(operation.key())};
    return watch(led.group(), operation, stall.value_or(pb::Outage::CONTENDED), key, now, waited);
  }
  const bool awaits_disk = led.nodes().loading_since() <= now - waited / 2;
  watch(led.group(), operation,
        awaits_disk ? pb::Outage::DISK_STALLED : stall.value_or(pb::Outage::UNEXPLAINED),
        owned->branch.range, now, waited);
}

void OutageTracker::note_dead_end(const replica::Replica& led, const pb::Continuation& operation,
                                  const KeyRange& route, Instant now) {
  watch(led.group(), operation, pb::Outage::NO_OWNER, route, now);
}

void OutageTracker::watch(GroupId group, const pb::Continuation& operation, pb::Outage::Cause cause,
                          const KeyRange& range, Instant now, Duration waited) {
  if (has_obstacle_for(group, operation)) return;
  std::vector<Watch>& watches = watches_[group];
  for (Watch& watch : watches) {
    if (!stops(watch.episode.obstacle, touch_of(operation))) continue;
    watch.episode.obstacle.cause = cause;
    watch.episode.obstacle.contended_key = operation.contended_key();
    watch.episode.last_seen = now;
    return;
  }
  if (watches.size() >= settings_.max_watched_ranges) return;
  Obstacle obstacle{cause, range, !walk::changes_state(operation), walk::changes_state(operation)};
  obstacle.contended_key = operation.contended_key();
  watches.push_back({{obstacle, now - waited, now}, operation.key(), operation.before()});
}

Touch touch_of(const pb::Continuation& operation) {
  return {GroupId{operation.group()}, walk::position_of(operation), walk::changes_state(operation)};
}

void OutageTracker::narrow_watches(const Touch& operation) {
  const auto watches = watches_.find(operation.group);
  if (watches == watches_.end()) return;
  std::erase_if(watches->second, [&](Watch& watch) {
    if (!stops(watch.episode.obstacle, operation)) return false;
    const std::string_view served = operation.at.key;
    if (served == watch.key) return true;
    KeyRange& range = *watch.episode.obstacle.range;
    // An empty key is the start of the key space, or in a reverse scan its end.
    if (served.empty()) return false;
    if (Position{watch.key, watch.before}.within(range.low, served)) {
      range.high = served;
    } else {
      range.low = successor_of(served);
    }
    return false;
  });
  if (watches->second.empty()) watches_.erase(watches);
}

std::optional<pb::Outage::Cause> OutageTracker::stall_of(GroupId group) const {
  const auto examined = examined_.find(group);
  if (examined == examined_.end()) return std::nullopt;
  for (const Episode& episode : examined->second.episodes) {
    const pb::Outage::Cause cause = episode.obstacle.cause;
    // One examination may have caught an entry on its way.
    if (episode.last_seen - episode.first_seen <= settings_.check_interval) continue;
    if (cause == pb::Outage::LOG_STALLED || cause == pb::Outage::DISK_STALLED) return cause;
  }
  return std::nullopt;
}

bool OutageTracker::has_obstacle_for(GroupId group, const pb::Continuation& operation) const {
  const auto examined = examined_.find(group);
  return examined != examined_.end() &&
         std::ranges::any_of(examined->second.episodes, [&](const Episode& each) {
           return stops(each.obstacle, touch_of(operation));
         });
}

const replica::Replica* OutageTracker::reporter_of(GroupId group, const Episode& episode) const {
  const replica::Replica* replica = replicas_.find(group);
  if (replica == nullptr) return nullptr;
  // Full disks do not pass by themselves, and may have been full since before this server started.
  // So they count at once, and must not be judged by the last examination.
  if (episode.obstacle.cause == pb::Outage::DISKS_FULL) {
    return is_stopped_by_full_disks(*replica) ? replica : nullptr;
  }
  if (episode.last_seen - episode.first_seen < settings_.threshold) return nullptr;
  // A follower's state may be out of date.
  return replica->leads() || episode.obstacle.cause == pb::Outage::NO_LEADER ? replica : nullptr;
}

pb::Outage OutageTracker::make_outage(const replica::Replica& replica,
                                      const Episode& episode) const {
  pb::Outage outage;
  outage.set_group(raw(replica.group()));
  outage.set_reads(episode.obstacle.reads);
  outage.set_writes(episode.obstacle.writes);
  outage.set_duration_ms((episode.last_seen - episode.first_seen) / 1ms);
  outage.set_cause(episode.obstacle.cause);
  advise(episode.obstacle, replica, transport_, outage);
  return outage;
}

std::vector<pb::Outage> OutageTracker::report() const {
  std::vector<pb::Outage> outages;
  const auto add = [&](GroupId group, const Episode& episode) {
    const replica::Replica* replica = reporter_of(group, episode);
    if (replica == nullptr) return;
    pb::Outage& outage = outages.emplace_back(make_outage(*replica, episode));
    if (episode.obstacle.range) return add_range(*episode.obstacle.range, outage);
    for (const auto& [low, owned] : group_of(*replica).owned_branches().all()) {
      add_range(owned.branch.range, outage);
    }
  };
  for (const auto& [group, examined] : examined_) {
    const size_t before = outages.size();
    for (const Episode& episode : examined.episodes) add(group, episode);
    // This server may have been elected, or have heard of those disks, since the last examination.
    if (outages.size() == before) add(group, {{.cause = pb::Outage::DISKS_FULL, .reads = false}});
  }
  for (const auto& [group, watches] : watches_) {
    for (const Watch& watch : watches) add(group, watch.episode);
  }
  for (const auto& [group, refusal] : last_refusals_) {
    const replica::Replica* replica = replicas_.find(group);
    if (replica == nullptr || !replica->leads()) continue;
    if (std::ranges::count(outages, raw(group), &pb::Outage::group) != 0) continue;
    outages.emplace_back(refusal.first).set_remedy("That ended a moment ago; ask again.");
  }
  return outages;
}

void OutageTracker::explain(const pb::Continuation& operation, pb::Reply& refusal) {
  const auto explains = [&](GroupId group, const Episode& episode) {
    const replica::Replica* replica = reporter_of(group, episode);
    if (replica == nullptr || !stops(episode.obstacle, touch_of(operation))) return false;
    const group::OwnedBranch* owned =
        group_of(*replica).owned_branches().find(walk::position_of(operation));
    if (!episode.obstacle.range && owned == nullptr) return false;
    *refusal.mutable_outage() = make_outage(*replica, episode);
    add_range(episode.obstacle.range ? *episode.obstacle.range : owned->branch.range,
              *refusal.mutable_outage());
    const pb::Outage::Cause cause = episode.obstacle.cause;
    if (cause == pb::Outage::NO_LEADER || cause == pb::Outage::LOG_STALLED) {
      last_refusals_[group] = {refusal.outage(), episode.last_seen};
    }
    return true;
  };
  if (const auto examined = examined_.find(GroupId{operation.group()});
      examined != examined_.end()) {
    for (const Episode& episode : examined->second.episodes) {
      if (explains(examined->first, episode)) return;
    }
  }
  // The watches of every group are searched, since a continuation that has backed up from a dead
  // end names no group.
  for (const auto& [group, watches] : watches_) {
    for (const Watch& watch : watches) {
      if (explains(group, watch.episode)) return;
    }
  }
}

}  // namespace roamtree::home
